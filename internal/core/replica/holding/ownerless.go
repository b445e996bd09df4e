package holding

import (
	"time"

	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// adoptAfter surveys in a row must find no pin, since the answers to one may be lost.
const adoptAfter = 3

// ownerless finds the copies of a revoked owner's versions. Their backups may be gone too, and nobody else would notice.
// One that no neighbour has pinned is pinned here, and gets a second holder like any backup, until a replacement releases it.
// The same goes for a member that has dropped out and stayed silent. That may yet be alive, so its versions get less room.
// A member that has lost its disk is heard, and fetches its own. What it still lacks after the promised minute is pinned as an extra.
type ownerless struct {
	*Device
	shelf         *Shelf
	partners      *Partners
	surveys       *surveys
	absences      *absences
	lookAt        time.Duration
	holdAt        time.Duration
	found         []store.Body
	unpinned      map[VersionID]int           // how many surveys have found no pin
	heldElsewhere map[VersionID]time.Duration // when each was last known to be back with its wiped owner, or pinned
}

func newOwnerless(s *Shelf, partners *Partners, surveys *surveys) *ownerless {
	// Devices look at different times, so that the first to adopt a version spares the others.
	phase := time.Duration(s.Self) * time.Millisecond % auditEvery
	return &ownerless{Device: s.Device, shelf: s, partners: partners, surveys: surveys, absences: loadAbsences(s), lookAt: s.Now + phase, holdAt: s.Now,
		unpinned: map[VersionID]int{}, heldElsewhere: map[VersionID]time.Duration{}}
}

// copies returns the next few of which no pin is known.
func (o *ownerless) copies() []store.Body {
	o.absences.review()
	if o.Now >= o.holdAt && o.Host.Level() {
		o.holdAt = o.Now + recheckEvery
		o.holdForWiped()
		o.adoptExtras()
	}
	if o.Now >= o.lookAt && o.Host.Level() {
		o.lookAt, o.found, o.unpinned = o.Now+auditEvery, nil, map[VersionID]int{}
		for b := range o.Store.Bodies() {
			if b.Role == store.Copy && o.isOwnerless(b) && !o.Chunks.Lacks(b) {
				o.found = append(o.found, b)
			}
		}
	}
	return o.found[:min(len(o.found), bodiesPerSurvey)]
}

// adoptExtras makes backups of them, within the room that copies get.
// It need not wait for its turn, since its repair finds any other pin before it sends a body.
func (o *ownerless) adoptExtras() {
	if len(o.shelf.extra.has) == 0 {
		return
	}
	for b := range o.Store.Bodies() {
		if b.Role == store.Pinned && o.shelf.isExtra(b) && o.isOwnerless(b) && !o.Chunks.Lacks(b) && o.roomFor(b) >= 0 {
			o.partners.Orphan(b)
			o.shelf.noteExtra(b, false)
		}
	}
}

// holdForWiped pins the copies that may be the last, while their owner cannot fetch them. That is mostly for lack of air, so it asks
// nobody and seeks no second holder. Unlike a copy, a pin goes to its owner even in doubt. That one's audit releases it.
// An owner out of direct reach lists nothing here, whatever it has. So then a survey must first have found no pin.
func (o *ownerless) holdForWiped() {
	var lacked []store.Body
	surveying := len(o.found) > 0
	for b := range o.Store.Bodies() {
		e := o.Store.Entry(b.Index)
		if _, lostAt := o.Host.Starts(e.OwnerID); b.Role != store.Copy || o.Now >= lostAt+latelyFor {
			continue
		}
		switch {
		case o.Host.Lists(e.OwnerID, b.Index):
			SetBounded(o.heldElsewhere, o.idOf(b), o.Now)
		case !o.isLackedByWiped(b):
		case o.Peer(e.OwnerID).ID != 0:
			lacked = append(lacked, b)
		case !surveying:
			o.found = append(o.found, b)
		}
	}
	left := checkBytesAtOnce
	for _, b := range lacked {
		if left <= 0 {
			o.holdAt = o.Now
			return
		}
		if b = o.shelf.weighed(b); int64(b.Bytes) <= o.roomFor(b) {
			o.shelf.noteExtra(b, true)
			if o.pin(b) {
				left -= max(b.Bytes, checkBytesAtOnce/bodiesPerSurvey)
			}
		}
	}
}

// isLackedByWiped reports whether a member that lost its disk over a minute ago may still lack a version, which is whole here.
func (o *ownerless) isLackedByWiped(b store.Body) bool {
	e := o.Store.Entry(b.Index)
	_, lostAt := o.Host.Starts(e.OwnerID)
	heldAt, held := o.heldElsewhere[o.idOf(b)]
	if held && heldAt > lostAt+toldFor || e.SavedAt > lostAt && o.Store.Guess(b.Index) == store.Measured { // its old disk's list may linger
		return false
	}
	return b.Version == e.Version && !e.Deleted && !o.shelf.isAbroad(e.OwnerID) && o.ownerLacks(b.Index, RepairWithin) && !o.Chunks.Lacks(b)
}

func (o *ownerless) isOwnerless(b store.Body) bool {
	e := o.Store.Entry(b.Index)
	dropped, long := o.absences.judge(e.OwnerID)
	return b.Version == e.Version && !e.Deleted && (dropped && long || o.isRevoked(b))
}

func (o *ownerless) isRevoked(b store.Body) bool {
	owner := o.Store.Entry(b.Index).OwnerID
	return o.Host.RevokedAt(owner) > wire.LongAgo && !o.partners.HeardOfLately(owner) && o.Host.Revoked(b.Index)
}

// roomFor leaves half of it, unless the owner is revoked, to be the second holder of what the neighbours adopt.
func (o *ownerless) roomFor(b store.Body) int64 {
	if o.isRevoked(b) {
		return o.shelf.roomForCopies()
	}
	return o.shelf.roomForCopies() - int64(copyShare*float64(o.budget))/2
}

// adopt pins a copy once enough surveys have found no pin. It leaves new writes their room, as a handover does.
func (o *ownerless) adopt(b store.Body) {
	id := o.idOf(b)
	f, asked := o.surveys.findings[id]
	if !asked || o.Now < f.waitUntil+surveyWait {
		return
	}
	delete(o.surveys.findings, id)
	if o.unpinned[id]++; !f.isPinned() && o.unpinned[id] < adoptAfter {
		return
	}
	o.found = Without(o.found, b)
	switch b = o.shelf.Find(id); {
	case f.isPinned():
		SetBounded(o.heldElsewhere, id, o.Now)
	case b.Version == 0 || b.Role != store.Copy || int64(b.Bytes) > o.roomFor(b):
	case o.isOwnerless(b):
		o.pin(b)
	case o.isLackedByWiped(b):
		o.shelf.noteExtra(b, true)
		o.pin(b)
	}
}

func (o *ownerless) pin(b store.Body) bool {
	s := o.shelf.Read(b)
	if s == nil || o.shelf.Install(store.Body{Index: b.Index, Since: o.Now}, life.Place, s) != nil {
		return false
	}
	o.Counters["copies_adopted"]++
	return true
}
