package node

import (
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/item"
)

// TellPlace gives the position that others are to know this device by.
func (d *Device) TellPlace(place item.Place) {
	d.do(func(clock core.Clock) { d.core.TellPlace(clock, place) })
}

// Standing returns what a virtual radio must know to choose the device's neighbours.
func (d *Device) Standing() core.Standing { return look(d, d.core.Standing) }
