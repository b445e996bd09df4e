package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A crew fails together, so an owner has each version pinned abroad too: on a device that has not lately been of its group.
// If the owner has dropped out or is away, another holder does that for its new versions.
// That is a third like any other, but mostly out of reach. So it keeps quiet until it has word of a loss.

const (
	// abroadAfter leaves time for the other crews that hold an item to fetch its new version, and to say so.
	// A meeting gives them as long, or patienceForAir times the air that is at stake, since it may be brief.
	abroadAfter, patienceForAir = 20 * time.Second, 100
	// abroadRest follows a try that has failed, since the next would find the same poor links.
	abroadRest = 15 * time.Second
	// A backlog waits until the air has been spare for quietFor. Brief lulls are better spent on fetching ahead.
	quietFor = 2 * time.Minute
	// abroadLink is the poorest that is worth a handshake. A transfer needs a good one.
	abroadLink = 0.5
	// A third abroad claims its versions this seldom, which is within the time in which their owner forgets it.
	abroadAuditEvery = presumedLost * 2 / 3

	firstStartNote = "first-start"
)

// firstStart returns when this folder first ran, as far as its notes know.
func (d *Device) firstStart() time.Duration {
	r := wire.NewReader(d.Store.Note(firstStartNote))
	if at := time.Duration(r.Int()); r.OK() && at <= d.Now { // or device time has started again
		return at
	}
	var w wire.Writer
	w.Int(int64(d.Now))
	d.Store.SetNote(firstStartNote, w)
	return d.Now
}

// isBacklog reports whether a version was there before that. A restart makes no new version old.
func (s *spread) isBacklog(b store.Body) bool {
	return s.Store.Entry(b.Index).SavedAt < s.firstStart+ReviewEvery
}

// answersFor reports whether it falls to this device to take a version abroad.
func (s *spread) answersFor(b store.Body) bool {
	owner := s.Store.Entry(b.Index).OwnerID
	if owner == s.Self || !s.ownerless.absences.isDropped(owner) && (s.shelf.isAbroad(owner) || !s.isAway(owner)) {
		return owner == s.Self
	}
	leads := func(f fellow) bool { return f.id != owner && !s.goesBefore(f.id, owner) }
	return !s.isBacklog(b) && s.needsTwo(b) && s.shelf.isNeededHere(b) && !slices.ContainsFunc(s.shelf.others(b), leads)
}

func (s *Shelf) isAbroad(id item.DeviceID) bool { return !s.mates.has[mateOf(id)] }

// isNeededHere is false for a third of another crew's version, which has two holders of its own.
func (s *Shelf) isNeededHere(b store.Body) bool {
	return !s.isThird(b) || !s.isAbroad(b.Partner) || len(s.fellows.all(b)) == 0
}

// followAbroad has a pin abroad pass to its successor, which may have come by others long before its owner does.
// It reports whether either is pinned: a large one takes the place only once its chunks are here.
func (s *Shelf) followAbroad(i store.Index, next *item.Sealed) bool {
	old := s.weighed(s.HeldOf(next.Key()))
	if next.Deleted || s.isNeededHere(old) || s.Store.WasDeleted(i, old.Version) || s.StateOf(i, next.Version) != life.Absent {
		return false
	}
	if c := s.Commit(old); c == nil || !history.Outlives(&next.Commit, c, s.Host.Flags) {
		return false
	}
	if s.Store.Room() < int64(len(next.Bytes)) || s.Host.SpareRoom() < int64(len(next.Bytes)) || !s.Host.MakeRoom(len(next.Bytes)) {
		return false
	}
	var parts chunks.Tally
	if next.IsLarge() {
		if parts = s.Chunks.Count(chunks.Parts(next)); parts.Lacking > 0 {
			return int64(parts.Lacking) <= s.Host.SpareRoom() // or the old one would keep it from being read
		}
	}
	if grows := len(next.Bytes) + parts.Stored - old.Bytes; int64(grows) > max(s.roomForThirds(true), 0) {
		return false
	}
	b, fellows := store.Body{Index: i, Version: next.Version, Partner: old.Partner, PartnerDisk: old.PartnerDisk, Since: s.Now}, slices.Clone(s.fellows.all(old))
	if s.Install(b, life.Place, next) != nil {
		return false
	}
	s.third.set(s.idOf(b), true)
	s.fellows.set(b, fellows) // an edit mostly keeps its holders, and the next audit tells
	return true
}

// standsInAbroad reports whether a device of another crew is to keep an own item's earlier version, since no such device has the latest.
func (s *spread) standsInAbroad(holder item.DeviceID, i store.Index, version item.Version) bool {
	return s.provident && s.Now > s.StartedAt+GroupsFormIn && s.shelf.isAbroad(holder) && !s.partners.get(holder).short &&
		!s.Store.WasDeleted(i, version) && s.isOnlyAtHome(s.HeldOf(s.KeyOf(i)))
}

// holderOf describes another holder of a body. To a third abroad, mere silence of the owner's crew is how a meeting ends.
func (s *spread) holderOf(b store.Body, id item.DeviceID) aim.Holder {
	h := s.neighbours.holder(id)
	if h.Standing == aim.Silent && s.shelf.isAbroad(id) && !s.shelf.isNeededHere(b) {
		h.Standing = aim.Sound
	}
	return h
}

// isOnlyAtHome reports whether a version that this device answers for would be lost with the crew.
func (s *spread) isOnlyAtHome(b store.Body) bool {
	keeps := func(f fellow) bool {
		left := s.neighbours.standing(f.id) == aim.Missing && !s.shelf.fellows.isLost(f) // the one of its crew that stood closest seems to fall silent alone
		return f.id != s.Store.Entry(b.Index).OwnerID && s.shelf.isAbroad(f.id) && (s.shelf.lasts(f) || left)
	}
	return s.answersFor(b) && s.shelf.current(b) && !s.Store.Entry(b.Index).Deleted &&
		!s.shelf.fellows.any(b, keeps) && (b.Partner == 0 || !keeps(partnerOf(b)))
}

// findStrangers lists the neighbours that could take a version abroad.
func (s *spread) findStrangers() {
	if s.strangers = s.strangers[:0]; !s.provident || s.Now < s.StartedAt+GroupsFormIn {
		return
	}
	for _, peer := range s.peers {
		if !peer.Member && peer.Quality >= abroadLink && s.shelf.isAbroad(peer.ID) && s.neighbours.told[peer.ID].roomAbroad > 0 &&
			!s.placer.isShort(peer.ID) && s.placer.canStandIn(peer.ID) {
			s.strangers = append(s.strangers, peer.ID)
		}
	}
}

// strangerWith returns one of those that lists a body among its copies, or 0.
func (s *spread) strangerWith(b store.Body) item.DeviceID {
	if n := slices.IndexFunc(s.strangers, func(id item.DeviceID) bool { return s.Host.Lists(id, b.Index) }); n >= 0 {
		return s.strangers[n]
	}
	return 0
}

// needAbroad is need for that step alone.
func (s *spread) needAbroad(b store.Body) aim.Need {
	savedAt := s.Store.Entry(b.Index).SavedAt
	backlog, quiet := s.isBacklog(b), s.Now > max(s.busyAt, s.StartedAt)+quietFor
	switch {
	case b.Partner == 0, s.Now < savedAt+abroadAfter, backlog && !quiet, !s.isOnlyAtHome(b):
	case s.strangerWith(b) != 0:
		return aim.Abroad(0, backlog)
	case s.seenAbroad[b.Index] != b.Version:
		return aim.Abroad(b.Bytes, backlog)
	case quiet: // that copy is no promise, but makes a loss so much less likely
		return aim.Abroad(b.Bytes, true)
	}
	return aim.Need{}
}

// lookAbroad notes whether any neighbour of another crew lists a version, however poor its link.
func (s *spread) lookAbroad(b store.Body) {
	lists := func(peer Peer) bool {
		return !peer.Member && s.Host.Lists(peer.ID, b.Index) && s.shelf.isAbroad(peer.ID)
	}
	if s.seenAbroad[b.Index] != b.Version && s.Now > s.StartedAt+GroupsFormIn && !s.isBacklog(b) && slices.ContainsFunc(s.peers, lists) {
		SetBounded(s.seenAbroad, b.Index, b.Version)
	}
}

// aimAbroad prefers a stranger with a copy.
func (s *spread) aimAbroad(p *Placement, j job) {
	p.Motive, p.Preferred, p.ifHeard = forThird, []item.DeviceID{s.strangerWith(j.Body)}, j.Free() && j.Pace == aim.Idle
	room := int64(j.Bytes)
	if j.Pace == aim.Idle { // a backlog leaves half of it to new versions
		room += s.budget / abroadPart / 2
	}
	p.suits = func(peer Peer) bool {
		told := s.neighbours.told[peer.ID]
		worthAir := peer.Quality >= GoodLink && s.Now > told.metAt+min(abroadAfter, patienceForAir*s.airtime(j.Bytes))
		return slices.Contains(s.strangers, peer.ID) && told.roomAbroad >= room && (worthAir || j.Free() && peer.ID == p.Preferred[0]) && len(p.tried)-p.Refusals < triesForThird
	}
}

// onlyInGroup returns what the members have said would be lost with their crew.
func (s *spread) onlyInGroup() Amount {
	sum := s.neighbours.atHome
	for _, peer := range s.peers {
		if told := s.neighbours.told[peer.ID].atHome; peer.Member {
			sum.Items, sum.Bytes = sum.Items+told.Items, sum.Bytes+told.Bytes
		}
	}
	return sum
}
