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
	shelf    *Shelf
	partners *Partners
	surveys  *surveys
	absences *absences
	lookAt   time.Duration
	holdAt   time.Duration
	found    []store.Body
	unpinned map[VersionID]int // how many surveys have found no pin
}

func newOwnerless(s *Shelf, partners *Partners, surveys *surveys) *ownerless {
	// Devices look at different times, so that the first to adopt a version spares the others.
	phase := time.Duration(s.Self) * time.Millisecond % auditEvery
	return &ownerless{Device: s.Device, shelf: s, partners: partners, surveys: surveys, absences: loadAbsences(s), lookAt: s.Now + phase, holdAt: s.Now}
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

// adoptExtras makes backups of them, within the room that copies get. The neighbours take an extra for a backup, and so
// would never adopt its version. It need not wait for its turn, since its repair finds any other pin before it sends a body.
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
func (o *ownerless) holdForWiped() {
	var lacked []store.Body
	for b := range o.Store.Bodies() {
		e := o.Store.Entry(b.Index)
		if b.Role == store.Copy && b.Version == e.Version && !e.Deleted && !o.shelf.isAbroad(e.OwnerID) && o.ownerLacks(b.Index, RepairWithin) && !o.Chunks.Lacks(b) {
			lacked = append(lacked, b)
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
	if b = o.shelf.Find(id); f.isPinned() || b.Role != store.Copy || !o.isOwnerless(b) || int64(b.Bytes) > o.roomFor(b) {
		return
	}
	o.pin(b)
}

func (o *ownerless) pin(b store.Body) bool {
	s := o.shelf.Read(b)
	if s == nil || o.shelf.Install(store.Body{Index: b.Index, Since: o.Now}, life.Place, s) != nil {
		return false
	}
	o.Counters["copies_adopted"]++
	return true
}
