package custody

import (
	"time"

	"example.com/cairn/internal/custody/life"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// Learned takes the news that an item has a higher version, or was deleted.
// News is unsigned, so by itself it never releases a pinned body.
func (k *Keeper) Learned(now time.Duration, i store.Index) {
	if e := k.store.Entry(i); e.OwnerID == k.self || k.shelf.keepsAny(i) || e.Deleted {
		k.learned = append(k.learned, i)
		k.wakeBy(now)
	}
}

// Arrived takes note of a verified body of the catalog's version, whether or not there
// is room for it. It frees the backups that it descends from, and displaces the others.
func (k *Keeper) Arrived(i store.Index, s *item.Sealed) {
	if !k.owns(i) && k.shelf.keepsAny(i) {
		k.shelf.supersede(i, &s.Commit)
	}
}

// Admit stores a verified body of the catalog's version in the role that it deserves.
// The caller has called Arrived and made room.
func (k *Keeper) Admit(now time.Duration, i store.Index, s *item.Sealed) error {
	k.now = now
	if v := k.intake.collecting(s.Key()); v != nil && v.version == s.Version {
		k.host.Abandon(s.Key())
		k.Collected(now, s)
	}
	if held, _ := k.store.Held(i); held.Version >= s.Version {
		return nil
	}
	b := store.Body{Index: i, Since: now}
	if k.owns(i) {
		k.counters["items_recovered"]++
		k.Learned(now, i)
		return k.shelf.install(b, life.Regain, s)
	}
	switch here, _ := k.store.Body(i, s.Version); {
	case here.Role == store.Pending: // the owner may count on it
		k.intake.resume(here)
		return nil
	case here.Role.SetAside():
		return k.shelf.install(here, life.Reinstate, s)
	case k.mending.seeks(i, s.Version):
		return k.mending.pin(i, s)
	}
	return k.shelf.install(b, life.Fetch, s)
}

// kept follows up a version that another device has placed here.
func (k *Keeper) kept(i store.Index) {
	if k.repairs.endNeedless(i); k.owns(i) {
		k.Learned(k.now, i)
	} else {
		k.repairs.handover.takeOutranked(i)
	}
}

func (k *Keeper) followNews() {
	for len(k.learned) > 0 {
		i := k.learned[0]
		k.learned = k.learned[1:]
		k.reconcile(i)
	}
}

// reconcile acts on an item whose catalog entry may be ahead of its bodies.
func (k *Keeper) reconcile(i store.Index) {
	e := *k.store.Entry(i)
	held, _ := k.store.Held(i)
	k.shelf.dateOutranked(i)
	switch {
	case e.OwnerID == k.self:
		if held.Version < e.Version {
			k.regain(i)
		}
		k.arbiter.reconsider(i)
	case e.Deleted:
		k.shelf.supersede(i, &k.store.Tombstone(i).Commit)
	case held.Role == store.Pinned && held.Version < e.Version:
		k.partners.compareSoon(e.OwnerID).restUntil = k.now // the owner may have forgotten this body
	case k.shelf.hasDisplaced(i):
		_ = k.shelf.sortOut(i, nil) // if it fails, the owner's word does the same
	}
}

// regain gets the highest version of an own item back.
func (k *Keeper) regain(i store.Index) {
	e := *k.store.Entry(i)
	if w := k.writer.writing(e.Key); w != nil && w.sealed != nil {
		return // the news settles or overtakes that write first
	}
	if s := k.shelf.bodyOf(versionID{e.Key, e.Version}); s == nil {
		k.writer.foundLoss = true
		k.host.Recover(i)
	} else if k.shelf.install(store.Body{Index: i, Since: k.now}, life.Regain, s) == nil {
		k.counters["items_recovered"]++
	}
}

// noticeDamage has the pinned bodies brought again that the store has found missing or damaged, and takes up those that it has regained.
func (k *Keeper) noticeDamage() {
	for _, b := range k.store.Lost() {
		k.shelf.changed()
		k.counters["bodies_lost"]++
		for _, other := range []item.DeviceID{b.Partner, k.store.Entry(b.Index).OwnerID} { // an owner may count on a backup that does not know it
			if other != 0 && other != k.self {
				k.partners.askToCompare(other)
			}
		}
		if _, back := k.store.Body(b.Index, b.Version); k.owns(b.Index) {
			k.Learned(k.now, b.Index)
		} else if !back {
			k.store.Dismiss(b.Index, b.Version) // or every start would find it lost again
		}
		k.mending.seek(b)
	}
	for _, was := range k.store.Regained() {
		k.shelf.changed()
		k.shelf.record(was)
		if b, _ := k.store.Body(was.Index, was.Version); k.shelf.bound(b) {
			k.partners.orphan(b) // nobody has watched its partner meanwhile; a survey finds it again
		}
		if b := k.shelf.find(k.idOf(was)); k.shelf.isDisplaced(b) && !k.owns(b.Index) && k.notices.states[k.idOf(b)] == 0 {
			k.shelf.seekEvidence(b, k.store.Entry(b.Index).Version, nil) // it was outranked while it could not be read
			k.partners.askToCompare(k.store.Entry(b.Index).OwnerID)
		}
		k.reconcile(was.Index)
	}
}

// recheck finishes the steps that a crash or a disk error has cut short.
func (k *Keeper) recheck() {
	k.shelf.changed()
	for _, b := range k.shelf.bodies() {
		e := *k.store.Entry(b.Index)
		switch {
		case b.Role == store.Pending && e.OwnerID != k.self:
			k.intake.resume(b)
		case b.Role == store.Pending && b.Version < e.Version && k.writer.writing(e.Key) == nil:
			k.shelf.drop(b, life.Withdraw)
		case b.Role == store.Pinned && b.Version < e.Version && e.Deleted:
			k.Learned(k.now, b.Index)
		}
	}
	k.shelf.restore()
	k.shelf.scrub()
	for i := range store.Index(k.store.Len()) {
		if k.owns(i) && k.lacksHighest(k.keyOf(i)) {
			k.Learned(k.now, i)
		}
	}
}
