package custody

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// regain acts on an item of this device's own whose highest version is not held here.
func (k *Keeper) regain(now time.Duration, i store.Index) {
	e := *k.store.Entry(i)
	if w := k.writing(e.Key); w != nil && w.sealed != nil {
		return // the news settles or supersedes that write first
	}
	// What this run has saved cannot be an ancestor of anything older, so there
	// is no need to wait for a commit that may be out of reach.
	held, _ := k.store.Held(i)
	if mine := k.head(i); mine != nil && mine.Boot == k.boot && e.SavedAt < held.SavedAt {
		k.reissue(now, i)
	} else if s := k.bodyOf(e.Key, e.Version); s != nil {
		_ = k.Admit(now, i, s) // noticeStrandedBodies tries again
	} else {
		k.host.Recover(i)
	}
}

// outranks reports whether the held body of an own item was saved later than a
// higher version. What this run saved is later than whatever an earlier run did,
// however wrong the ages are; but that argument is used only once a write, lest
// two devices with one name outbid each other for ever.
func (k *Keeper) outranks(i store.Index, higher *item.Sealed, savedAt time.Duration) bool {
	mine := k.head(i)
	if mine == nil || k.host.Twin() || mine.Version >= higher.Version || higher.Follows(&mine.Commit) {
		return false
	}
	held, _ := k.store.Held(i)
	return savedAt < held.SavedAt || mine.Boot == k.boot && k.reissued[i] != mine.Version
}

// reissue writes the held body of an own item again, above the highest version.
// The new commit does not descend from that one, which is therefore kept and reported.
func (k *Keeper) reissue(now time.Duration, i store.Index) {
	mine, key := k.head(i), k.store.Entry(i).Key
	if mine == nil || k.host.Twin() || k.writing(key) != nil || len(k.writes) >= maxWrites {
		return
	}
	k.writes = append(k.writes, &write{Request: requestFor(mine), key: key, reissue: true})
	k.counters["reissues"]++
	k.wakeBy(now)
}
