package custody

import (
	"fmt"
	"maps"

	"example.com/cairn/internal/store"
)

// Status describes what is in this device's custody.
func (k *Keeper) Status() Status {
	status := Status{Counters: maps.Clone(k.counters)}
	var pending, single, missing int
	for _, b := range k.bodies() {
		switch {
		case b.Role == store.Displaced:
			status.Displaced = append(status.Displaced, b)
		case b.Role == store.Pending:
			pending++
		case k.current(b) && b.Partner == 0:
			single++
		}
		if b.Role == store.Pinned && !k.owns(b.Index) {
			status.Backups++
		}
	}
	for i := range store.Index(k.store.Len()) {
		if e := k.store.Entry(i); e.OwnerID == k.self && k.lacksHighest(e.Key) {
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
	risk(len(status.Displaced), "Saved versions that their owner wrote over without having seen them, and that are kept here")
	risk(len(k.damaged), "Backups that were damaged here, and that this device has yet to get again")
	if k.fullUntil != 0 || k.backupBytes() > k.backupAllowance() {
		status.Risks = append(status.Risks, "Backups have filled their share of the copy budget, so this device turns others away.")
	}
	return status
}
