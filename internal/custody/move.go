package custody

import (
	"fmt"
	"slices"

	"example.com/cairn/internal/custody/life"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// states gives the state of each role.
var states = [...]life.State{store.Copy: life.Copy, store.Pinned: life.Pinned, store.Pending: life.Pending, store.Displaced: life.Displaced, store.Replaced: life.Replaced}

func (s *shelf) stateOf(i store.Index, version item.Version) life.State {
	if b, here := s.store.Body(i, version); here {
		return states[b.Role]
	}
	return life.Absent
}

// next asks the table where an event moves a body.
func (s *shelf) next(b store.Body, e life.Event) (life.State, error) {
	by, from, lacking := life.Holder, s.stateOf(b.Index, b.Version), life.SyncedHere
	if s.owns(b.Index) {
		by = life.Owner
	}
	if onDisk, synced := s.store.OnDisk(b.Index, b.Version); synced && onDisk.Role != store.Copy {
		lacking = 0
	}
	to, allowed := life.Next(e, by, from, lacking)
	if !allowed {
		return from, fmt.Errorf("event %d cannot move version %d from state %d", e, b.Version, from)
	}
	return to, nil
}

// move is the only way in which custody changes a body's state. The body takes b's other fields. Its bytes
// may be nil if it is here, and are written only if it is not. A removed body is gone even after an error.
func (s *shelf) move(b store.Body, e life.Event, sealed *item.Sealed) error {
	to, err := s.next(b, e)
	if err != nil {
		return err
	} else if to == life.Absent {
		return s.remove(b)
	}
	if b.Role = store.Role(slices.Index(states[:], to)); sealed == nil {
		return s.update(b)
	}
	if held, _ := s.store.Held(b.Index); b.Role != store.Copy || held.Role == store.Pinned {
		s.changed()
	}
	if b.Role != store.Copy {
		s.record(b).commit = commitOf(sealed)
	}
	if old, ok := s.store.Body(b.Index, b.Version); ok && old.Role != store.Copy && s.read(old) != nil {
		return s.update(b)
	}
	return s.counted(s.store.Put(b, sealed))
}

// drop is move for an event that leaves nothing.
func (s *shelf) drop(b store.Body, e life.Event) { _ = s.move(b, e, nil) }

// update records another role or partner for a body. Only another role can fail.
func (s *shelf) update(b store.Body) error {
	if old, here := s.store.Body(b.Index, b.Version); here && old.Role == b.Role {
		s.setPartner(b)
		return nil
	}
	s.changed()
	return s.counted(s.store.Update(b))
}

func (s *shelf) setPartner(b store.Body) {
	s.changed()
	s.store.SetPartner(b.Index, b.Version, b.Partner, b.PartnerDisk, b.Since)
}

func (s *shelf) remove(b store.Body) error {
	s.changed()
	s.noteSetBack(b, false)
	return s.counted(s.store.Remove(b.Index, b.Version))
}
