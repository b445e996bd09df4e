package node

import (
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/item"
)

// Secure waits until all that the device knows and holds of some items is durable, even mere copies.
func (d *Device) Secure(keys []item.Key) error {
	return d.durably(func(core.Clock) error {
		d.core.SyncCopies(keys)
		return nil
	})
}

// Unbudgeted returns by how much an import has passed the default budget, in a folder that has noted none.
func (d *Device) Unbudgeted() int64 {
	return look(d, func(core.Clock) int64 { return d.core.Unbudgeted() })
}

// Unnamed counts the bodies that the disk fails to read, and of whose items nothing else is known.
func (d *Device) Unnamed() int { return look(d, func(core.Clock) int { return d.core.Unnamed() }) }

// UseFile keeps the chunks of the large versions that are imported or exported until done.
func (d *Device) UseFile() (done func()) {
	end := look(d, func(core.Clock) func() { return d.core.UseFile() })
	return func() { d.do(func(core.Clock) { end() }) }
}
