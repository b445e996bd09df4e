package node

import (
	"context"

	"example.com/cairn/internal/core"
)

// TryWrite is Write, except that if ctx ends first, a write that is not yet signed never will be.
func (d *Device) TryWrite(ctx context.Context, request core.WriteRequest) (core.WriteResult, error) {
	return await(ctx, d, d.writes, func(clock core.Clock, id uint64) { d.core.Write(clock, id, request) }, func(id uint64) { d.core.CancelWrite(id) })
}
