package inventory

import "example.com/cairn/internal/store"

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
	if missing := int(i)/64 + 1 - len(*b); missing > 0 {
		*b = append(*b, make([]uint64, missing)...)
	}
	(*b)[i/64] ^= 1 << (i % 64)
}
