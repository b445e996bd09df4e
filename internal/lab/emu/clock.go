package emu

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/cairn/internal/device/nap"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/record"
)

// driftPerTick lets the estimate follow a hub whose clock is up to 500 ppm slower.
const driftPerTick = 10 * time.Microsecond

// clock is a part's view of the hub's clock. It follows the ticks that arrived
// soonest, so it is behind by the network's least delay and never ahead: an
// effect is not stamped before its cause, whatever the machines' own clocks say.
type clock struct {
	latest atomic.Pointer[reading]
}

type reading struct {
	offset   time.Duration // the hub's time less this machine's uptime
	schedule schedule
}

// follow is for one goroutine.
func (c *clock) follow(t *tick, arrived time.Duration) {
	offset := t.Sent - arrived
	if last := c.latest.Load(); last != nil {
		offset = max(offset, last.offset-driftPerTick)
	}
	c.latest.Store(&reading{offset, t.Schedule})
}

func (c *clock) read() (offset time.Duration, s schedule) {
	if r := c.latest.Load(); r != nil {
		return r.offset, r.schedule
	}
	return 0, s
}

// hub returns the time on the hub's clock.
func (c *clock) hub() time.Duration {
	offset, _ := c.read()
	return radio.Uptime() + offset
}

// now returns the scenario's time, which is negative before it begins.
func (c *clock) now() time.Duration { return c.at(radio.Uptime()) }

func (c *clock) at(uptime time.Duration) time.Duration {
	offset, s := c.read()
	if s.Zero == 0 {
		return -time.Millisecond
	}
	return uptime + offset - s.Zero
}

// stamp returns the time for a record. What happened before the run counts as time 0.
func (c *clock) stamp() record.Ms { return record.MsOf(max(c.now(), 0)) }

func (c *clock) end() time.Duration {
	_, s := c.read()
	return s.End
}

// skew returns how far the district's true wall clock is from this machine's.
func (c *clock) skew() time.Duration {
	offset, s := c.read()
	return time.Until(district.Wall(radio.Uptime() + offset - s.Planned))
}

// sleepUntil waits for a time of the scenario, and reports whether ctx lasted.
func (c *clock) sleepUntil(ctx context.Context, t time.Duration) bool {
	// Short sleeps, since the estimate may move in the meantime.
	for wait := t - c.now(); wait > 0 && ctx.Err() == nil; wait = t - c.now() {
		nap.For(ctx, min(wait, time.Second))
	}
	return ctx.Err() == nil
}

// await returns nil once done is closed, or why ctx ended.
func await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-done:
		return nil
	}
}
