package holding

import (
	"maps"
	"slices"

	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// cargo lists what is to be handed over, copies last. It has the bodies that the disk fails to read too, since they may be sound.
func (h *handover) cargo() (cargo []store.Body) {
	h.shelf.Changed() // one of those may have been read since the last review
	kept := h.shelf.Bodies()
	for _, b := range slices.Concat(kept, h.Store.Unread()) {
		if h.Store.IsChunk(b.Index) {
			continue // its list stands for it
		}
		if id := h.idOf(b); b.Role == store.Pinned || h.isCurrentCopy(b) || (h.shelf.listed(b) || h.shelf.unjudged.has[id]) && h.shelf.Notices.States[id] < hidden {
			cargo = append(cargo, b)
		}
	}
	for _, i := range slices.Sorted(maps.Keys(h.copies)) {
		b, holds := h.Store.Held(i)
		if !holds && h.yielded {
			b = h.copies[i] // it stays left, so that a person hears of it
		}
		if h.isCurrentCopy(b) && !h.isEditByOneThatStays(b) {
			cargo = append(cargo, h.weighed(b))
		}
	}
	return cargo
}

// isEditByOneThatStays reports whether a copy was saved since the latest stocktake of all began, by an owner who has said that it stays.
// That owner has synced it more lately than the rest was read, and the next such stocktake asks for it. Beside a crew at work, to wait for each would never end.
func (h *handover) isEditByOneThatStays(b store.Body) bool {
	e := h.Store.Entry(b.Index)
	return b.Version > h.copies[b.Index].Version && e.SavedAt > h.countedAt && h.answers[e.OwnerID].stays &&
		h.shelf.relianceOn(fellow{id: e.OwnerID, at: h.began}, h.Now-confirmedFor) == stays
}

// lackingBeside lists what is to be placed and that no repair is about. Each gets
// this device as its partner, so that none passes for a body that has lost its own.
func (h *handover) lackingBeside(repaired func(store.Body) bool) (lacking []store.Body) {
	if !h.running() {
		return nil
	}
	for _, b := range h.cargo() {
		if _, here := h.Store.Body(b.Index, b.Version); here && h.needs(b) && !repaired(b) {
			b.Partner = h.Self
			lacking = append(lacking, b)
		}
	}
	return lacking
}

func (h *handover) isCurrentCopy(b store.Body) bool {
	return b.Version != 0 && b.Role == store.Copy && b.Version == h.Store.Entry(b.Index).Version
}

// listCopies includes thirds, since one that gives way becomes a copy.
func (h *handover) listCopies() {
	h.yielded, h.copies = false, map[store.Index]store.Body{}
	for b := range h.Store.Bodies() {
		if (b.Role == store.Copy && !h.Store.IsRetired(b.Index) || h.shelf.isThird(b)) && !h.Chunks.Lacks(b) {
			b.Role = store.Copy
			h.copies[b.Index] = b
		}
	}
}

// A copy that is handed over is pinned as an extra. It was no backup, so it needs no second holder, until one counts on it.

func (s *Shelf) isExtra(b store.Body) bool { return b.Role == store.Copy || s.extra.has[s.idOf(b)] }

// noteExtra comes before a body is placed here.
func (s *Shelf) noteExtra(b store.Body, wasCopy bool) {
	here, _ := s.Store.Body(b.Index, b.Version)
	s.extra.set(s.idOf(b), wasCopy && !s.Owns(b.Index) && (here.Role == store.Copy || s.isExtra(here)))
}

// A backup that is handed over though only news has outranked it is set aside here, unjudged. Most
// likely its owner has just edited it, so people are not told of it until something shows more.

func (s *Shelf) awaitJudgement(b store.Body) {
	if !s.isDisplaced(b) {
		return
	}
	if s.unjudged.set(s.idOf(b), s.lacksJudgement(b)); s.lacksJudgement(b) {
		s.record(b).descent = descent{sought: true, quietUntil: wire.Never, askAt: s.Now}
	}
}

// takeJudgement ends that wait on the owner's word.
func (s *Shelf) takeJudgement(b store.Body, fate history.Fate) {
	if fate == history.Displaced && s.unjudged.has[s.idOf(b)] {
		s.record(b).descent.quietUntil = s.Now
	}
}

func (s *Shelf) lacksJudgement(b store.Body) bool {
	key := s.KeyOf(b.Index)
	lacksCommit := s.HeldOf(key).Version < s.Highest(key)
	return s.isDisplaced(b) && lacksCommit && !s.Store.Entry(b.Index).Deleted && s.Notices.States[s.idOf(b)] == 0
}

// A device keeps for a day what a leaving one has asked it about, even if the owner calls that surplus.
// The owner need not know of the handover, and may be counting on the device that has been switched off.

func (s *Shelf) entrust(id VersionID) {
	s.markThird(id, false)
	if id.Version == s.Highest(id.Key) && (!s.entrusted.has[id] || s.Now > s.entrusted.since(id)+leavesWithin) {
		s.entrusted.setSince(id, s.Now)
	}
}

func (s *Shelf) isEntrusted(b store.Body) bool { return s.entrusted.has[s.idOf(b)] }

func (s *Shelf) loadHandedOver() {
	s.entrusted, s.third, s.mates = loadMarks(s.Store, "entrusted/"), loadMarks(s.Store, "third/"), loadMarks(s.Store, "mate/")
	s.extra, s.unjudged, s.fast = loadMarks(s.Store, "extra/"), loadMarks(s.Store, "unjudged/"), loadMarks(s.Store, "fast/")
	for id := range s.unjudged.has {
		s.awaitJudgement(s.Find(id))
	}
}

// reviewHandedOver takes the marks off the bodies that have gone, or have been judged.
func (s *Shelf) reviewHandedOver() {
	for _, m := range []marks{s.extra, s.third, s.fast} {
		for id := range m.has {
			if b := s.Find(id); b.Role != store.Pinned && (b.Version == 0 || !s.Store.Writing(b.Index)) { // or a full disk may yet bring the pin back
				m.set(id, false)
			}
		}
	}
	for id := range s.entrusted.has {
		// One that is not here may be on its way.
		if since := s.entrusted.since(id); s.aDayHasPassed(since) || s.Find(id).Role != store.Pinned && s.Now > since+2*leavesWithin {
			s.entrusted.set(id, false)
		}
	}
	for id := range s.unjudged.has {
		b := s.Find(id)
		if s.isDisplaced(b) && !s.lacksJudgement(b) {
			s.record(b).descent.quietUntil = s.Now
		}
		if !s.awaitsEvidence(b) {
			s.unjudged.set(id, false)
		}
	}
}
