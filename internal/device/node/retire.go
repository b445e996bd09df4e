package node

import (
	"context"
	"errors"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/nap"
)

// DraftOrder has this base and its mate confirm what a selection would retire, and waits for the result.
func (d *Device) DraftOrder(ctx context.Context, s core.Retiring) (core.Draft, error) {
	const lookEvery, readyWithin = 50 * time.Millisecond, 15 * time.Second
	var planning *core.RetirePlanning
	err := core.ErrBasesNotReady
	for began := time.Now(); errors.Is(err, core.ErrBasesNotReady) && time.Since(began) < readyWithin && ctx.Err() == nil; nap.For(ctx, lookEvery) {
		d.do(func(clock core.Clock) { planning, err = d.core.PlanRetirement(clock, s) })
	}
	for ; err == nil; err = ctx.Err() {
		if so := look(d, func(core.Clock) core.RetirePlanning { return *planning }); so.Done {
			return so.Draft, so.Err
		}
		nap.For(ctx, lookEvery)
	}
	return core.Draft{}, err
}

// Retire takes an order that the office has signed, and waits until it is on the disk.
func (d *Device) Retire(signed []byte) (serial uint32, err error) {
	err = d.durably(func(clock core.Clock) (err error) {
		serial, err = d.core.Retire(clock, signed)
		return err
	})
	return serial, err
}
