package node

import "time"

// Time goes on across restarts and suspensions, and does not jump when the wall clock is set.
func (d *Device) Time() time.Duration { return look(d, d.core.Time) }
