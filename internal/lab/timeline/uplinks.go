package timeline

import (
	"slices"

	"example.com/cairn/internal/lab/record"
)

// works reports whether a link over IP does for the whole second. It then joins its ends in one island, though they are no neighbours.
func (l *Links) works(u record.Uplink) bool {
	down := func(device int32) bool {
		d := &l.t.Device[device]
		return d.Halted.Touch(l.from, l.to) || d.Unlinked.Touch(l.from, l.to)
	}
	return !down(u.A) && !down(u.B)
}

// toBase returns a device's link on the LAN, and reports whether it has one for the whole second.
func (l *Links) toBase(device int32) (record.Uplink, bool) {
	for _, base := range l.t.LANBases {
		if u := (record.Uplink{A: device, B: base}); l.t.Device[base].Plugged.cover(l.from, l.to) && l.works(u) {
			return u, device != base && l.t.Device[device].Plugged.cover(l.from, l.to)
		}
	}
	return record.Uplink{}, false
}

func (l *Links) isBaseOf(base, device int32) bool {
	u, linked := l.toBase(device)
	return linked && u.B == base
}

// MayBackUp reports whether one device could make another its backup: a neighbour, or a far end if it can have no neighbour.
func (l *Links) MayBackUp(a, b int32) bool {
	return l.Good(a, b) || (l.isBaseOf(a, b) || l.isBaseOf(b, a) || slices.ContainsFunc(l.t.Uplinks, func(u record.Uplink) bool {
		return (u == record.Uplink{A: a, B: b} || u == record.Uplink{A: b, B: a}) && l.works(u)
	})) && l.lone(a)
}

// farthestShare is the share of the radio's range beyond which no frame is heard, with a fade of up to a quarter.
const farthestShare = 1.5

// lone reports whether a device has no radio, or no other radio runs near enough to be heard at all.
func (l *Links) lone(device int32) bool {
	if slices.Contains(l.t.NoRadio, device) {
		return true
	}
	wide := *l
	wide.reach = float32(farthestShare * l.t.RangeM)
	for other := range int32(len(l.start)) {
		off := l.t.Device[other].Halted.Touch(l.from, l.to) || slices.Contains(l.t.NoRadio, other)
		if other != device && !off && wide.near(l.start[device], l.start[other]) {
			return false
		}
	}
	return true
}
