// Package prefetch asks the processor for memory that will soon be read. It changes no result.
//
// A device looks up items all over its tables, which have left the caches since its last step. A load that must
// wait for another takes about 170 ns then, and one among many that are asked for at once 13 (journal/cpu.md).
package prefetch

import "unsafe"

// Ahead is how many turns early a loop asks for what it will need.
const Ahead = 8

// Value asks for all of a value. The pointer may be nil.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Slice asks for all of a slice's elements.
func Slice[S ~[]T, T any](s S) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}
