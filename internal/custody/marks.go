package custody

import "example.com/cairn/internal/store"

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
