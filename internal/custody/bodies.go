package custody

import (
	"cmp"
	"errors"
	"slices"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// index returns an item's place in the catalog, and enters its name if that is new.
func (k *Keeper) index(c *item.Commit) (store.Index, error) {
	if i, ok := k.store.Find(c.Key()); ok {
		return i, nil
	}
	return k.store.Learn(store.Listing{Owner: c.Owner, Name: c.Name, Type: c.Type, Place: c.Place})
}

// head returns the held body of an item, or nil.
func (k *Keeper) head(i store.Index) *item.Sealed {
	held, ok := k.store.Held(i)
	if !ok {
		return nil
	}
	return k.read(held)
}

// read returns a body, or nil if it is gone or damaged.
func (k *Keeper) read(b store.Body) *item.Sealed {
	s, err := k.store.Get(b.Index, b.Version)
	if errors.Is(err, store.ErrDamaged) {
		k.keptValid = false
	}
	return s
}

func (k *Keeper) headOf(key item.Key) *item.Sealed {
	if i, ok := k.store.Find(key); ok {
		return k.head(i)
	}
	return nil
}

// bodyOf returns a version if this device has it in any role, or nil.
func (k *Keeper) bodyOf(key item.Key, version item.Version) *item.Sealed {
	i, ok := k.store.Find(key)
	if !ok {
		return nil
	}
	if s := k.store.Tombstone(i); s != nil && s.Version == version {
		return s
	}
	return k.read(store.Body{Index: i, Version: version})
}

// put stores s as b, writing its bytes only if they are not here already.
func (k *Keeper) put(b store.Body, s *item.Sealed) error {
	if held, _ := k.store.Held(b.Index); b.Role != store.Copy || held.Role == store.Pinned {
		k.keptValid = false
	}
	if old, ok := k.store.Body(b.Index, b.Version); ok && old.Role != store.Copy && k.read(old) != nil {
		return k.counted(k.store.Update(b))
	}
	return k.counted(k.store.Put(b, s))
}

// update and remove leave a disk error to the next audit or review, which finds the same work again.
func (k *Keeper) update(b store.Body) (done bool) {
	k.keptValid = false
	return k.counted(k.store.Update(b)) == nil
}

func (k *Keeper) remove(b store.Body) error {
	k.keptValid = false
	return k.counted(k.store.Remove(b.Index, b.Version))
}

func (k *Keeper) counted(err error) error {
	if err != nil {
		k.counters["disk_errors"]++
	}
	return err
}

// bodies lists every body that is not a mere copy, smallest first, which is the
// order that makes most of them safe soonest. The slice is never changed, so a
// caller may alter the store while it ranges over it.
func (k *Keeper) bodies() []store.Body {
	if !k.keptValid {
		k.kept, k.shared, k.keptValid = nil, map[item.DeviceID]int{}, true
		for b := range k.store.Bodies() {
			if b.Role != store.Copy {
				k.kept = append(k.kept, b)
				k.shared[b.Partner] += b.Bytes
			}
		}
		slices.SortStableFunc(k.kept, func(a, b store.Body) int { return cmp.Compare(a.Bytes, b.Bytes) })
	}
	return k.kept
}

func (k *Keeper) sharedBytes() map[item.DeviceID]int {
	k.bodies()
	return k.shared
}

func (k *Keeper) owns(i store.Index) bool { return k.store.Entry(i).OwnerID == k.self }

// current reports whether b is pinned and the highest version known.
func (k *Keeper) current(b store.Body) bool {
	return b.Role == store.Pinned && b.Version == k.store.Entry(b.Index).Version
}

// highest returns the highest version known of an item, or 0.
func (k *Keeper) highest(key item.Key) item.Version {
	if i, ok := k.store.Find(key); ok {
		return k.store.Entry(i).Version
	}
	return 0
}

func (k *Keeper) lacksHighest(key item.Key) bool { return k.heldOf(key).Version < k.highest(key) }

// heldOf returns an item's Copy or Pinned body, or the zero Body.
func (k *Keeper) heldOf(key item.Key) (held store.Body) {
	if i, ok := k.store.Find(key); ok {
		held, _ = k.store.Held(i)
	}
	return held
}
