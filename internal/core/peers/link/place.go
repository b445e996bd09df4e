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
