package overlay

import (
	"maps"
	"slices"

	"example.com/cairn/internal/model/item"
)

// maxSought bounds the guests that a handover adds, since each costs a copy of every frame.
const maxSought = 16

// noteSought takes word of where a device is. One that a handover names becomes a guest, for as long as it is named.
func (o *Overlay) noteSought(c contact) {
	device := c.id.Device()
	if _, known := o.sought[device]; slices.Contains(o.standing.Sought, device) && (known || len(o.sought) < maxSought) {
		o.sought[device] = c
	}
}

// seek knocks, since a visit needs the fresh stamp of a welcome.
func (o *Overlay) seek() {
	maps.DeleteFunc(o.sought, func(device item.DeviceID, _ contact) bool { return !slices.Contains(o.standing.Sought, device) })
	if o.now < o.seekAt || o.jammed() {
		return
	}
	o.seekAt = o.now + reportEvery
	for _, device := range slices.Sorted(maps.Keys(o.sought)) {
		if n := o.neighbour(o.sought[device].id); n == nil || !n.seated {
			o.ask(talk, o.sought[device].Address, message{kind: knock})
		}
	}
}

func (o *Overlay) visitIfSought(welcome *message) {
	if _, sought := o.sought[welcome.from.id.Device()]; sought {
		o.reply(talk, welcome, message{kind: visit})
	}
}
