package node

import "example.com/cairn/internal/core"

// StoredName returns the spelling of the item that a person means.
func (d *Device) StoredName(owner, name string) (storedOwner, storedName string) {
	d.List(core.Query{Owner: owner, Prefix: name, Limit: 1}) // which pauses while it sorts a large catalog
	d.do(func(core.Clock) { storedOwner, storedName = d.core.StoredName(owner, name) })
	return storedOwner, storedName
}

// RecallSpellings has a base bring back the item that a name means, and says how far that has come.
func (d *Device) RecallSpellings(owner, name string) (r core.Recall) {
	d.do(func(clock core.Clock) { r = d.core.RecallSpellings(clock, owner, name) })
	return r
}

// RecallPackage does the same for the TAK package whose mark has a name.
func (d *Device) RecallPackage(mark string) (r core.Recall) {
	d.do(func(clock core.Clock) { r = d.core.RecallPackage(clock, mark) })
	return r
}

// OtherDevices says when each other device was last heard of.
func (d *Device) OtherDevices() []core.OtherDevice { return look(d, d.core.OtherDevices) }
