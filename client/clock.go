package client

import "time"

// driftOneIn is far more than two running clocks differ by.
const driftOneIn = 1000

// deviceClock is the device's own time as an answer gave it, and when that came.
type deviceClock struct {
	ms      int64
	heardAt time.Time
}

func (c *Client) noteTime(ms int64) { c.clock.Store(&deviceClock{ms, time.Now()}) }

// reckonTime returns the device's time now, erring low, or 0 if it gives none.
func (c *Client) reckonTime() (ms int64) {
	clock := c.clock.Load()
	if clock == nil || clock.ms == 0 {
		return 0
	}
	since := time.Since(clock.heardAt)
	return clock.ms + (since - since/driftOneIn).Milliseconds()
}
