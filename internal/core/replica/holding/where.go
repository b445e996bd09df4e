package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

const (
	// mostExposed is the air that the repair of one owner's versions may take. A survivor beside two busy senders
	// that it cannot hear gets a third of the channel.
	mostExposed = RepairWithin / 3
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
	for _, b := range s.shelf.inView() {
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
	v := aim.Version{Holders: holders[:1], Since: b.Since, Air: b.Bytes, Extra: !s.needsTwo(b) || b.Partner == s.Self}
	holders[0] = s.neighbours.holder(s.Self)
	if s.handover.needs(b) {
		holders[0].Standing = aim.Leaving
	} else if b.Role == store.Copy {
		v.Holders = nil
	}
	if b.Partner != 0 && !v.Extra {
		e, current := s.Store.Entry(b.Index), s.shelf.current(b)
		v.Leads = current || s.shelf.restsOnFellows(b)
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
			v.Air = 0
		} else if current && s.shelf.isNeededHere(b) {
			// One of only two that are apart would not hear of the other's loss, so it does not wait for idle air.
			apart := len(v.Holders) == 2 && (s.isAway(b.Partner) || s.mayBeBeyondLink(b.Partner))
			if len(v.Holders) == 2 && s.hasOnlyStrangers() && s.mayBeLostUntold(b.Partner, v.Holders[1].Standing) {
				v.Holders[1].Standing = aim.Unheard // a mere top-up would wait for a member
			}
			v.TopsUp = v.Leads && (apart || e.OwnerID == s.Self || s.isAway(e.OwnerID)) && s.hasTaker(b)
			v.Backlog = s.isBacklog(b) && !apart && !(s.exposed && s.isExposed(b))
		}
	}
	if s.surveys.findings[s.idOf(b)].holder != 0 {
		v.Air = 0
	}
	need := aim.Of(v)
	if need.Step == aim.Third && s.shelf.current(b) && (len(s.shelf.awaitingOffer(b)) > 0 || s.isCopied(b)) {
		v.Air = 0
		return aim.Of(v)
	} else if need.Pace == aim.Fair && !need.AtRisk && !need.Free() && s.Now < s.fairAt {
		need.Pace = aim.Idle // this device has had its share
	}
	return need
}

// hasTaker spares a small or full crew a job for each of its versions at every review.
func (s *spread) hasTaker(b store.Body) bool {
	lacking := s.shelf.lacking(b)
	return lacking > 0 && slices.ContainsFunc(s.members, func(peer Peer) bool { return s.placer.mayTopUp(peer, lacking) && !s.shelf.fellows.holds(b, peer.ID) })
}

// hasOnlyStrangers reports whether all who could take a version are of other groups, and in reach by radio.
func (s *spread) hasOnlyStrangers() bool {
	return len(s.members) == 0 && len(s.strangers) > 0 && !s.isFar(s.strangers[0])
}

// isAway reports whether there has been no word of a device for some minutes of this run.
func (s *spread) isAway(id item.DeviceID) bool {
	last, _, _, heard := s.Host.Word(id)
	if !heard {
		last = s.StartedAt
	}
	return id != s.Self && s.ranSince(max(last, s.StartedAt)) > nearlyInReach
}

// mayBeBeyondLink reports whether a device of which this run has had no word may be at a linked site. All who knew its
// disk there may have restarted too, and then nobody takes a new one for a loss.
func (s *spread) mayBeBeyondLink(id item.DeviceID) bool {
	_, _, _, heard := s.Host.Word(id)
	return !heard && s.Host.SiteIsLinked()
}

// mayBeLostUntold also counts a holder that fell silent at a linked site, since it may have gone to another.
func (s *spread) mayBeLostUntold(id item.DeviceID, standing aim.Standing) bool {
	return standing == aim.Sound && s.mayBeBeyondLink(id) || standing == aim.Silent && s.Host.SiteIsLinked()
}

// goesBefore reports whether this device rather than another holder finds the next: the owner does, or else the lowest ID in reach.
// Nobody waits for one whose time is up.
func (s *spread) goesBefore(other, owner item.DeviceID) bool {
	h := s.neighbours.holder(other)
	return owner == s.Self || other != owner && s.Self < other || findPeer(s.peers, other).Quality < usableLink || s.neighbours.silent(other) ||
		h.Standing == aim.Fading && h.Left < 0
}

// cannotLeaveTo reports whether this device is low, and another holder has not lately been heard to place their versions. That one
// may have no taker in reach, or see no need: after a restart it counts dead holders. In the last minute nobody is waited for.
func (s *spread) cannotLeaveTo(other item.DeviceID) bool {
	self := s.neighbours.holder(s.Self)
	return self.Standing == aim.Fading && (self.IsEnding() || s.Now > max(s.neighbours.lowSince, s.neighbours.placedAt[other])+queuedRetry)
}

// partner also counts as silent one that would have been given up by now, had this device run all the time.
func (s *spread) partner(b store.Body) aim.Holder {
	h := s.holderOf(b, b.Partner)
	if standing := s.pleas.standingFor(b); standing != aim.Sound {
		h.Standing = standing
	} else if _, _, _, heard := s.Host.Word(b.Partner); !heard && s.Now > s.partners.get(b.Partner).heard+presumedLost {
		h.Standing = aim.Silent
	}
	return h
}

// copies counts the members that list a body and could be its third holder, up to plenty.
func (s *spread) copies(b store.Body) (count int) {
	for id := range s.Host.Copies(b.Index) {
		if !s.shelf.knownToHold(b, id) && s.neighbours.standing(id) == aim.Sound && !s.placer.isShort(id) {
			if count++; count == plenty {
				break
			}
		}
	}
	return count
}

func (s *spread) isCopied(b store.Body) bool { return s.copies(b) > 0 }

// isExposed reports whether an own version is one lost disk from a race. A large one has time of its own for that.
func (s *spread) isExposed(b store.Body) bool {
	return s.Owns(b.Index) && b.Bytes <= item.MaxSealedBytes && s.shelf.current(b) && s.shelf.lacking(b) >= safeThirds
}

// weigh works out what would be lost with the crew, and what would race if this device or a partner lost its disk.
func (s *spread) weigh() {
	if !s.shelf.watch.whole {
		return
	}
	s.neighbours.atHome = Amount{}
	exposed := 0
	for _, b := range s.shelf.Bodies() {
		if s.isExposed(b) {
			exposed += b.Bytes
		}
		if s.isOnlyAtHome(b) {
			s.neighbours.atHome.add(b)
			s.lookAbroad(b)
		}
	}
	s.exposed = s.airtime(exposed) > mostExposed
}
