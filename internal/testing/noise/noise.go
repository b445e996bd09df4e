// Package noise gives tests bodies that do not pack, and so take as much room and air as they have bytes.
package noise

import "math/rand/v2"

// Bytes returns the same n random bytes at every call.
func Bytes(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // it never fails
	return b
}

// String is Bytes as a string.
func String(n int) string { return string(Bytes(n)) }
