package inventory

import (
	"iter"
	"math/bits"

	"example.com/cairn/internal/model/wire"
)

// A set of numbers goes on the air as the gaps between them, in a Rice code: each gap's high part in unary, then its low bits.
// That comes within a few percent of the least that a random set can take.

// appendSet appends rising numbers: a byte for how many bits are low, then the gaps. The last byte is filled with an unfinished one.
func appendSet(w wire.Writer, numbers []uint32) wire.Writer {
	if len(numbers) == 0 {
		return w
	}
	count := uint32(len(numbers))
	low := max(bits.Len32((numbers[count-1]-(count-1))/count)-1, 0)
	w.Byte(byte(low))
	at, next := 8*len(w), uint32(0)
	for _, number := range numbers {
		gap := number - next
		at += int(gap >> low)
		code := (uint64(gap)&(1<<low-1)<<1 | 1) << (at % 8)
		w = append(w, make([]byte, (at+low)/8+1-len(w))...)
		for b := at / 8; code != 0; b, code = b+1, code>>8 {
			w[b] |= byte(code)
		}
		at, next = at+1+low, number+1
	}
	return w
}

// setOf yields the numbers that appendSet wrote, as far as they are under a limit.
func setOf(b []byte, limit uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if len(b) == 0 || b[0] >= 32 {
			return
		}
		low, rest := uint(b[0]), b[1:]
		var number, ahead uint64 // ahead has the next bits, the first lowest
		var count uint
		for {
			for ; count <= 56 && len(rest) > 0; rest, count = rest[1:], count+8 {
				ahead |= uint64(rest[0]) << count
			}
			high := min(uint(bits.TrailingZeros64(ahead)), count)
			number, ahead, count = number+uint64(high)<<low, ahead>>high, count-high
			if count <= low { // the gap goes on in later bytes, or is the unfinished one
				if len(rest) == 0 {
					return
				}
				continue
			}
			if number += ahead >> 1 & (1<<low - 1); number >= limit || !yield(uint32(number)) {
				return
			}
			number, ahead, count = number+1, ahead>>(low+1), count-low-1
		}
	}
}
