package item

import (
	"bytes"
	"math/bits"
	"slices"
)

// Filter is a Bloom filter of writes. A nil one stands for writes that are not known, and may have any.
type Filter []byte

// bitsOfAWrite is how many each sets.
const bitsOfAWrite = 5

// With returns f with one more write.
func (f Filter) With(mark Mark) Filter {
	f = slices.Clone(f)
	state := uint64(uint32(mark)) // all that a commit names of it
	for n := 0; f != nil && n < bitsOfAWrite; n++ {
		state = state*6364136223846793005 + 1442695040888963407 // Knuth's generator
		at := int(state>>40) % (8 * len(f))
		f[at/8] |= 1 << (at % 8)
	}
	return f
}

// Union takes a filter of the same size.
func (f Filter) Union(other Filter) Filter {
	if len(f) != len(other) {
		return nil
	}
	f = slices.Clone(f)
	for n := range f {
		f[n] |= other[n]
	}
	return f
}

// MayHave is false only for a write that has never been added.
func (f Filter) MayHave(mark Mark) bool { return bytes.Equal(f.With(mark), f) }

// IsSharp reports whether MayHave errs less than once in a thousand times.
func (f Filter) IsSharp() bool { return f.fill() <= 0.25 }

// fill returns the share of the bits that are set.
func (f Filter) fill() float64 {
	if len(f) == 0 {
		return 1
	}
	set := 0
	for _, b := range f {
		set += bits.OnesCount8(b)
	}
	return float64(set) / float64(8*len(f))
}
