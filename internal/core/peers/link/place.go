package link

import (
	"time"

	"example.com/cairn/internal/model/item"
)

// Place returns where a neighbour is now, which is unknown unless both ends have a fix.
func (t *Table) Place(now time.Duration, l *Link) item.Place {
	if !l.Located || !t.track.known(now) {
		return item.Place{}
	}
	offset := l.motion.offsetAt(now)
	return t.track.place.Moved(offset.east, offset.north)
}

// offsetAt carries the last sighting forward.
func (m *relativeMotion) offsetAt(now time.Duration) vector {
	return m.offset.plus(m.trusted(), (now - m.at).Seconds())
}

// Placeless reports that one of the two had no fix at the neighbour's last beacon. A link also stops being Located when beacons are lost.
func (l *Link) Placeless() bool { return l.placeless }

// Toward returns the neighbour that brings a frame and its answer nearest to a device that was last at a place, or 0, and about how many such hops are left.
// It passes one over unless that is much the best.
func (t *Table) Toward(now time.Duration, id item.DeviceID, place item.Place, passOver item.DeviceID) (next item.DeviceID, hops float64) {
	const soundLink, leastMetres, hopMetres = 0.5, 15, 60
	if id != passOver && t.Quality(id) >= soundLink {
		return id, 1
	}
	if !place.Known || !t.HasFix(now) {
		return 0, 0
	}
	left, most := float64(t.track.place.MetresFrom(place)), float64(leastMetres)
	for _, l := range t.Neighbours() {
		at := t.Place(now, l)
		if !at.Known || l.Silent() {
			continue
		}
		gain := (left - float64(at.MetresFrom(place))) * l.Quality() * l.Quality()
		if l.ID == passOver {
			gain /= 2
		}
		if gain > most {
			next, most = l.ID, gain
		}
	}
	return next, 1 + left/hopMetres
}
