package news

import (
	"math/bits"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	minDigestBytes, maxDigestBytes = 6, 128
	digestWords                    = maxDigestBytes / 8
	// So many bits of a digest are left over to check an explanation. Each of the others can account for one change.
	checkBits = 32
)

// digest is the XOR of a random pattern for each version in a catalog. Any number of its first bytes is a digest too.
//
// While writes go on, no two catalogs are ever the same. But a neighbour's digest is this one's
// with some of the latest changes left out, and finding which is a matter of linear algebra.
type digest [digestWords]uint64

func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// toggle adds a version or takes it out. Version 0 stands for none.
func (d *digest) toggle(key item.Key, version item.Version) {
	if version == 0 {
		return
	}
	seed := scramble(uint64(key) ^ scramble(uint64(version)))
	for word := range d {
		d[word] ^= scramble(seed + uint64(word)*0x9e3779b97f4a7c15)
	}
}

// xor adds another digest between two bits. Around them it may or may not.
func (d *digest) xor(other *digest, from, to int) {
	for word := from / 64; word < (to+63)/64; word++ {
		d[word] ^= other[word]
	}
}

// firstBit returns the position of the first bit that is set, or the number of bits if none is. None before from is.
func (d *digest) firstBit(from int) int {
	for word := from / 64; word < digestWords; word++ {
		if d[word] != 0 {
			return 64*word + bits.TrailingZeros64(d[word])
		}
	}
	return 8 * maxDigestBytes
}

// state sums up a catalog. Merging only raises the mass, so a device with less
// mass than a neighbour surely lacks something. One with more may lack something too.
type state struct {
	digest digest
	bytes  int // of the digest that are known
	mass   uint64
	// copied says that the catalog is still being filled from the neighbours', after a start with an empty disk.
	copied bool
}

// reach is how many changes back a catalog can be compared with this state.
func (s *state) reach() uint64 { return uint64(8*s.bytes - checkBits) }

func (s *state) write(w *wire.Writer, bytes int) {
	w.Fixed(s.mass, massBytes)
	w.Uint(uint64(bytes<<1 | b2i(s.copied)))
	for at := range bytes {
		w.Byte(byte(s.digest[at/8] >> (at % 8 * 8)))
	}
}

const massBytes = 7

func readState(r *wire.Reader) state {
	s := state{mass: r.Fixed(massBytes)}
	head := int(r.Uint(2*maxDigestBytes + 1))
	if s.bytes, s.copied = head>>1, head&1 != 0; s.bytes < minDigestBytes {
		r.Fail()
	}
	for at, b := range r.Raw(s.bytes) {
		s.digest[at/8] |= uint64(b) << (at % 8 * 8)
	}
	return s
}

// basis spans the effects of the latest changes on the digest, in echelon form. Newer changes
// take the places of older ones, so the rows from any change on span all the changes since.
type basis [8 * maxDigestBytes]struct {
	effect digest
	change uint64 // the oldest that went into the row, counted from 1; 0 if the row is empty
}

func (b *basis) add(effect digest, change uint64) {
	for bit := effect.firstBit(0); bit < len(b) && change != 0; bit = effect.firstBit(bit) {
		row := &b[bit]
		if row.change < change {
			row.effect, row.change, effect, change = effect, change, row.effect, row.change
		}
		effect.xor(&row.effect, bit, len(b))
	}
}

// oldest returns the oldest of the changes that add up to a difference, or 0 if there is none.
// It fails unless changes above floor are enough.
func (b *basis) oldest(difference digest, bytes int, floor uint64) (change uint64, ok bool) {
	for bit := difference.firstBit(0); bit < 8*bytes; bit = difference.firstBit(bit) {
		row := &b[bit]
		if row.change <= floor {
			return 0, false
		}
		if difference.xor(&row.effect, bit, 8*bytes); change == 0 || row.change < change {
			change = row.change
		}
	}
	return change, true
}

// includes reports whether this catalog is known to have all of a neighbour's.
func (n *News) includes(theirs *state) bool {
	_, ok := n.oldestMissed(theirs)
	return ok
}

// oldestMissed returns the oldest change, counted from 1, that a catalog lacks, if it is this one without some of the latest.
func (n *News) oldestMissed(theirs *state) (change uint64, ok bool) {
	if theirs.mass > n.order.mass {
		return 0, false
	}
	difference := n.order.digest
	difference.xor(&theirs.digest, 0, 8*theirs.bytes)
	return n.basis.oldest(difference, theirs.bytes, n.count-min(n.count, theirs.reach()))
}

// missedBy returns the changes that a neighbour lacks, if its catalog is this one without some of the latest.
func (n *News) missedBy(theirs state) (missed []change, ok bool) {
	for {
		number, ok := n.oldestMissed(&theirs)
		if !ok || number == 0 {
			return missed, ok
		}
		c := n.changes[(number-1)%rememberedChanges]
		effect := c.effect(n.Store.Entry(c.index).Key)
		theirs.digest.xor(&effect, 0, 8*theirs.bytes)
		missed = append(missed, c)
	}
}
