package holding

import (
	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/storage/store"
)

// withheld reports whether a version may be outdated, and can wait for the news. One that may be the last copy cannot.
// Nor can a handover wait for a base.
func (s *spread) withheld(b store.Body) bool {
	if s.Store.IsRetired(b.Index) && s.handover.needs(b) {
		return false
	}
	return s.Host.Doubts(b.Index) && (!s.shelf.Bound(b) || b.Partner != 0 && !s.fadesAway(b))
}

// fadesAway reports whether a low battery or a stop is about to leave a body with fewer than two holders.
func (s *spread) fadesAway(b store.Body) bool {
	return (s.neighbours.standing(s.Self) == aim.Fading || s.neighbours.standing(b.Partner) == aim.Fading) && s.shelf.standsIn(b, Anyone)
}

// Withholds reports whether a current version goes to no device until the news has come. One that still has its partner goes only while it is being placed.
func (h *Holder) Withholds(b store.Body) bool {
	return h.spread.withheld(b) || h.Host.Doubts(b.Index) && b.Partner != 0 && h.spread.of(h.idOf(b)) == nil
}
