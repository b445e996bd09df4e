package inventory

import (
	"iter"
	"math/bits"

	"example.com/cairn/internal/storage/store"
)

// bitset is a set of items.
type bitset []uint64

func (b bitset) word(w int) uint64 {
	if w < len(b) {
		return b[w]
	}
	return 0
}

func (b bitset) has(i store.Index) bool { return b.word(int(i)/64)>>(i%64)&1 != 0 }

func (b *bitset) set(i store.Index, on bool) {
	if b.has(i) == on {
		return
	}
	b.grow(int(i)/64 + 1)
	(*b)[i/64] ^= 1 << (i % 64)
}

func (b *bitset) grow(words int) {
	if missing := words - len(*b); missing > 0 {
		*b = append(*b, make([]uint64, missing)...)
	}
}

// among yields the items that are in both sets.
func (b bitset) among(other bitset) iter.Seq[store.Index] {
	return func(yield func(store.Index) bool) {
		for w, word := range b {
			for word &= other.word(w); word != 0; word &= word - 1 {
				if !yield(store.Index(64*w + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
