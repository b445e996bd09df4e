package node

import (
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/item"
)

// TellPlace gives the position that others are to know this device by.
func (d *Device) TellPlace(place item.Place) {
	d.do(func(clock core.Clock) { d.core.TellPlace(clock, place) })
}
