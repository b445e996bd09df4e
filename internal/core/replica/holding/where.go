package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

const (
	// overheardFor is how long after a version was sent the neighbours are taken to have its pieces still.
	overheardFor = 8 * time.Second
	// On busy air, an old version with plenty of copies is not worth a handshake.
	plenty = 3
	// claimsWithin is how soon after a start the holders in reach have told what they have.
	claimsWithin = 12 * time.Second
)

// job is a body that is not yet where it should be.
type job struct {
	store.Body
	aim.Need
}

// needsTwo reports whether b is the highest version and no extra, or a displaced one that nobody has discarded.
func (s *spread) needsTwo(b store.Body) bool {
	return s.shelf.current(b) && !s.shelf.isExtra(b) || s.shelf.isGuarded(b)
}

func (s *spread) isRepaired(b store.Body) bool { return s.needsTwo(b) && !s.shelf.awaitsEvidence(b) }

// jobs lists them, the most pressing first. The list is valid until the next call.
func (s *spread) jobs() []job {
	s.listed = s.listed[:0]
	consider := func(b store.Body) {
		if need := s.need(b); need.Step != aim.Rest {
			s.listed = append(s.listed, job{b, need})
		}
	}
	for _, b := range s.shelf.Bodies() {
		if s.isRepaired(b) {
			consider(b)
		}
		if len(s.strangers) > 0 {
			if need := s.needAbroad(b); need.Abroad {
				s.listed = append(s.listed, job{b, need})
			}
		}
	}
	for _, b := range slices.Concat(s.handover.lackingBeside(s.isRepaired), s.ownerless.copies()) {
		consider(b)
	}
	slices.SortStableFunc(s.listed, func(a, b job) int { return aim.Compare(a.Need, b.Need) })
	return s.listed
}

// need tells package aim where a body is, as far as this device knows.
func (s *spread) need(b store.Body) aim.Need {
	var holders [2 + maxFellows]aim.Holder
	v := aim.Version{Holders: holders[:1], Since: b.Since, Air: b.Bytes, Large: b.Bytes > item.MaxSealedBytes, Extra: !s.needsTwo(b) || b.Partner == s.Self}
	holders[0] = s.burdens.holder(s.Self)
	holders[0].Overdrawn = s.burdens.overdrawn
	if holders[0].Burden = s.airtime(s.burdens.total); s.handover.needs(b) {
		holders[0].Standing = aim.Leaving
	} else if b.Role == store.Copy {
		v.Holders = nil
	}
	if b.Partner != 0 && !v.Extra {
		e, current := s.Store.Entry(b.Index), s.shelf.current(b)
		v.Own, v.Leads = current && e.OwnerID == s.Self, current || s.shelf.restsOnFellows(b)
		for _, f := range s.shelf.others(b) {
			h := s.holderOf(b, f.id)
			if f.id == b.Partner {
				h = s.partner(b)
			}
			if h.Standing == aim.Sound && s.isUnproven(b, f) {
				h.Standing = aim.Unproven
			} else {
				v.Leads = v.Leads && (s.goesBefore(f.id, e.OwnerID) || s.cannotLeaveTo(f.id))
			}
			v.Holders = append(v.Holders, h)
		}
		if e.Deleted { // every catalog has it whole
			v.Own, v.Air = false, 0
		}
	}
	if s.surveys.findings[s.idOf(b)].holder != 0 {
		v.Air = 0
	}
	scene := aim.Scene{Wary: s.burdens.wary(), Crowd: len(s.peers) > crowd, Heaviest: s.airtime(s.burdens.heaviest)}
	need := aim.Of(v, scene)
	if need.Step == aim.Third && s.shelf.current(b) && (s.wasOverheard(b) || s.isCopied(b)) {
		v.Air = 0
		return aim.Of(v, scene)
	}
	return need
}

// goesBefore reports whether this device rather than another holder finds the next: the owner does, or else the lowest ID in reach.
// Nobody waits for one whose time is up.
func (s *spread) goesBefore(other, owner item.DeviceID) bool {
	h := s.burdens.holder(other)
	return owner == s.Self || other != owner && s.Self < other || findPeer(s.peers, other).Quality < usableLink || s.burdens.silent(other) ||
		h.Standing == aim.Fading && h.Left < 0
}

// cannotLeaveTo reports whether this device is low, and another holder has not lately been heard to place their versions. That one
// may have no taker in reach, or see no need: after a restart it counts dead holders. In the last minute nobody is waited for.
func (s *spread) cannotLeaveTo(other item.DeviceID) bool {
	self := s.burdens.holder(s.Self)
	return self.Standing == aim.Fading && (self.IsEnding() || s.Now > max(s.burdens.lowSince, s.burdens.placedAt[other])+queuedRetry)
}

// partner also counts as silent one that would have been given up by now, had this device run all the time.
func (s *spread) partner(b store.Body) aim.Holder {
	h := s.holderOf(b, b.Partner)
	h.Burden = s.burdens.air(b.Partner)
	h.Overdrawn = s.burdens.told[b.Partner].overdrawn && h.Burden > mostDebt // the second falls between its beacons
	if standing := s.pleas.standingFor(b); standing != aim.Sound {
		h.Standing = standing
	} else if _, _, _, heard := s.Host.Word(b.Partner); !heard && s.Now > s.partners.get(b.Partner).heard+presumedLost {
		h.Standing = aim.Silent
	}
	return h
}

// wasOverheard reports whether a body has just been sent to its partner, and so to every neighbour.
func (s *spread) wasOverheard(b store.Body) bool {
	return b.Since > s.StartedAt && s.Now < b.Since+overheardFor
}

// copies counts the members that list a body and could be its third holder, up to plenty.
func (s *spread) copies(b store.Body) (count int) {
	for id := range s.Host.Copies(b.Index) {
		if !s.shelf.knownToHold(b, id) && s.burdens.standing(id) == aim.Sound && !s.placer.isShort(id) {
			if count++; count == plenty {
				break
			}
		}
	}
	return count
}

func (s *spread) isCopied(b store.Body) bool { return s.copies(b) > 0 }

// weigh works out what would have to be sent if this device or a partner lost its disk, and what would be lost with the crew.
func (s *spread) weigh() {
	bs := s.burdens
	bs.total, bs.atHome = 0, Amount{}
	clear(bs.exposed)
	debt := 0
	for _, b := range s.shelf.Bodies() {
		if s.needsTwo(b) && !s.shelf.fellows.any(b, s.shelf.lasts) && !s.shelf.isThird(b) && !(s.shelf.current(b) && s.isCopied(b)) {
			bs.exposed[b.Partner] += b.Bytes
			if bs.total += b.Bytes; b.Bytes <= item.MaxSealedBytes {
				debt += b.Bytes
			}
		}
		if s.isOnlyAtHome(b) {
			bs.atHome.add(b)
			s.lookAbroad(b)
		}
	}
	bs.overdrawn = s.airtime(debt) > mostDebt
	for _, p := range s.partners.list {
		bs.watch(p.id)
	}
}
