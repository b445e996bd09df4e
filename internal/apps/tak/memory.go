package tak

import (
	"maps"
	"slices"
	"sync"

	"example.com/cairn/internal/apps/cot"
)

// memory is what a client has been sent, or has said, of the words in the picture.
type memory struct {
	mu       sync.Mutex
	subjects map[string]map[string]lesson // by the words' keys
	lastSaid string                       // the key of a word that may not be in the picture yet
}

// lesson is all that shows that a client has had one word.
type lesson struct {
	isOwn bool     // it has said it in this session
	sent  *receipt // first, in this session
}

// learn also forgets the words that have left the picture.
func (m *memory) learn(subject string, all, words []cot.Word, note func(*lesson)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	known := m.of(subject)
	maps.DeleteFunc(known, func(key string, _ lesson) bool {
		return key != m.lastSaid && !slices.ContainsFunc(all, func(w cot.Word) bool { return w.Key() == key })
	})
	for _, w := range words {
		l := known[w.Key()]
		wasOwn := l.isOwn
		if note(&l); l.isOwn && !wasOwn {
			m.lastSaid = w.Key()
		}
		known[w.Key()] = l
	}
}

func (m *memory) of(subject string) map[string]lesson {
	if m.subjects[subject] == nil {
		m.subjects[subject] = map[string]lesson{}
	}
	return m.subjects[subject]
}

func (m *memory) recall(subject string, w cot.Word) lesson {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.subjects[subject][w.Key()]
}
