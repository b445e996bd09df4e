package link

import (
	"slices"
	"time"
)

// Within soundShare of the radio's range a link is sound, unless something interferes.
const soundShare = 0.75

// noteEvery keeps the many sightings of a drowned neighbour from crowding out the rare ones of those that drown it.
const noteEvery = 12 * time.Second

// horizon is about the radio's range. Interference shortens the distance at which delivery
// has halved, but whatever interferes is now and then sighted itself, and so shows how far frames carry.
type horizon struct {
	latest [16]float32 // a ring of the sightings beyond that distance
	count  uint
	metres float64
}

func (h *horizon) note(metres float64) {
	h.latest[h.count%uint(len(h.latest))] = float32(metres)
	h.count++
	sorted := h.latest
	slices.Sort(sorted[:])
	h.metres = float64(sorted[len(sorted)-2]) // the farthest may be a freak
}

// Close reports whether a neighbour was sighted so near, and still should be, that only interference or a wall can make its link poor.
func (t *Table) Close(l *Link) bool {
	return l.Located && max(l.Distance, l.motion.offset.length()) < soundShare*t.horizon.metres
}

// Far reports whether a neighbour should by now be well beyond the reach of a sound link.
func (t *Table) Far(l *Link) bool {
	return l.Located && t.horizon.metres > 0 && l.Distance > t.horizon.metres
}

// Beside reports whether a neighbour is so near that it would take a walker a minute to leave its reach. Without a fix, its link must show that.
func (t *Table) Beside(l *Link) bool {
	const besideNear, besideReach = 0.8, 0.33
	return l.Near >= besideNear && (!l.Located || l.Distance <= besideReach*t.curve.reach)
}
