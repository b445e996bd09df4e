package custody

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

const clocksAgreeWithin = 10 * time.Second

// regain acts on an item of this device's own whose highest version is not held here.
func (k *Keeper) regain(now time.Duration, i store.Index) {
	e := *k.store.Entry(i)
	if w := k.writing(e.Key); w != nil && w.sealed != nil {
		k.recheck(i) // the news settles or supersedes that write first
		return
	}
	// What this run has saved cannot be an ancestor of anything older, so there
	// is no need to wait for a commit that may be out of reach.
	held, _ := k.store.Held(i)
	mine := k.head(i)
	ofThisRun := mine != nil && mine.Boot == k.boot
	if ofThisRun && e.SavedAt < held.SavedAt {
		k.reissue(now, mine)
	} else if s := k.bodyOf(e.Key, e.Version); s != nil {
		_ = k.Admit(now, i, s) // noticeStrandedBodies tries again
	} else if ofThisRun && k.reissued[i] != mine.Version && k.soughtInVain(now, i) {
		if w := k.reissue(now, mine); w != nil {
			w.overrules = true
		}
	} else {
		k.host.Recover(i)
	}
}

// rumour is news of a version of an own item that nobody has produced.
type rumour struct {
	version item.Version
	since   time.Duration
}

// soughtInVain reports whether an own item's highest version has been sought for so long that the
// news of it is taken to be false. Only a twin can have saved a later one than this run did, and the
// wait is for that case. A body from an earlier run is never put above it: the disk may be old.
func (k *Keeper) soughtInVain(now time.Duration, i store.Index) bool {
	if version := k.store.Entry(i).Version; k.rumours[i].version != version || k.host.Alone() || k.host.Twin() {
		k.rumours[i] = rumour{version, now}
	}
	return now-k.rumours[i].since > presumedLost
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
	if savedAt < held.SavedAt || k.witnessed[i] == (testimony{higher.Version, mine.Version}) {
		return true
	}
	return (mine.Boot == k.boot || k.aheadOfClock(higher)) && k.reissued[i] != mine.Version
}

// aheadOfClock reports whether a version, whose ancestry is complete, was numbered at a time that this device's
// clock has yet to reach. That slow clock then explains the order, and an age alone is too weak to uphold it:
// it falls short if a holder's clock was set back while it was off.
func (k *Keeper) aheadOfClock(s *item.Sealed) bool {
	return !k.wall.IsZero() && len(s.Ancestry) < item.MaxAncestors && int64(s.Version>>item.VersionRandomBits) > k.wall.Add(clocksAgreeWithin).Unix()
}

// reissue writes a body of an own item again, above the highest version.
// The new commit does not descend from that one, which is therefore kept and reported.
// It returns the write, or nil if there can be none now.
func (k *Keeper) reissue(now time.Duration, mine *item.Sealed) *write {
	if mine == nil || k.host.Twin() || k.writing(mine.Key()) != nil || len(k.writes) >= maxWrites {
		return nil
	}
	w := &write{Request: requestFor(mine), key: mine.Key(), reissues: mine}
	k.writes = append(k.writes, w)
	k.counters["reissues"]++
	k.wakeBy(now)
	return w
}
