package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// A version's two partners count on each other, durably. Nobody counts on its third holder: when a partner
// is lost, the other makes sure of a new one as if there were no third, and that then costs only a handshake.

// admitThird takes a device's word that it has a body pinned beside the two partners, and reports whether it is to stay.
func (s *Shelf) admitThird(b store.Body, id item.DeviceID, willing bool) bool {
	lasting := slices.DeleteFunc(slices.Collect(s.fellows.of(b)), func(f fellow) bool { return f.id != id && !s.lasts(f) })
	known := slices.ContainsFunc(lasting, func(f fellow) bool { return f.id == id })
	first := slices.IndexFunc(lasting, func(f fellow) bool { return s.isAbroad(f.id) == s.isAbroad(id) })
	// One at home and one abroad are enough, unless one stands in for a partner that will not last. Groups change, so two that are known both stay.
	needed := first < 0 || lasting[first].id == id || known && len(lasting) <= 2 || s.restsOnFellows(b)
	if (!needed || !willing) && !s.standsIn(b, id) {
		s.fellows.forget(b, func(f fellow) bool { return f.id == id })
		return false
	}
	s.noteFellow(b, id)
	return true
}

// standsIn reports whether a body would lack two holders that last, were it not for a device.
func (s *Shelf) standsIn(b store.Body, id item.DeviceID) bool {
	needed := 1
	if !s.burdens.standing(s.Self).Lasts() {
		needed++
	}
	return s.restsOnFellows(b) && s.keepers(b, runs, id) < needed
}

// isThird reports whether a body is pinned here as a third, and has yet to be counted on.
func (s *Shelf) isThird(b store.Body) bool {
	return b.Role == store.Pinned && b.Partner != 0 && s.third.has[s.idOf(b)]
}

// standFast keeps a third from giving way, since another holder takes it for the backup.
// It still counts as a third, or a forecast's portion would shrink after its crew has left.
func (s *Shelf) standFast(b store.Body) {
	if s.isThird(b) {
		s.fast.set(s.idOf(b), true)
	}
}

// maySpare reports whether a third's two partners have said that they stay, since it was last needed, and one of them within a time.
// Other thirds do not count, since they may be giving way too.
func (s *Shelf) maySpare(b store.Body, within time.Duration) bool {
	others, owner := s.others(b), s.Store.Entry(b.Index).OwnerID
	first := slices.IndexFunc(others, func(f fellow) bool { return f.id == owner })
	second := slices.IndexFunc(others, func(f fellow) bool { return f.id != owner })
	if first < 0 || second < 0 || s.fast.has[s.idOf(b)] {
		return false
	}
	stay := func(n int, since time.Duration) bool { return s.relianceOn(others[n], since) == stays }
	asked, lately := s.record(b).askedAt, s.Now-within
	return stay(first, asked) && stay(second, asked) && (stay(first, lately) || stay(second, lately))
}

// isFirm reports whether a body could not give way just now, even to a repair.
func (s *Shelf) isFirm(b store.Body) bool { return !s.isThird(b) || !s.maySpare(b, confirmedInNeedFor) }

// dropThirds has at least so many bytes of thirds give way, on word that is no older than a time, and reports whether there were any.
func (s *Shelf) dropThirds(bytes int64, within time.Duration) (some bool) {
	if bytes <= 0 { // as for most backups, each of which would have all bodies listed anew
		return false
	}
	for _, b := range slices.Backward(s.Bodies()) {
		if bytes > 0 && s.isThird(b) && s.maySpare(b, within) {
			s.giveWay(b)
			bytes, some = bytes-int64(b.Bytes), true
		}
	}
	return some
}

// giveWay leaves a copy, unless the disk is full and it may be a bundle's member, which would need a file of its own for that. A handover still covers it.
func (s *Shelf) giveWay(b store.Body) {
	if s.Store.Shortfall() == 0 || !b.MayBeBundled() || s.burdens.leaving() {
		s.release(b)
		return
	}
	s.Drop(b, life.Shed)
	s.Counters["backups_released"]++
}

// trimThirds drops those that take the room of reads, of kept items or of the log.
func (s *Shelf) trimThirds() {
	if backups, thirds := s.pinnedBytes(); thirds > 0 {
		s.dropThirds(max(backups+thirds-s.uncrowdedBytes(), -s.Host.SpareRoom(), s.Store.Shortfall()), confirmedFor)
	}
}

// IsThird reports whether an item is pinned here, but would give way.
func (h *Holder) IsThird(i store.Index) bool {
	held, _ := h.Store.Held(i)
	return h.Shelf.isThird(held)
}

// DropThirds lets a full disk evict so many bytes of thirds, and reports whether there were any.
func (h *Holder) DropThirds(bytes int64) bool { return h.Shelf.dropThirds(bytes, confirmedFor) }
