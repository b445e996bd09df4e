package tak

import (
	"maps"
	"slices"
	"sync"

	"example.com/cairn/internal/apps/cot"
)

// maxRemembered bounds the clients whose last sessions are remembered. A forgotten one's waiting edit is only disputed.
const maxRemembered = 4 * maxSessions

// memory is what a client has been sent, or has said, of the words in the picture.
type memory struct {
	mu       sync.Mutex
	subjects map[string]map[string]lesson // by the words' keys
	lastSaid string                       // the key of a word that may not be in the picture yet
}

// lesson is all that shows that a client has had one word.
type lesson struct {
	isOwn  bool     // it has said it in this session
	sent   *receipt // first, in this session
	told   *receipt // last, in the notice of a dispute
	before reading  // when an earlier session first had it, by the client's clock of that time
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

// inherit takes over what has reached the client in its last session, and when.
func (c *session) inherit(last *session) {
	last.memory.mu.Lock()
	defer last.memory.mu.Unlock()
	c.memory.mu.Lock()
	defer c.memory.mu.Unlock()
	clock := last.fastest.get()
	isDated := !last.fastest.isCatchingUp(clock.at)
	for subject, known := range last.memory.subjects {
		for key, l := range known {
			if l.before.at.IsZero() && l.sent != nil && isDated {
				if at, _ := last.receipts.reached(l.sent); !at.IsZero() {
					l.before = reading{clock.shows(at), at}
				}
			}
			if !l.before.at.IsZero() {
				own := c.memory.of(subject)[key]
				own.before = l.before
				c.memory.subjects[subject][key] = own
			}
		}
	}
}

// lastSessions has each client's.
type lastSessions struct {
	mu    sync.Mutex
	of    map[string]*session
	order []string
}

func (all *lastSessions) resume(uid string, c *session) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if last := all.of[uid]; last != nil {
		c.inherit(last)
	}
	all.of[uid] = c
	if all.order = append(slices.DeleteFunc(all.order, func(other string) bool { return other == uid }), uid); len(all.order) > maxRemembered {
		delete(all.of, all.order[0])
		all.order = all.order[1:]
	}
}
