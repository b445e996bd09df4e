package presence

import (
	"slices"

	"example.com/cairn/internal/model/item"
)

const maxTellers = 3

// teller is a neighbour that has passed on word of a device. The zero value is nobody.
type teller struct {
	id      item.DeviceID
	heardAt int32 // in units of a word's age
}

// noteTeller keeps the tellers of the freshest word, in that order.
func (d *device) noteTeller(t teller) {
	others := slices.DeleteFunc(d.tellers[:], func(old teller) bool { return old.id == t.id || old.id == 0 })
	at := 0
	for at < len(others) && others[at].heardAt > t.heardAt {
		at++
	}
	if at < maxTellers {
		copy(d.tellers[at+1:], d.tellers[at:])
		d.tellers[at] = t
	}
}

// Tellers lists who has had the freshest word of a device, the best first. Word ages at every hop, so they lie on the way to it.
func (t *Table) Tellers(id item.DeviceID) (ids []item.DeviceID) {
	if d := t.byID.Get(id); d != nil {
		for _, teller := range d.tellers {
			if teller.id != 0 {
				ids = append(ids, teller.id)
			}
		}
	}
	return ids
}
