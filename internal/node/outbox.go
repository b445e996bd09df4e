package node

import (
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/custody"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// Meet says what this disk knows of a write, and fixes its place in the order if that is new.
func (d *Device) Meet(request core.WriteRequest) custody.Standing {
	return look(d, func(clock core.Clock) custody.Standing { return d.core.Meet(clock, request) })
}

// Highest returns the highest version known of an own item, or 0.
func (d *Device) Highest(name string) item.Version {
	return look(d, func(core.Clock) item.Version { return d.core.Highest(name) })
}

// Signed says what this disk last signed under an idempotency key. Only that can have left the device.
func (d *Device) Signed(idempotencyKey string) custody.Signing {
	return look(d, func(core.Clock) custody.Signing { return d.core.Signed(idempotencyKey) })
}

// Guessed grows at each start, by how far the time switched off rests on the wall clock.
func (d *Device) Guessed() store.Guess {
	return look(d, func(core.Clock) store.Guess { return d.core.Guessed() })
}
