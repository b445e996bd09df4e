package node

import "example.com/cairn/internal/core"

// StoredName returns the spelling of the item that a person means.
func (d *Device) StoredName(owner, name string) (storedOwner, storedName string) {
	d.do(func(core.Clock) { storedOwner, storedName = d.core.StoredName(owner, name) })
	return storedOwner, storedName
}

// OtherDevices says when each other device was last heard of.
func (d *Device) OtherDevices() []core.OtherDevice { return look(d, d.core.OtherDevices) }
