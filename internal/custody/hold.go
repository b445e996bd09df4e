package custody

import (
	"errors"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// recheckEvery is how often an owner tries again to get level with its own items.
const recheckEvery = 10 * time.Second

var errNotSetAside = errors.New("the disk failed to set a displaced body aside")

// Learned takes the news that an item has a higher version, or was deleted.
// News is unsigned, so by itself it never releases a pinned body.
func (k *Keeper) Learned(now time.Duration, i store.Index) {
	held, _ := k.store.Held(i)
	if e := k.store.Entry(i); e.Deleted || e.OwnerID == k.self || held.Role == store.Pinned {
		k.learned = append(k.learned, i)
		k.wakeBy(now)
	}
}

// Arrived takes note of a verified body of the catalog's version, whether or not there
// is room for it. It frees an older backup from its duty, or replaces a damaged one.
func (k *Keeper) Arrived(i store.Index, s *item.Sealed) {
	k.keepForMending(i, s)
	if held, _ := k.store.Held(i); held.Role == store.Pinned && held.Version < s.Version && !k.owns(i) && !k.displace(i, s) {
		k.demote(held)
	}
}

func (k *Keeper) demote(b store.Body) {
	k.update(store.Body{Index: b.Index, Version: b.Version, Role: store.Copy})
	k.counters["backups_released"]++
}

// Admit stores a verified body of the catalog's version in the role that it
// deserves. The caller has called Arrived and made room. If this device owns
// the item and saved its lower version later, that one stays held until it has
// been reissued.
func (k *Keeper) Admit(now time.Duration, i store.Index, s *item.Sealed) error {
	e := *k.store.Entry(i)
	if v := k.collecting(e.Key); v != nil && v.version == s.Version {
		k.host.Abandon(e.Key)
		k.Collected(now, s)
	}
	held, _ := k.store.Held(i)
	if held.Version >= s.Version {
		return nil
	}
	b := store.Body{Index: i, Version: s.Version, Role: store.Copy, Since: now}
	switch {
	case e.OwnerID != k.self:
	case k.outranks(i, s, e.SavedAt):
		b.Role = store.Displaced
		k.noteUnseen(now, e.Key, &s.Commit)
		k.reissue(now, k.head(i))
		return k.put(b, s)
	default:
		b.Role = store.Pinned
		k.yield(i, s)
		k.counters["items_recovered"]++
	}
	err := k.install(b, s)
	if err != nil && e.OwnerID == k.self {
		k.recheck(i)
	}
	return err
}

// recheck has an own item looked at again, though it may have no body here.
func (k *Keeper) recheck(i store.Index) {
	if !slices.Contains(k.postponed, i) {
		k.postponed = append(k.postponed, i)
	}
}

// reconcile acts on an item whose catalog entry may be ahead of its body.
func (k *Keeper) reconcile(now time.Duration, i store.Index) {
	e := *k.store.Entry(i)
	held, _ := k.store.Held(i)
	if held.Version >= e.Version {
		return
	}
	switch {
	case e.OwnerID == k.self:
		k.regain(now, i)
	case e.Deleted:
		tombstone := k.store.Tombstone(i)
		if held.Version != 0 && !k.displace(i, tombstone) {
			k.remove(held)
		}
		k.dropFollowed(i, tombstone)
	case held.Role == store.Pinned:
		k.auditSoon(now, e.OwnerID)
		k.partner(now, e.OwnerID).restUntil = now // the owner may lack this version's keys, and take a repeat for a new write
	}
}

// install makes s the held body of its item.
func (k *Keeper) install(b store.Body, s *item.Sealed) error {
	b.Version = s.Version
	if k.displace(b.Index, s) {
		if held, _ := k.store.Held(b.Index); held.Role == store.Pinned {
			return errNotSetAside
		}
	}
	if err := k.put(b, s); err != nil {
		return err
	}
	k.dropFollowed(b.Index, s)
	return nil
}

// displace sets the item's pinned body aside if s was signed without knowledge
// of it, and reports whether it had to. After a disk error the body is still pinned.
func (k *Keeper) displace(i store.Index, s *item.Sealed) bool {
	held, _ := k.store.Held(i)
	if held.Role != store.Pinned || held.Version >= s.Version {
		return false
	}
	old := k.head(i) // one that cannot be read just now is kept too
	if _, intact := k.store.Held(i); !intact || old != nil && s.Follows(&old.Commit) {
		return false
	}
	held.Role = store.Displaced
	k.update(held)
	if old != nil && !k.owns(i) && repeatedIn(&s.Commit, marksOf(&old.Commit)) {
		k.repeaters = append(k.repeaters, k.store.Entry(i).OwnerID)
	}
	return true
}

// dropFollowed removes the displaced bodies that the owner had seen when it signed s.
func (k *Keeper) dropFollowed(i store.Index, s *item.Sealed) {
	for _, b := range k.bodies() {
		if b.Index != i || b.Role != store.Displaced {
			continue
		}
		if old := k.read(b); old != nil && s.Follows(&old.Commit) {
			k.remove(b)
		}
	}
}

// noticeStrandedBodies finishes the steps that a crash or a disk error cut short.
func (k *Keeper) noticeStrandedBodies(now time.Duration) {
	if now < k.recheckAt {
		return
	}
	k.recheckAt = now + recheckEvery
	k.learned, k.postponed = append(k.learned, k.postponed...), nil
	for _, b := range k.bodies() {
		e := *k.store.Entry(b.Index)
		held, _ := k.store.Held(b.Index)
		switch {
		case b.Role == store.Displaced && b.Version == e.Version && held.Version == 0:
			b.Role = store.Pinned
			k.update(b)
		case b.Role == store.Pending && b.Version < e.Version && k.writing(e.Key) == nil:
			k.remove(b)
		case e.OwnerID == k.self || e.Deleted:
			k.reconcile(now, b.Index)
		}
	}
}

// announce makes a saved version known, unless it already is.
func (k *Keeper) announce(s *item.Sealed, savedAt time.Duration) {
	if i, ok := k.store.Find(s.Key()); ok {
		if e := k.store.Entry(i); e.Version > s.Version || e.Version == s.Version && e.Deleted == s.Deleted {
			return
		}
	}
	k.host.Announce(store.ListingOf(s, savedAt))
}

// Discard removes a displaced body at a person's word, and reports whether there was one. It
// spares the item's highest version, which is set aside only until its owner has written above it.
func (k *Keeper) Discard(i store.Index, version item.Version) (found bool, err error) {
	b, _ := k.store.Body(i, version)
	if b.Role != store.Displaced || version >= k.store.Entry(i).Version {
		return false, nil
	}
	return true, k.remove(b)
}
