package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// A version's two partners count on each other, durably. Nobody counts on its third holder: when a partner
// is lost, the other makes sure of a new one as if there were no third, and that then costs only a handshake.

// admitThird takes a device's word that it has a body pinned beside the two partners, and reports whether it is to stay.
func (s *Shelf) admitThird(b store.Body, id item.DeviceID, willing bool) bool {
	lasting := slices.DeleteFunc(slices.Collect(s.fellows.of(b)), func(f fellow) bool { return f.id != id && !s.lasts(f) })
	known := slices.ContainsFunc(lasting, func(f fellow) bool { return f.id == id })
	first := slices.IndexFunc(lasting, func(f fellow) bool { return s.isAbroad(f.id) == s.isAbroad(id) })
	// One at home and one abroad are enough, unless one stands in for a partner that will not last. Groups change, so two that are known both stay.
	needed := first < 0 || lasting[first].id == id || known && len(lasting) <= 2 || !s.burdens.standing(s.Self).Lasts() || !s.burdens.standing(b.Partner).Lasts()
	if !needed || !willing {
		s.fellows.forget(b, func(f fellow) bool { return f.id == id })
		return false
	}
	s.noteFellow(b, id)
	return true
}

// isThird reports whether a body is pinned here as a third, and has yet to be counted on.
func (s *Shelf) isThird(b store.Body) bool {
	return b.Role == store.Pinned && b.Partner != 0 && s.third.has[s.idOf(b)]
}

// maySpare reports whether a third knows of two other holders, and has no word against them.
// The review of partners may come too late for that.
func (s *Shelf) maySpare(b store.Body) bool {
	return len(slices.DeleteFunc(s.others(b), func(f fellow) bool { return !s.lasts(f) })) >= 2
}

// dropThirds turns at least so many bytes of thirds into copies, and reports whether there were any.
// Those of a partner that has not been heard of lately go last, since it may be lost.
func (s *Shelf) dropThirds(bytes int64) (some bool) {
	if bytes <= 0 { // as for most backups, each of which would have all bodies listed anew
		return false
	}
	for _, since := range []time.Duration{s.Now - nearlyInReach, wire.LongAgo} {
		for _, b := range slices.Backward(s.Bodies()) {
			if bytes <= 0 {
				return some
			}
			if last, _, _, heard := s.Host.Word(b.Partner); s.isThird(b) && (heard && last > since || since == wire.LongAgo) {
				if !s.maySpare(b) {
					s.third.set(s.idOf(b), false) // it is a backup from now on
					continue
				}
				s.release(b)
				bytes, some = bytes-int64(b.Bytes), true
			}
		}
	}
	return some
}

// trimThirds drops those that take the room of reads, of kept items or of the log.
func (s *Shelf) trimThirds() {
	if backups, thirds := s.pinnedBytes(); thirds > 0 {
		s.dropThirds(max(backups+thirds-s.uncrowdedBytes(), -s.Host.SpareRoom(), s.Store.Shortfall()))
	}
}

// IsThird reports whether an item is pinned here, but would give way.
func (h *Holder) IsThird(i store.Index) bool {
	held, _ := h.Store.Held(i)
	return h.Shelf.isThird(held)
}

// DropThirds lets a full disk evict so many bytes of thirds, and reports whether there were any.
func (h *Holder) DropThirds(bytes int64) bool { return h.Shelf.dropThirds(bytes) }
