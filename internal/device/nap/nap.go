// Package nap sleeps until a time has passed or a context has ended.
package nap

import (
	"context"
	"time"
)

// For reports whether it slept the whole time.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
