package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Learned takes the news that an item has a higher version, or was deleted.
// News is unsigned, so by itself it never releases a pinned body.
func (h *Holder) Learned(now time.Duration, i store.Index) {
	h.Notices.learned(now, h.KeyOf(i))
	if e := h.Store.Entry(i); e.OwnerID == h.Self || h.Shelf.keepsAny(i) || e.Deleted || h.holdsDeleted(i) {
		h.learned = append(h.learned, i)
		h.WakeBy(now)
	}
}

// Arrived takes note of a verified body of the catalog's version, whether or not there
// is room for it. It frees the backups that it descends from, and displaces the others.
func (h *Holder) Arrived(i store.Index, s *item.Sealed) {
	if !h.Owns(i) && h.Shelf.keepsAny(i) && !h.Shelf.followAbroad(i, s) {
		h.Shelf.supersede(i, &s.Commit)
	}
}

// MakeWayForRead lets go of a pin abroad that Arrived has kept until a large successor is whole, since a part of that is to be read now.
func (h *Holder) MakeWayForRead(i store.Index, s *item.Sealed) {
	if held, _ := h.Store.Held(i); s.IsLarge() && !h.Owns(i) && held.Role == store.Pinned && held.Version < s.Version {
		h.Shelf.supersede(i, &s.Commit)
	}
}

// Admit stores a verified body of the catalog's version in the role that it deserves.
// The caller has called Arrived and made room.
func (h *Holder) Admit(now time.Duration, i store.Index, s *item.Sealed) error {
	h.Now = now
	if v := h.Intake.collecting(s.Key()); v != nil && v.version == s.Version {
		h.Emit(Abandon{s.Key()})
		h.Collected(now, s)
	}
	if held, _ := h.Store.Held(i); held.Version >= s.Version {
		return nil
	}
	b := store.Body{Index: i, Since: now}
	if h.Owns(i) {
		h.Counters["items_recovered"]++
		h.Learned(now, i)
		return h.Shelf.Install(b, life.Regain, s)
	}
	switch here, _ := h.Store.Body(i, s.Version); {
	case here.Role == store.Pending: // the owner may count on it
		h.Intake.resume(here)
		return nil
	case here.Role.SetAside():
		return h.Shelf.Install(here, life.Reinstate, s)
	case h.mending.seeks(i, s.Version):
		return h.mending.pin(i, s)
	case outlasts(h.HeldOf(s.Key()), &s.Commit):
		return h.Shelf.pinInPlace(h.HeldOf(s.Key()), s)
	}
	return h.Shelf.Install(b, life.Fetch, s)
}

// kept follows up a version that another device has placed here.
func (h *Holder) kept(i store.Index) {
	if h.spread.endNeedless(i); h.Owns(i) {
		h.Learned(h.Now, i)
	}
}

func (h *Holder) followNews() {
	for len(h.learned) > 0 {
		i := h.learned[0]
		h.learned = h.learned[1:]
		h.reconcile(i)
	}
}

// reconcile acts on an item whose catalog entry may be ahead of its bodies.
func (h *Holder) reconcile(i store.Index) {
	e := *h.Store.Entry(i)
	held, _ := h.Store.Held(i)
	h.Shelf.dateOutranked(i)
	switch {
	case h.Store.IsChunk(i): // it goes with its list
	case e.OwnerID == h.Self:
		if held.Version < e.Version {
			h.regain(i)
		}
		h.owner.Reconsider(i)
	case e.Deleted:
		h.Shelf.supersede(i, &h.Store.Tombstone(i).Commit)
	case held.Role == store.Copy && h.holdsDeleted(i): // its name is in use again
		h.Shelf.letGo(held)
	case held.Role == store.Pinned && held.Version < e.Version:
		h.Partners.compareSoon(e.OwnerID).restUntil = h.Now // the owner may have forgotten this body
	case h.Shelf.HasDisplaced(i):
		_ = h.Shelf.sortOut(i, nil) // if it fails, the owner's word does the same
	}
}

// regain gets the highest version of an own item back.
func (h *Holder) regain(i store.Index) {
	e := *h.Store.Entry(i)
	if _, signed := h.owner.UnderWay(e.Key); signed {
		return // the news settles or overtakes that write first
	}
	if s := h.Shelf.BodyOf(VersionID{e.Key, e.Version}); s == nil {
		h.Emit(Recover{i})
	} else if h.Shelf.Install(store.Body{Index: i, Since: h.Now}, life.Regain, s) == nil {
		h.Counters["items_recovered"]++
	}
}

// NoticeDamage has the pinned and displaced bodies brought again that the store has found missing or damaged, and takes up those that it has regained.
func (h *Holder) NoticeDamage() {
	for _, b := range h.Store.Lost() {
		h.Shelf.Changed()
		if h.Counters["bodies_lost"]++; h.Store.IsChunk(b.Index) {
			h.loseChunk(b)
			continue
		}
		if h.tellOfLoss(b); h.Shelf.isDisplaced(b) { // only its partner can bring it again
			continue
		}
		if _, back := h.Store.Body(b.Index, b.Version); h.Owns(b.Index) {
			h.Learned(h.Now, b.Index)
		} else if !back {
			h.Store.Dismiss(b.Index, b.Version) // or every start would find it lost again
		}
		h.mending.seek(b)
	}
	for _, was := range h.Store.Regained() {
		if h.Store.IsChunk(was.Index) {
			continue
		}
		h.Shelf.Changed()
		h.Shelf.record(was)
		if b, _ := h.Store.Body(was.Index, was.Version); h.Shelf.Bound(b) {
			h.Partners.Orphan(b) // nobody has watched its partner meanwhile; a survey finds it again
		}
		if b := h.Shelf.Find(h.idOf(was)); h.Shelf.isDisplaced(b) && !h.Owns(b.Index) && h.Notices.States[h.idOf(b)] == 0 {
			h.Shelf.seekEvidence(b) // it was outranked while it could not be read
			h.Partners.AskToCompare(h.Store.Entry(b.Index).OwnerID)
		}
		h.reconcile(was.Index)
	}
}

func (h *Holder) tellOfLoss(b store.Body) {
	for _, other := range []item.DeviceID{b.Partner, h.Store.Entry(b.Index).OwnerID} { // an owner may count on a backup that does not know it
		if other != 0 && other != h.Self {
			h.Partners.AskToCompare(other)
		}
	}
}

// recheck finishes the steps that a crash or a disk error has cut short.
func (h *Holder) recheck() {
	h.Shelf.Changed()
	for _, b := range h.Shelf.Bodies() {
		e := *h.Store.Entry(b.Index)
		switch written, _ := h.owner.UnderWay(e.Key); {
		case b.Role == store.Pending && e.OwnerID != h.Self:
			h.Intake.resume(b)
		case b.Role == store.Pending && b.Version < e.Version && !written:
			h.Shelf.Drop(b, life.Withdraw)
		}
	}
	h.Shelf.restore()
	h.Shelf.scrub()
	h.Shelf.trimThirds()
	for _, i := range h.unfinished() {
		h.Learned(h.Now, i)
	}
}

// unfinished returns the own items whose highest version is not here, and those that are held though deleted, in the catalog's order.
func (h *Holder) unfinished() (items []store.Index) {
	for ; int(h.ownAmong) < h.Store.Len(); h.ownAmong++ {
		if h.Owns(h.ownAmong) {
			h.own = append(h.own, h.ownAmong)
		}
	}
	for _, i := range h.own {
		if h.LacksHighest(h.KeyOf(i)) {
			items = append(items, i)
		}
	}
	for b := range h.Store.BodiesAndChunks() {
		if h.holdsDeleted(b.Index) {
			items = append(items, b.Index)
		}
	}
	slices.Sort(items)
	return slices.Compact(items)
}

// holdsDeleted reports whether a body lies under a deletion. A disk that refuses a body brings back the one before, even a copy.
func (h *Holder) holdsDeleted(i store.Index) bool {
	held, holds := h.Store.Held(i)
	return holds && h.Store.WasDeleted(i, held.Version)
}

// PinPending is for a start. It pins the other owners' writes that a crash has left pending, since those may have been confirmed.
func (h *Holder) PinPending(now time.Duration) {
	h.Now = now
	for _, b := range h.Shelf.Bodies() {
		if b.Role == store.Pending && !h.Owns(b.Index) {
			h.Intake.resume(b)
		}
	}
}
