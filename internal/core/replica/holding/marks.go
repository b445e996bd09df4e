package holding

import (
	"time"

	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// marks is a set of versions that is kept in the notes.
type marks struct {
	store  *store.Store
	prefix string
	has    map[VersionID]bool
}

func loadMarks(s *store.Store, prefix string) marks {
	m := marks{s, prefix, map[VersionID]bool{}}
	for note := range s.Notes(prefix) {
		if id, ok := ParseNoteName(prefix, note); ok {
			m.has[id] = true
		}
	}
	return m
}

func (m marks) set(id VersionID, on bool) {
	if on {
		m.has[id] = true
		m.store.SetNote(NoteName(m.prefix, id), []byte{1})
	} else if m.has[id] {
		delete(m.has, id)
		m.store.SetNote(NoteName(m.prefix, id), nil)
	}
}

// setSince marks a version with a time.
func (m marks) setSince(id VersionID, t time.Duration) {
	var w wire.Writer
	w.Int(int64(t))
	m.has[id] = true
	m.store.SetNote(NoteName(m.prefix, id), w)
}

func (m marks) since(id VersionID) time.Duration {
	r := wire.NewReader(m.store.Note(NoteName(m.prefix, id)))
	return time.Duration(r.Int())
}
