package holding

import (
	"fmt"
	"maps"
	"slices"

	"example.com/cairn/internal/storage/store"
)

// Status describes what is in this device's custody.
func (h *Holder) Status() Status {
	status := Status{Counters: maps.Clone(h.Counters), OnlyHere: h.spread.onlyHere(), OnlyInGroup: h.spread.onlyInGroup()}
	var pending, single, missing, displaced int
	for _, b := range slices.Concat(h.Shelf.Bodies(), h.Shelf.replaced) {
		if h.Shelf.listed(b) && h.Shelf.Commit(b) != nil {
			status.Displaced = append(status.Displaced, h.describeDisplaced(b))
		}
		if h.Shelf.isDisplaced(b) && h.Shelf.listed(b) {
			displaced++
		}
		switch own := h.Owns(b.Index); {
		case b.Role == store.Pending && own:
			pending++
		case b.Role == store.Pinned && !own:
			status.Backups++
		}
		if h.spread.needsTwo(b) && b.Partner == 0 {
			single++
		}
	}
	for i := range store.Index(h.Store.Len()) {
		if h.Owns(i) && !h.Store.IsChunk(i) && h.LacksHighest(h.KeyOf(i)) {
			missing++
		}
	}
	risk := func(count int, what string) {
		if count > 0 {
			status.Risks = append(status.Risks, fmt.Sprintf("%s: %d.", what, count))
		}
	}
	risk(pending, "Writes that no other device has confirmed yet")
	risk(single, "Saved versions with no second holder known")
	risk(missing, "Items of this device's own whose latest version it has yet to get back")
	risk(displaced, "Saved versions that their owner wrote over without having seen them, and that are kept here")
	if h.Now < h.Intake.fullUntil || h.Shelf.backupBytes() > h.Shelf.backupAllowance() {
		status.Risks = append(status.Risks, "Backups have filled their share of the copy budget, so this device turns others away.")
	}
	if h.Now < h.Placer.heldBackUntil {
		status.Risks = append(status.Risks, "A write was lately refused to leave the room for repairing a lost device. Delete items, or give the crew larger copy budgets.")
	}
	return status
}

// ToldDisplaced returns the displaced bodies here of which readers are told, and so none for which a proof of descent is still awaited.
func (h *Holder) ToldDisplaced() (told []Displaced) {
	for _, key := range slices.Sorted(maps.Keys(h.Notices.KeptOf)) {
		for _, version := range h.Notices.KeptOf[key] {
			if b := h.Shelf.Find(VersionID{key, version}); h.Shelf.isDisplaced(b) && h.Shelf.listed(b) && h.Shelf.Commit(b) != nil {
				told = append(told, h.describeDisplaced(b))
			}
		}
	}
	return told
}

func (h *Holder) describeDisplaced(b store.Body) Displaced {
	return Displaced{b.Index, h.Shelf.Commit(b), h.Shelf.Timing(b).At, h.Shelf.isDisplaced(b) && h.Notices.States[h.idOf(b)] <= Kept}
}
