package holding

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// absences knows which owners of the bodies here have gone unheard. That is in the notes, or each start would pass for word of them all.
type absences struct {
	*Device
	shelf    *Shelf
	unheard  marks // each with the last word of it
	dropped  marks // of those, the members. Nothing here can tell whether they have died or work on, however many went together
	reviewAt time.Duration
}

func loadAbsences(s *Shelf) *absences {
	return &absences{Device: s.Device, shelf: s, unheard: loadMarks(s.Store, "unheard/"), dropped: loadMarks(s.Store, "dropped/"), reviewAt: s.Now}
}

// lastWord counts the start as word only of an owner that was not absent before.
func (a *absences) lastWord(id item.DeviceID) (last time.Duration, noted bool) {
	last, _, _, heard := a.Host.Word(id)
	if !heard {
		last = a.StartedAt
	}
	if !a.unheard.has[mateOf(id)] {
		return last, false
	}
	since := a.unheard.since(mateOf(id))
	if heard && last > since+toldFor || since > a.Now { // word that is passed on is dated roughly, and device time may have started again
		return last, false
	}
	return since, true
}

func (a *absences) review() {
	if a.Now < a.reviewAt {
		return
	}
	a.reviewAt = a.Now + recheckEvery
	absent := map[VersionID]bool{}
	for b := range a.Store.Bodies() {
		id := a.Store.Entry(b.Index).OwnerID
		if _, judged := absent[mateOf(id)]; !judged {
			absent[mateOf(id)] = id != a.Self && a.note(id)
		}
	}
	for owner := range a.unheard.has {
		if !absent[owner] {
			a.unheard.set(owner, false)
			a.dropped.set(owner, false)
		}
	}
}

// note records an owner's absence as it begins, and reports whether there is one.
func (a *absences) note(id item.DeviceID) bool {
	last, noted := a.lastWord(id)
	if noted || a.Now < last+hushedFor {
		return noted
	}
	mate := a.shelf.mates.has[mateOf(id)]
	if !(mate && a.shelf.neighbours.hasDropped(id)) && a.Now < last+nearlyInReach {
		return false
	}
	a.unheard.setSince(mateOf(id), last)
	a.dropped.set(mateOf(id), mate)
	return true
}

// judge reports whether an owner has dropped out of this device's crew, and whether it has been unheard for so long that its disk counts as lost.
func (a *absences) judge(id item.DeviceID) (dropped, long bool) {
	last, _ := a.lastWord(id)
	return a.isDropped(id), a.ranSince(last) > presumedLost
}

// isDropped is the first half of judge, and quick for all other owners.
func (a *absences) isDropped(id item.DeviceID) bool {
	if !a.dropped.has[mateOf(id)] {
		return false
	}
	_, noted := a.lastWord(id)
	return noted
}

// Gone reports whether an owner has been revoked, has dropped out, or has long gone unheard.
func (h *Holder) Gone(now time.Duration, id item.DeviceID) bool {
	h.Now = now
	_, long := h.spread.ownerless.absences.judge(id)
	return id != h.Self && long || h.MayBeDead(id)
}

// MayBeDead is Gone without the owners of other crews that are merely unheard, as most of a district's are.
func (h *Holder) MayBeDead(id item.DeviceID) bool {
	last, _, _, heard := h.Host.Word(id)
	revokedAt := h.Host.RevokedAt(id)
	return id != h.Self && (h.spread.ownerless.absences.isDropped(id) || revokedAt > wire.LongAgo && (!heard || last <= revokedAt))
}

// OwnerMayLack reports whether an item's owner has lately lost its disk, and has not listed the item since. Repairs get the air before its own fetching does.
func (h *Holder) OwnerMayLack(now time.Duration, i store.Index) bool {
	h.Now = now
	return h.ownerLacks(i, 0)
}

// ownerLacks reports whether that has been so for a time.
func (d *Device) ownerLacks(i store.Index, atLeast time.Duration) bool {
	owner := d.Store.Entry(i).OwnerID
	_, lostAt := d.Host.Starts(owner)
	return owner != d.Self && d.Now < lostAt+latelyFor && d.Now >= lostAt+atLeast && !d.Host.Lists(owner, i)
}
