package node

import (
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/writing"
)

// Meet says what this disk knows of a write, and fixes its place in the order if that is new.
func (d *Device) Meet(request core.WriteRequest) writing.Standing {
	return look(d, func(clock core.Clock) writing.Standing {
		defer d.startDiskWork()
		return d.core.Meet(clock, request)
	})
}

// Undatable reports whether the time at which a write came is lost in a pause.
func (d *Device) Undatable(request core.WriteRequest) bool {
	return look(d, func(clock core.Clock) bool { return d.core.Undatable(clock, request) })
}

// Highest returns the highest version known of an own item, or 0.
func (d *Device) Highest(name string) item.Version {
	return look(d, func(core.Clock) item.Version { return d.core.Highest(name) })
}

// Signed says what this disk last signed under an idempotency key. Only that can have left the device.
func (d *Device) Signed(idempotencyKey string) writing.Signing {
	return look(d, func(core.Clock) writing.Signing { return d.core.Signed(idempotencyKey) })
}

// Evict frees about so much of a full disk, if it has that in copies. It reports whether it evicted any.
func (d *Device) Evict(bytes int) (evicted bool) {
	err := d.durably(func(core.Clock) error {
		evicted = d.core.Evict(bytes)
		return nil
	})
	return evicted && (err == nil || disk.IsFull(err)) // the files go even if the log has no room
}

// Guessed grows at each start, by how far the time switched off rests on the wall clock.
func (d *Device) Guessed() store.Guess {
	return look(d, func(core.Clock) store.Guess { return d.core.Guessed() })
}
