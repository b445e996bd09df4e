package custody

import (
	"fmt"
	"maps"
	"slices"

	"example.com/cairn/internal/store"
)

// Status describes what is in this device's custody.
func (k *Keeper) Status() Status {
	status := Status{Counters: maps.Clone(k.counters)}
	var pending, single, missing, displaced int
	for _, b := range slices.Concat(k.shelf.bodies(), k.shelf.replaced) {
		if k.shelf.listed(b) && k.shelf.commit(b) != nil {
			status.Displaced = append(status.Displaced, Displaced{b.Index, k.shelf.commit(b), k.shelf.timing(b).At})
		}
		if k.shelf.isDisplaced(b) && k.shelf.listed(b) {
			displaced++
		}
		switch own := k.owns(b.Index); {
		case b.Role == store.Pending && own:
			pending++
		case b.Role == store.Pinned && !own:
			status.Backups++
		}
		if k.repairs.needsTwo(b) && b.Partner == 0 {
			single++
		}
	}
	for i := range store.Index(k.store.Len()) {
		if k.owns(i) && k.lacksHighest(k.keyOf(i)) {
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
	if !k.shelf.canKeepOwn() {
		status.Risks = append(status.Risks, "What writes with undated keys have replaced fills its room here, so this device refuses further ones.")
	}
	if k.now < k.writer.keptOutUntil {
		status.Risks = append(status.Risks, "Writes with undated keys have lately been refused, since no device in reach has room for what they replace.")
	}
	if k.now < k.intake.fullUntil || k.shelf.backupBytes() > k.shelf.backupAllowance() {
		status.Risks = append(status.Risks, "Backups have filled their share of the copy budget, so this device turns others away.")
	}
	return status
}
