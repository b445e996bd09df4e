package node

import (
	"context"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/custody"
	"example.com/cairn/internal/store"
)

// TryWrite is Write, except that if ctx ends first, a write that is not yet signed never will be.
func (d *Device) TryWrite(ctx context.Context, request core.WriteRequest) (core.WriteResult, error) {
	return d.write(ctx, request, func(id uint64) { d.core.CancelWrite(id) })
}

// Signed says what this disk last signed under an idempotency key. Only that can have left the device.
func (d *Device) Signed(idempotencyKey string) custody.Signing {
	return look(d, func(core.Clock) custody.Signing { return d.core.Signed(idempotencyKey) })
}

// Guessed grows at each start, by how far the time switched off rests on the wall clock.
func (d *Device) Guessed() store.Guess {
	return look(d, func(core.Clock) store.Guess { return d.core.Guessed() })
}
