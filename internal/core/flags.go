package core

import (
	"slices"

	"example.com/cairn/internal/storage/store"
)

// flags holds one bit for each item.
type flags []uint64

func (f flags) has(i store.Index) bool { return int(i/64) < len(f) && f[i/64]>>(i%64)&1 != 0 }

func (f flags) any() bool { return slices.ContainsFunc(f, func(word uint64) bool { return word != 0 }) }

// set reports whether the bit has changed.
func (f *flags) set(i store.Index, on bool) (changed bool) {
	if f.has(i) == on {
		return false
	}
	for int(i/64) >= len(*f) {
		*f = append(*f, 0)
	}
	(*f)[i/64] ^= 1 << (i % 64)
	return true
}
