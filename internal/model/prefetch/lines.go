//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines asks for the cache lines, of 64 bytes, that so many bytes lie in. No address can make it fault.
//
//go:noescape
func lines(from unsafe.Pointer, bytes uintptr)
