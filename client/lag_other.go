//go:build !linux

package client

// limitResending does nothing, since the option is Linux's.
func limitResending(uintptr) {}
