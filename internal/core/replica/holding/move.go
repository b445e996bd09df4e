package holding

import (
	"fmt"
	"slices"

	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// states gives the state of each role.
var states = [...]life.State{store.Copy: life.Copy, store.Pinned: life.Pinned, store.Pending: life.Pending, store.Displaced: life.Displaced, store.Replaced: life.Replaced}

func (s *Shelf) StateOf(i store.Index, version item.Version) life.State {
	if b, here := s.Store.Body(i, version); here {
		return states[b.Role]
	}
	return life.Absent
}

// next asks the table where an event moves a body.
func (s *Shelf) next(b store.Body, e life.Event) (life.State, error) {
	by, from, lacking := life.Holder, s.StateOf(b.Index, b.Version), life.SyncedHere
	if s.Owns(b.Index) {
		by = life.Owner
	}
	if onDisk, synced := s.Store.OnDisk(b.Index, b.Version); synced && onDisk.Role != store.Copy {
		lacking = 0
	}
	to, allowed := life.Next(e, by, from, lacking)
	if !allowed {
		return from, fmt.Errorf("event %d cannot move version %d from state %d", e, b.Version, from)
	}
	return to, nil
}

// Move is the only way in which custody changes a body's state. The body takes b's other fields. Its bytes
// may be nil if it is here, and are written only if it is not. A removed body is gone even after an error.
func (s *Shelf) Move(b store.Body, e life.Event, sealed *item.Sealed) error {
	to, err := s.next(b, e)
	if err != nil {
		return err
	} else if to == life.Absent {
		return s.remove(b)
	}
	if b.Role = store.Role(slices.Index(states[:], to)); sealed == nil {
		return s.Update(b)
	}
	if held, _ := s.Store.Held(b.Index); b.Role != store.Copy || held.Role == store.Pinned {
		s.itemChanged(b.Index)
	}
	if b.Role != store.Copy {
		s.record(b).commit = CommitOf(sealed)
	}
	if old, ok := s.Store.Body(b.Index, b.Version); ok && old.Role != store.Copy && s.Read(old) != nil {
		return s.Update(b)
	}
	return s.counted(s.Store.Put(b, sealed))
}

// Drop is move for an event that leaves nothing.
func (s *Shelf) Drop(b store.Body, e life.Event) { _ = s.Move(b, e, nil) }

// Update records another role or partner for a body. Only another role can fail.
func (s *Shelf) Update(b store.Body) error {
	if old, here := s.Store.Body(b.Index, b.Version); here && old.Role == b.Role {
		s.setPartner(b)
		return nil
	}
	if s.itemChanged(b.Index); b.Role != store.Copy {
		s.record(b)
	}
	return s.counted(s.Store.Update(b))
}

func (s *Shelf) setPartner(b store.Body) {
	s.itemChanged(b.Index)
	s.Store.SetPartner(b.Index, b.Version, b.Partner, b.PartnerDisk, b.Since)
}

func (s *Shelf) remove(b store.Body) error {
	s.itemChanged(b.Index)
	return s.counted(s.Store.Remove(b.Index, b.Version))
}
