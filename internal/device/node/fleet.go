package node

import (
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/outbox"
)

// Fleet lists every device that this one knows of, the worst first.
func (d *Device) Fleet() core.Fleet {
	fleet := look(d, func(clock core.Clock) core.Fleet {
		d.tellOutbox()
		return d.core.Fleet(clock)
	})
	fleet.Judge()
	return fleet
}

// SetEnrolled replaces the list of enrolled devices, which Fleet misses if they are not heard of.
func (d *Device) SetEnrolled(names []string) error {
	return d.durably(func(core.Clock) error { return d.core.SetEnrolled(names) })
}

// FollowOutbox has the device tell others how many writes are queued on it.
func (d *Device) FollowOutbox(queued *outbox.Outbox) {
	d.do(func(core.Clock) {
		d.outbox = queued
		d.tellOutbox()
	})
}

func (d *Device) tellOutbox() {
	if d.outbox != nil {
		count := d.outbox.Count()
		d.core.TellOutbox(count.Waiting + count.Refused)
	}
}
