package news

import "math/bits"

// basis spans the effects of the latest changes on the first words of the digest, in echelon form.
// Newer changes take the places of older ones, so the rows from any change on span all the changes since.
type basis struct {
	words   int
	effects []uint64 // a row for each bit
	oldest  []uint64 // the oldest change that went into each row, counted from 1; 0 if the row is empty
	count   uint64   // of the changes added
}

func newBasis(words int) *basis {
	return &basis{words: words, effects: make([]uint64, 64*words*words), oldest: make([]uint64, 64*words)}
}

// basisOf returns an up-to-date basis of at least so many words. A change costs the square
// of that number, so wide ones are kept up only while neighbours send wide digests.
func (n *News) basisOf(words int) *basis {
	words = 1 << bits.Len(uint(words-1))
	b := n.bases[words]
	if b == nil {
		b = newBasis(words)
		n.bases[words] = b
	}
	for b.count = max(b.count, n.count-min(n.count, uint64(len(b.oldest)))); b.count < n.count; {
		c := n.changes[b.count%rememberedChanges]
		effect := c.effect(n.Store.Entry(c.index).Key)
		b.add(effect[:words])
	}
	return b
}

// add takes the next change's effect, which it uses up.
func (b *basis) add(effect []uint64) {
	b.count++
	for bit, change := firstBit(effect, 0), b.count; bit < len(b.oldest) && change != 0; bit = firstBit(effect, bit) {
		row := b.effects[bit*b.words:][bit/64 : b.words]
		rest := effect[bit/64:][:len(row)]
		if b.oldest[bit] >= change {
			xor(rest, row)
			continue
		}
		b.oldest[bit], change = change, b.oldest[bit]
		for word, was := range row {
			row[word], rest[word] = rest[word], rest[word]^was
		}
	}
}

// explain returns the oldest of the changes that add up to the first bits of a difference, or 0
// if there is none. It fails unless changes above floor are enough, and uses up the difference.
func (b *basis) explain(difference []uint64, known int, floor uint64) (change uint64, ok bool) {
	for bit := firstBit(difference, 0); bit < known; bit = firstBit(difference, bit) {
		if b.oldest[bit] <= floor {
			return 0, false
		}
		if xor(difference[bit/64:], b.effects[bit*b.words:][bit/64:b.words]); change == 0 || b.oldest[bit] < change {
			change = b.oldest[bit]
		}
	}
	return change, true
}

// firstBit returns the position of the first bit that is set, or the number of bits if none is. None before from is.
func firstBit(words []uint64, from int) int {
	for word := from / 64; word < len(words); word++ {
		if words[word] != 0 {
			return 64*word + bits.TrailingZeros64(words[word])
		}
	}
	return 64 * len(words)
}
