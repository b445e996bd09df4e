package custody

import (
	"maps"
	"slices"

	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// cargo lists what is to be handed over, copies last. It has the bodies that the disk fails to read too, since they may be sound.
func (h *handover) cargo() (cargo []store.Body) {
	h.shelf.changed() // one of those may have been read since the last review
	kept := h.shelf.bodies()
	for _, b := range slices.Concat(kept, h.shelf.replaced, h.store.Unread()) {
		if id := h.idOf(b); b.Role == store.Pinned || h.isCurrentCopy(b) || h.shelf.isUnderEdit(b) || (h.shelf.listed(b) || h.shelf.unjudged.has[id]) && h.shelf.notices.states[id] < hidden {
			cargo = append(cargo, b)
		}
	}
	for _, i := range slices.Sorted(maps.Keys(h.copies)) {
		b, holds := h.store.Held(i)
		if !holds && h.yielded {
			b = h.copies[i] // it stays left, so that a person hears of it
		}
		if h.isCurrentCopy(b) {
			cargo = append(cargo, b)
		}
	}
	return cargo
}

// lackingBeside lists what is to be placed and that no repair is about. Each gets
// this device as its partner, so that none passes for a body that has lost its own.
func (h *handover) lackingBeside(repaired func(store.Body) bool) (lacking []store.Body) {
	if !h.running() {
		return nil
	}
	for _, b := range h.cargo() {
		if _, here := h.store.Body(b.Index, b.Version); here && h.needs(b) && !repaired(b) && !h.shelf.isUnderEdit(b) {
			b.Partner = h.self
			lacking = append(lacking, b)
		}
	}
	return lacking
}

func (h *handover) isCurrentCopy(b store.Body) bool {
	return b.Version != 0 && b.Role == store.Copy && b.Version == h.store.Entry(b.Index).Version
}

func (h *handover) listCopies() {
	h.yielded, h.copies = false, map[store.Index]store.Body{}
	for b := range h.store.Bodies() {
		if b.Role == store.Copy {
			h.copies[b.Index] = b
		}
	}
}

// A copy that is handed over is pinned as an extra. It was no backup, so it needs no second holder, until one counts on it.

func (s *shelf) isExtra(b store.Body) bool { return b.Role == store.Copy || s.extra.has[s.idOf(b)] }

// noteExtra comes before a body is placed here.
func (s *shelf) noteExtra(b store.Body, wasCopy bool) {
	here, _ := s.store.Body(b.Index, b.Version)
	s.extra.set(s.idOf(b), wasCopy && !s.owns(b.Index) && (here.Role == store.Copy || s.isExtra(here)))
}

// A backup that is handed over though only news has outranked it is set aside here, unjudged. Most
// likely its owner has just edited it, so people are not told of it until something shows more.

func (h *handover) takeOutranked(i store.Index) {
	for _, b := range h.shelf.of(i) {
		if id := h.idOf(b); h.outranked[id] && h.shelf.isDisplaced(b) {
			delete(h.outranked, id)
			h.shelf.awaitJudgement(b)
		}
	}
}

func (s *shelf) awaitJudgement(b store.Body) {
	if s.unjudged.set(s.idOf(b), s.lacksJudgement(b)); s.lacksJudgement(b) {
		s.record(b).descent = descent{from: s.store.Entry(b.Index).Version, quietUntil: wire.Never, askAt: s.now}
	}
}

func (s *shelf) lacksJudgement(b store.Body) bool {
	return s.isDisplaced(b) && s.lacksHighest(s.keyOf(b.Index)) && !s.store.Entry(b.Index).Deleted && s.notices.states[s.idOf(b)] == 0
}

// A device keeps for a day what a leaving one has asked it about, even if the owner calls that surplus.
// The owner need not know of the handover, and may be counting on the device that has been switched off.

func (s *shelf) entrust(id versionID) {
	if id.version == s.highest(id.key) && (!s.entrusted.has[id] || s.now > s.entrusted.since(id)+leavesWithin) {
		s.entrusted.setSince(id, s.now)
	}
}

func (s *shelf) isEntrusted(b store.Body) bool { return s.entrusted.has[s.idOf(b)] }

func (s *shelf) loadHandedOver() {
	s.entrusted = loadMarks(s.store, "entrusted/")
	s.extra, s.unjudged = loadMarks(s.store, "extra/"), loadMarks(s.store, "unjudged/")
	for id := range s.unjudged.has {
		if b := s.find(id); s.isDisplaced(b) {
			s.awaitJudgement(b)
		}
	}
}

// reviewHandedOver takes the marks off the bodies that have gone, or have been judged.
func (s *shelf) reviewHandedOver() {
	for id := range s.extra.has {
		if s.find(id).Role != store.Pinned {
			s.extra.set(id, false)
		}
	}
	for id := range s.entrusted.has {
		// One that is not here may be on its way.
		if since := s.entrusted.since(id); s.aDayHasPassed(since) || s.find(id).Role != store.Pinned && s.now > since+2*leavesWithin {
			s.entrusted.set(id, false)
		}
	}
	for id := range s.unjudged.has {
		b := s.find(id)
		if s.isDisplaced(b) && !s.lacksJudgement(b) {
			s.record(b).descent.quietUntil = s.now
		}
		if !s.awaitsEvidence(b) {
			s.unjudged.set(id, false)
		}
	}
}
