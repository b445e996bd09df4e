package holding

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Package bases has two bases take over versions. A base's pin of such a version, and its owner's, are at rest: no review
// looks at them while they are current. Once one is outranked, it gets its fate like any other.

// OpBases is the op of that package's messages.
const OpBases Op = 60

// PresumedLost is how long a mate, like any partner, may go unheard.
const PresumedLost = presumedLost

// theBases is the partner of a body that is at rest.
const theBases item.DeviceID = math.MaxUint32

func (h *Holder) hearOfBases(m *Heard) {
	if h.OnBases != nil {
		h.OnBases(m, m.via == m.From, m.reply)
	}
}

// OnRestLost has a function told of each pin at rest that is damaged, since no partner will bring that again unasked.
func (h *Holder) OnRestLost(tell func(store.Index)) { h.mending.onRestLost = tell }

// AtBases reports whether a body is at rest.
func (s *Shelf) AtBases(b store.Body) bool { return b.Partner == theBases && s.current(b) }

// resting returns the pin of an item that is at rest, or was until it was outranked. A base has millions, and so keeps no records of them.
func (s *Shelf) resting(i store.Index) (pin store.Body, rests bool) {
	pin, _ = s.Store.Held(i)
	return pin, pin.Role == store.Pinned && pin.Partner == theBases
}

// Rest pins an item's current version for the bases. That ends its repair, so another base must have said that it has it.
// It reports false if the version is not here whole, or the disk is busy.
func (h *Holder) Rest(i store.Index) bool {
	s := h.Shelf
	b := s.Find(VersionID{h.KeyOf(i), h.Store.Entry(i).Version})
	sealed := h.Store.Tombstone(i)
	if sealed == nil || b.Role == store.Pinned {
		sealed = s.ReadWhole(b)
	}
	switch rested := (store.Body{Index: i, Version: b.Version, Role: store.Pinned, Partner: theBases, Since: h.Now}); {
	case sealed == nil, b.Role != store.Copy && b.Role != store.Pinned:
		return false
	case b.Role == store.Copy:
		if s.Install(rested, life.Place, sealed) != nil {
			return false
		}
	case b.Partner != theBases:
		h.spread.endAll(h.KeyOf(i))
		s.markThird(s.idOf(b), false)
		s.fellows.set(b, nil)
		s.setPartner(rested)
	}
	if len(s.Records[i]) == 1 && s.Records[i][0].version == sealed.Version && !h.Owns(i) {
		delete(s.Records, i)
	}
	return true
}

// Wake has a pin that is at rest looked after again, as one that has lost its partner. It reports whether there was one.
func (h *Holder) Wake(i store.Index) bool {
	pin, _ := h.Store.Held(i)
	if !h.Shelf.AtBases(pin) {
		return false
	}
	h.Shelf.record(pin)
	h.Partners.Orphan(pin)
	return true
}

// IsSound reports whether all of an item's held body has been written or read since a time.
func (h *Holder) IsSound(i store.Index, since time.Duration) bool {
	held, _ := h.Store.Held(i)
	return h.Store.SoundSince(i, since) && h.Chunks.State(held, since) == chunks.Verified
}

// ReadBack is IsSound, and has the disk read what is not known to be.
func (h *Holder) ReadBack(i store.Index, since time.Duration) bool {
	if !h.Store.SoundSince(i, since) {
		h.Store.ReadBack(i, store.AtLeisure)
	}
	held, _ := h.Store.Held(i)
	return h.Chunks.Verify(held, since, store.AtLeisure) == chunks.Verified && h.Store.SoundSince(i, since)
}

// Plus adds two amounts.
func (a Amount) Plus(b Amount) Amount { return Amount{a.Items + b.Items, a.Bytes + b.Bytes} }

// Lasts reports whether there is no word that a device is low, leaving or lost.
func (h *Holder) Lasts(id item.DeviceID) bool { return h.Shelf.lasts(h.Shelf.fellowNow(id)) }

// Replaces reports whether a commit, or a witness here, proves that an earlier version of its item is spent.
func (h *Holder) Replaces(head *item.Commit, version item.Version, line uint32) bool {
	old := &item.Commit{Line: line, Version: version}
	return head.Follows(old) && !h.Host.Flags(head) || h.Shelf.Witness(head.Key(), old) != nil
}

// IsBusy reports whether an item is being written or placed, or has a body that is pending or set aside.
func (h *Holder) IsBusy(i store.Index) bool {
	held, _ := h.Store.Held(i)
	if written, _ := h.owner.UnderWay(h.KeyOf(i)); written || h.Store.Writing(i) {
		return true
	}
	return slices.ContainsFunc(h.Shelf.Records[i], func(r *record) bool {
		b, _ := h.Store.Body(i, r.version)
		return b.Role != store.Copy && b.Version != held.Version
	})
}

// LeaveToBases unpins another owner's version that two bases have confirmed.
func (h *Holder) LeaveToBases(b store.Body) {
	h.spread.endAll(h.KeyOf(b.Index))
	h.Shelf.release(b)
}

// DropRetired removes an item's held body, which two bases have confirmed or have a successor of.
func (h *Holder) DropRetired(i store.Index) {
	h.spread.endAll(h.KeyOf(i))
	if held, holds := h.Store.Held(i); holds && held.Role == store.Copy {
		h.Shelf.Drop(held, life.Evict)
	} else if holds {
		h.Shelf.Drop(held, life.Retire)
	}
	h.Shelf.Of(i) // which forgets its records
}

// IsShortOfRoom reports whether backups and thirds take a quarter of the budget. A small crew refuses writes from about half, and asking takes time.
// An owner may keep no backups at all, so it also goes by the room of its partners.
func (h *Holder) IsShortOfRoom() bool {
	backups, thirds := h.Shelf.pinnedBytes()
	return backups+thirds > h.budget/4 || h.Now < h.Placer.heldBackUntil || slices.ContainsFunc(h.Host.Peers(), func(p Peer) bool {
		return h.Shelf.neighbours.told[p.ID].keeps && 3*h.Shelf.sums().partnered[p.ID] > h.Shelf.neighbours.free(p.ID)
	})
}
