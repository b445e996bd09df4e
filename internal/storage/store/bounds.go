package store

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// boundsNote lists the outdated bodies whose ages were lower bounds when the catalog left them. Beyond maxBounds, all that are as old count as such.
const boundsNote, maxBounds = "bounded-ages", 256

func (s *Store) bounds() (ids []versionID) {
	for r := wire.NewReader(s.Note(boundsNote)); r.More(); {
		ids = append(ids, versionID{item.Key(r.Fixed(8)), item.Version(r.Fixed(8))})
	}
	return ids
}

func (s *Store) noteBound(i Index) {
	e := s.Entry(i)
	if _, held := s.Body(i, e.Version); held && e.SavedAt > s.timeNote(unsureNote) {
		s.markBound(versionID{e.Key, e.Version}, e.SavedAt)
	}
}

// outdatedBounds returns the bodies below their item's version whose ages are lower bounds.
func (s *Store) outdatedBounds() (bodies []*slot) {
	for n := range s.slots {
		if b := &s.slots[n]; b.file != "" && b.Version < s.Entry(b.Index).Version && s.AgeAtLeast(b.Index, b.Version, b.SavedAt) {
			bodies = append(bodies, b)
		}
	}
	return bodies
}

// keepBound marks a body again after its time was moved. A lower bound may have left out the very time that has now been taken off.
func (s *Store) keepBound(b *slot) {
	if b.SavedAt > s.clock.now {
		s.retime(b, s.clock.now)
	}
	if !s.AgeAtLeast(b.Index, b.Version, b.SavedAt) {
		s.markBound(versionID{s.Entry(b.Index).Key, b.Version}, b.SavedAt)
	}
}

func (s *Store) markBound(bound versionID, savedAt time.Duration) {
	ids := slices.DeleteFunc(s.bounds(), func(id versionID) bool {
		other, known := s.Find(id.key)
		_, held := s.Body(other, id.version)
		return !known || !held
	})
	var w wire.Writer
	for _, id := range append(ids, bound) {
		w.Fixed(uint64(id.key), 8)
		w.Fixed(uint64(id.version), 8)
	}
	if len(ids) >= maxBounds || s.SetNote(boundsNote, w) != nil {
		s.unsureUntil(savedAt)
	}
}
