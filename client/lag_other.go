//go:build !linux && !darwin && !windows

package client

import "time"

// limitResending does nothing, since other systems have no such option.
func limitResending(uintptr, time.Duration) {}
