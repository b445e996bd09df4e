package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// A version's two partners count on each other, durably. Nobody counts on its thirds: when a partner
// is lost, the other makes sure of a new one as if there were no third, and that then costs only a handshake.

// safeThirds make a version safe, beside its two partners.
const safeThirds = aim.Safe - 2

// isRoomy reports whether this device takes a version's last third. That leaves half of the room for thirds to versions that have none.
func (s *Shelf) isRoomy() bool { return s.roomForThirds(false) > int64(copyShare*float64(s.budget))/2 }

// mayTopUp reports whether a neighbour would do as one more holder of a version that lacks so many, and is in no haste.
func (pl *Placer) mayTopUp(peer Peer, lacking int) bool {
	return peer.Member && peer.Quality >= GoodLink && (lacking > 1 || pl.neighbours.crewIsRoomy && pl.neighbours.told[peer.ID].roomy)
}

// watchRoom notes whether most members are roomy. If few are, the crew needs their room too for the versions that have no third.
func (ns *neighbours) watchRoom(peers []Peer) {
	lead := 0
	for _, peer := range peers {
		if peer.Member && ns.told[peer.ID].roomy {
			lead++
		} else if peer.Member {
			lead--
		}
	}
	ns.crewIsRoomy = lead >= 0
}

// lacking counts the holders that a body needs to be safe.
func (s *Shelf) lacking(b store.Body) int {
	return aim.Safe - 1 - len(slices.DeleteFunc(s.others(b), func(f fellow) bool { return !s.lasts(f) }))
}

// admitThird takes a device's word that it has a body pinned beside the two partners, and reports whether it is to stay.
func (s *Shelf) admitThird(b store.Body, id item.DeviceID, willing bool) bool {
	lasting := slices.DeleteFunc(slices.Collect(s.fellows.of(b)), func(f fellow) bool { return f.id != id && !s.lasts(f) })
	place := slices.IndexFunc(lasting, func(f fellow) bool { return f.id == id })
	ahead := lasting
	if place >= 0 {
		ahead = lasting[:place]
	}
	// Enough make it safe, with one more if that is the first abroad or stands in for a partner that will not last. Groups change, so one that is known stays too.
	firstAbroad := s.isAbroad(id) && !slices.ContainsFunc(ahead, func(f fellow) bool { return s.isAbroad(f.id) })
	needed := len(ahead) < safeThirds || firstAbroad || place >= 0 && len(lasting) <= safeThirds+1 || s.restsOnFellows(b)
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
	if !s.neighbours.standing(s.Self).Lasts() {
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
	asked, lately := s.record(b).askedAt, s.Now-within
	staying := slices.DeleteFunc(s.others(b), func(f fellow) bool { return !f.firm || s.relianceOn(f, asked) != stays })
	return len(staying) >= 2 && !s.fast.has[s.idOf(b)] && !s.askedInVain(b) &&
		slices.ContainsFunc(staying, func(f fellow) bool { return s.relianceOn(f, lately) == stays })
}

// losePartner orphans a body, unless it is a third whose other partner is at hand to find the next. Otherwise all thirds would
// race, and end as backups that never give way. The lost one stays listed, so that settleLosses waits for word of the other.
func (ps *Partners) losePartner(b store.Body) {
	atHand := func(f fellow) bool { return f.firm && ps.shelf.relianceOn(f, ps.Now-toldFor) == stays }
	list := slices.Collect(ps.shelf.fellows.of(b))
	n := slices.IndexFunc(list, atHand)
	if n < 0 || !ps.shelf.isThird(b) || ps.shelf.fast.has[ps.idOf(b)] {
		ps.Orphan(b)
		return
	}
	other, lost := list[n], fellow{id: b.Partner, disk: b.PartnerDisk, at: b.Since, lostAt: ps.Now}
	b.Partner, b.PartnerDisk, b.Since, list[n] = other.id, other.disk, ps.Now, lost
	ps.shelf.setPartner(b)
	ps.shelf.fellows.set(b, list)
	ps.AskToCompare(other.id)
}

// isFirm reports whether a body counts against the backups' share. A third whose partners have only just left may soon be able to give way again.
func (s *Shelf) isFirm(b store.Body) bool { return !s.isThird(b) || !s.maySpare(b, confirmedInNeedFor) }

// spareThirds returns the largest that may give way, until they have so many bytes.
func (s *Shelf) spareThirds(bytes int64) (thirds []store.Body) {
	if bytes <= 0 { // as for most backups, each of which would have all bodies listed anew
		return nil
	}
	for _, b := range slices.Backward(s.Bodies()) {
		if bytes > 0 && s.isThird(b) && s.maySpare(b, confirmedFor) {
			bytes, thirds = bytes-int64(b.Bytes), append(thirds, b)
		}
	}
	return thirds
}

// giveWay leaves a copy, unless the disk is full and it may be a bundle's member, which would need a file of its own for that. A handover still covers it.
func (s *Shelf) giveWay(b store.Body) {
	if s.Store.Shortfall() == 0 || !b.MayBeBundled() || s.neighbours.leaving() {
		s.release(b)
		return
	}
	s.Drop(b, life.Shed)
	s.Counters["backups_released"]++
}

// trimThirds drops those that take the room of reads, of kept items or of the log. It repeats its question, as a request
// for room does, since a frame may be lost and a partner may first have to read the body.
func (s *Shelf) trimThirds() {
	s.trimAgainAt = 0
	if backups, thirds := s.pinnedBytes(); thirds > 0 && s.askThirdsAway(max(backups+thirds-s.uncrowdedBytes(), -s.Host.SpareRoom(), s.Store.Shortfall())) {
		s.trimAgainAt = s.Now + partnersAnswerIn/4
		s.reviewBy(s.trimAgainAt)
	}
}

// IsThird reports whether an item is pinned here, but would give way.
func (h *Holder) IsThird(i store.Index) bool {
	held, _ := h.Store.Held(i)
	return h.Shelf.isThird(held)
}

// DropThirds lets a full disk evict so many bytes of thirds, and reports whether there were any.
// That goes by the partners' beacons, since the write or read that has met the full disk cannot wait for an answer.
func (h *Holder) DropThirds(bytes int64) bool {
	thirds := h.Shelf.spareThirds(bytes)
	for _, b := range thirds {
		h.Shelf.giveWay(b)
	}
	return len(thirds) > 0
}
