package custody

import (
	"maps"
	"slices"

	"example.com/cairn/internal/store"
)

// cargo lists what is to be handed over, copies last. It has the bodies that the disk fails to read too, since they may be sound.
func (h *handover) cargo() (cargo []store.Body) {
	h.shelf.changed() // one of those may have been read since the last review
	kept := h.shelf.bodies()
	for _, b := range slices.Concat(kept, h.shelf.replaced, h.store.Unread()) {
		if b.Role == store.Pinned || h.isCurrentCopy(b) || h.shelf.listed(b) && h.shelf.notices.states[h.idOf(b)] < hidden {
			cargo = append(cargo, b)
		}
	}
	for _, i := range slices.Sorted(maps.Keys(h.copies)) {
		if b, _ := h.store.Held(i); h.isCurrentCopy(b) {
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
		if _, here := h.store.Body(b.Index, b.Version); here && h.needs(b) && !repaired(b) {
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
	h.copies = map[store.Index]bool{}
	for b := range h.store.Bodies() {
		if b.Role == store.Copy {
			h.copies[b.Index] = true
		}
	}
}

// takeOutranked follows up a backup that was handed over though only news had outranked it. It is set
// aside here, but most likely its owner has just edited it, so readers are not told until something shows more.
func (h *handover) takeOutranked(i store.Index) {
	e := h.store.Entry(i)
	held, _ := h.store.Held(i)
	for _, b := range h.shelf.of(i) {
		if id := h.idOf(b); h.outranked[id] && h.shelf.isDisplaced(b) {
			if delete(h.outranked, id); held.Version < e.Version && !e.Deleted && h.shelf.notices.states[id] == 0 {
				h.shelf.record(b).descent = descent{from: e.Version, quietUntil: h.now + presumedLost, askAt: h.now}
			}
		}
	}
}
