package custody

import (
	"errors"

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
	if held, _ := k.store.Held(b.Index); b.Role != store.Copy || held.Version != 0 && held.Role != store.Copy {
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

func (k *Keeper) remove(b store.Body) {
	k.keptValid = false
	_ = k.counted(k.store.Remove(b.Index, b.Version))
}

func (k *Keeper) counted(err error) error {
	if err != nil {
		k.counters["disk_errors"]++
	}
	return err
}
