//go:build !linux

package client

import "time"

// limitResending does nothing, since the option is Linux's.
func limitResending(uintptr, time.Duration) {}
