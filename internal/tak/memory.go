package tak

import (
	"io"
	"slices"
	"sync"
	"time"

	"example.com/cairn/internal/cot"
)

const (
	// firstWord is how long a new client is sent nothing, at the least, so that what it has kept waiting is not taken for an answer.
	firstWord = 250 * time.Millisecond
	// maxRemembered bounds the clients whose last sessions are remembered. A forgotten one's waiting edit is only disputed.
	maxRemembered = 4 * maxSessions
)

// memory is what a client has been shown, or has said, of the words that still count.
type memory struct {
	mu       sync.Mutex
	subjects map[string]map[string]lesson // by the words' content
	heard    time.Time                    // when the connection last proved to be alive
	broken   bool
}

// lesson is when a client first had a word, and its clock then. The zero value is for one that it had before it last spoke.
type lesson struct {
	at    time.Time
	clock clock
}

// learn also forgets what has been settled, since the same may be said anew.
func (m *memory) learn(subject string, l lesson, all []cot.Word, words ...cot.Word) {
	m.mu.Lock()
	defer m.mu.Unlock()
	known := map[string]lesson{}
	for _, w := range words {
		known[w.Content()] = l
	}
	for _, w := range all {
		if first, has := m.subjects[subject][w.Content()]; has && !cot.IsSettled(w, all) {
			known[w.Content()] = first
		}
	}
	m.subjects[subject] = known
}

func (m *memory) recall(subject string, w cot.Word) (l lesson, has bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l, has = m.subjects[subject][w.Content()]
	return l, has
}

// inherit leaves out what was sent after the last sign of life, as to a phone that had walked out of range.
func (m *memory) inherit(last *memory) {
	last.mu.Lock()
	defer last.mu.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	for subject, known := range last.subjects {
		for content, l := range known {
			if l.at.After(last.heard) {
				continue
			}
			if m.subjects[subject] == nil {
				m.subjects[subject] = map[string]lesson{}
			}
			m.subjects[subject][content] = lesson{}
		}
	}
}

// noteLife is told false once this side has ended the connection, after which its end proves nothing.
func (m *memory) noteLife(alive bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.broken = m.broken || !alive; !m.broken {
		m.heard = time.Now()
	}
}

// Read takes bytes, and the client's hanging up, for signs of life.
func (c *session) Read(p []byte) (int, error) {
	n, err := c.conn.Read(p)
	c.memory.noteLife(err == nil || err == io.EOF)
	return n, err
}

// memories has that of each client's last session.
type memories struct {
	mu    sync.Mutex
	of    map[string]*memory
	order []string
}

func (all *memories) resume(uid string, m *memory) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if last := all.of[uid]; last != nil {
		m.inherit(last)
	}
	all.of[uid] = m
	if all.order = append(slices.DeleteFunc(all.order, func(other string) bool { return other == uid }), uid); len(all.order) > maxRemembered {
		delete(all.of, all.order[0])
		all.order = all.order[1:]
	}
}

// had reports whether the client knew of a record when it made a word. The view is that client's.
func (c *session) had(r record, v view, word cot.Word) bool {
	if c == nil {
		return false
	}
	l, wasShown := c.memory.recall(v.subject, r.word)
	isSameClient := r.word.SharesClientWith(word)
	made := word.At.Add(time.Millisecond) // at the latest
	if word.At.Nanosecond() == 0 {
		made = word.At.Add(time.Second)
	}
	if c.writer() != "" {
		// Its clock counts as it was then, since a report that was held up with the word would make that look new.
		since := c.reported
		if l.clock.known {
			since = l.at.Add(l.clock.ahead)
		}
		return isSameClient || wasShown && (l.at.IsZero() || !made.Before(since))
	}
	// One that has not reported itself has no clock to go by, and may be a program that connects for each event and reads nothing.
	if wasShown || !r.isHere() {
		return wasShown
	}
	mayBeItsOwn := isSameClient && r.word.Owner == word.Owner && word.At.After(r.word.At)
	if len(v.standing) == 0 || idOf(v.standing[0].word) != idOf(r.word) {
		return mayBeItsOwn && word.Kind == cot.Ending && !r.entry.isFor(c.knownAs())
	}
	hasWaited := made.Before(later(c.began.Add(-clockSlack), r.entry.made.Add(-ageError)).Add(c.itsClock().ahead))
	return mayBeItsOwn || !hasWaited || r.entry.came.After(later(c.began, c.server.loadedAt))
}
