package custody

import (
	"time"

	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// marks is a set of versions that is kept in the notes.
type marks struct {
	store  *store.Store
	prefix string
	has    map[versionID]bool
}

func loadMarks(s *store.Store, prefix string) marks {
	m := marks{s, prefix, map[versionID]bool{}}
	for note := range s.Notes(prefix) {
		if id, ok := parseNoteName(prefix, note); ok {
			m.has[id] = true
		}
	}
	return m
}

func (m marks) set(id versionID, on bool) {
	if on {
		m.has[id] = true
		m.store.SetNote(noteName(m.prefix, id), []byte{1})
	} else if m.has[id] {
		delete(m.has, id)
		m.store.SetNote(noteName(m.prefix, id), nil)
	}
}

// setSince marks a version with a time.
func (m marks) setSince(id versionID, t time.Duration) {
	var w wire.Writer
	w.Int(int64(t))
	m.has[id] = true
	m.store.SetNote(noteName(m.prefix, id), w)
}

func (m marks) since(id versionID) time.Duration {
	r := wire.NewReader(m.store.Note(noteName(m.prefix, id)))
	return time.Duration(r.Int())
}
