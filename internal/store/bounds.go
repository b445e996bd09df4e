package store

import (
	"slices"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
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
	if _, held := s.Body(i, e.Version); !held || e.SavedAt <= s.timeNote(unsureNote) {
		return
	}
	ids := slices.DeleteFunc(s.bounds(), func(id versionID) bool {
		other, known := s.Find(id.key)
		_, held := s.Body(other, id.version)
		return !known || !held
	})
	var w wire.Writer
	for _, id := range append(ids, versionID{e.Key, e.Version}) {
		w.Fixed(uint64(id.key), 8)
		w.Fixed(uint64(id.version), 8)
	}
	if len(ids) >= maxBounds || s.SetNote(boundsNote, w) != nil {
		s.unsureUntil(e.SavedAt)
	}
}
