package node

import (
	"time"

	"example.com/cairn/internal/device/radio"
)

// Time goes on across restarts and suspensions, and does not jump when the wall clock is set.
// It does not wait for the core, so it can date a request that will have to.
func (d *Device) Time() time.Duration { return d.core.TimeAt(radio.Uptime()) }
