package holding

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// checkBytesAtOnce bounds the reading that one review does under the node's lock.
const checkBytesAtOnce = 1_000_000

// reliance answers whether a device counts as a holder. A pin is given up only for one that stays,
// and another holder is sought only for one that goes. What lies between does neither, or restarts would start storms.
type reliance uint8

const (
	goes    reliance = iota // it has lost its disk, is low, leaving or in memory, or has long been silent
	unknown                 // there is no word of it
	runs                    // there is, but through others, who do not tell whether it goes
	stays                   // it has said so itself
)

// relianceOn judges a holder by the word that has come in this run, and since a time. Word against it counts from any time.
func (s *Shelf) relianceOn(f fellow, since time.Duration) reliance {
	if f.id == s.Self {
		if s.neighbours.leaving() || !s.neighbours.standing(s.Self).Lasts() {
			return goes
		}
		return stays
	}
	told, direct := s.neighbours.told[f.id]
	last, _, _, heard := s.Host.Word(f.id)
	switch since = max(since, s.StartedAt); {
	case s.fellows.isLost(f), !s.neighbours.standing(f.id).Lasts(), told.leaving && s.Now < told.saidAt+leavesWithin:
		return goes
	case direct && told.saidAt >= since && !told.low && !told.leaving:
		return stays
	case heard && last >= since:
		return runs
	}
	return unknown
}

// lasts reports whether there is no word against a holder.
func (s *Shelf) lasts(f fellow) bool { return s.relianceOn(f, s.StartedAt) != goes }

// stays reports whether this device counts, and so may tell others that it does.
func (s *Shelf) stays() bool { return s.relianceOn(fellow{id: s.Self}, s.Now) == stays }

func partnerOf(b store.Body) fellow {
	return fellow{id: b.Partner, disk: b.PartnerDisk, at: b.Since, firm: true}
}

// A third gives way untold, so a fellow may be none any more. That matters once one of the partners will not last.
// From then on a fellow must confirm its pin, and one that is asked gives way only on later word from both partners.

// restsOnFellows reports whether this device or a body's partner will not last.
func (s *Shelf) restsOnFellows(b store.Body) bool {
	return !s.neighbours.standing(s.Self).Lasts() || b.Partner != 0 && !s.neighbours.standing(b.Partner).Lasts()
}

// confirm takes a device's answer that it has a body pinned. That binds it only if it knew that it was counted on.
func (s *Shelf) confirm(b store.Body, id item.DeviceID, countedOn bool) {
	if r := s.record(b); countedOn && s.restsOnFellows(b) && id != b.Partner {
		r.confirmed = append(slices.DeleteFunc(r.confirmed, func(f fellow) bool { return f.id == id }), s.fellowNow(id))
	}
	if s.current(b) {
		s.noteFellow(b, id)
	}
}

// awaitsConfirmation reports whether a fellow's pin is needed, and it has not confirmed that.
func (s *Shelf) awaitsConfirmation(b store.Body, id item.DeviceID) bool {
	return id != b.Partner && s.restsOnFellows(b) && !slices.ContainsFunc(s.record(b).confirmed, func(f fellow) bool { return f.id == id })
}

// knownToHold reports whether it would be of no use to ask a device for a body.
func (s *Shelf) knownToHold(b store.Body, id item.DeviceID) bool {
	return s.fellows.holds(b, id) && !s.awaitsConfirmation(b, id) || s.isDisplaced(b) && slices.ContainsFunc(s.others(b), func(f fellow) bool { return f.id == id })
}

// reviewConfirmed forgets the confirmations that no longer bind.
func (s *Shelf) reviewConfirmed(b store.Body) {
	if r := s.record(b); len(r.confirmed) > 0 {
		r.confirmed = slices.DeleteFunc(r.confirmed, func(f fellow) bool { return !s.restsOnFellows(b) || s.fellows.isLost(f) })
	}
}

// checkForLowPartners reads the bodies whose partner is low, a few at each review. That one counts them unasked,
// and damage that is found now is mended while there is still another copy.
func (s *Shelf) checkForLowPartners() {
	left := checkBytesAtOnce
	for _, b := range s.inView() {
		switch r := s.record(b); {
		case b.Partner == 0 || b.Partner == s.Self || !s.neighbours.told[b.Partner].low:
			r.checking = 0
		case r.checking != wire.Never && left > 0:
			left -= min(max(b.Bytes, checkBytesAtOnce/bodiesPerSurvey), item.MaxSealedBytes)
			if r.checking = cmp.Or(r.checking, s.Now); s.proves(b, r.checking) {
				r.checking = wire.Never
			}
		}
	}
}

// keepers counts the other holders of a body that reach a reliance in this run, without one of them.
func (s *Shelf) keepers(b store.Body, least reliance, without item.DeviceID) (count int) {
	for _, f := range s.others(b) {
		if f.id != without && s.relianceOn(f, s.StartedAt) >= least && !s.awaitsConfirmation(b, f.id) {
			count++
		}
	}
	return count
}

// isUnproven reports whether a holder with no word against it must yet be left out of the count. Beside a low battery,
// there is no time to wait for word. Otherwise one that is out of reach counts, as in any split.
func (s *spread) isUnproven(b store.Body, f fellow) bool {
	low := s.neighbours.standing(s.Self) == aim.Fading
	if f.id == b.Partner {
		return low && s.shelf.relianceOn(f, s.neighbours.lowSince-nearlyInReach) < runs
	}
	if !s.shelf.restsOnFellows(b) {
		return false
	}
	pressed := low || s.neighbours.standing(b.Partner) == aim.Fading && s.shelf.isNeededHere(b)
	return (pressed || findPeer(s.peers, f.id).Quality >= GoodLink) && (s.shelf.awaitsConfirmation(b, f.id) || !s.shelf.lasts(f))
}
