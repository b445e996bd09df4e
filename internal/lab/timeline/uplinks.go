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

// MayBackUp reports whether one device could make another its backup: a neighbour, or for a device with no radio a far end.
func (l *Links) MayBackUp(a, b int32) bool {
	if !slices.Contains(l.t.NoRadio, a) {
		return l.Good(a, b)
	}
	return slices.ContainsFunc(l.t.Uplinks, func(u record.Uplink) bool {
		return (u == record.Uplink{A: a, B: b} || u == record.Uplink{A: b, B: a}) && l.works(u)
	})
}
