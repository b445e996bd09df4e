package tak

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/cairn/internal/api/schema"
)

// standsFor is how long a client is told to keep what a person has made. Its own stale time may have passed during a split.
const standsFor = 24 * time.Hour

// entry is one device's word on one subject. It does not change once it is in the picture.
type entry struct {
	event
	owner, name string // of its item; a position has no owner
	subject     string
	addressees  []string
	at          time.Time // by its writer's clock, which orders the entries of a subject
	made        time.Time // by this device's clock
	from        *session  // which has it already, or nil
	isCard      bool      // it only says who a client is, and is shown at its device's position
}

func newEntry(e event, owner string, age time.Duration) *entry {
	entry := &entry{event: e, owner: owner, subject: e.subject(), addressees: e.addressees(), at: e.moment("time"), made: time.Now().Add(-age)}
	entry.name, entry.isCard = prefix+schema.EventName(entry.subject, entry.addressees), e.FindElement("detail/"+cardTag) != nil
	return entry
}

// key keeps what is sent to some from replacing what was sent to others.
func (e *entry) key() string { return strings.Join(append([]string{e.subject}, e.addressees...), "\n") }

// compare is the one rule for which entry of a subject stands. It rests on the items alone, so all devices agree.
func compare(a, b *entry) int {
	return cmp.Or(a.at.Compare(b.at), cmp.Compare(a.owner, b.owner), cmp.Compare(a.name, b.name))
}

// served returns the entry as a client gets it, or nil for a track that has lapsed.
func (e *entry) served(now time.Time) []byte {
	out, stale := e.clone(), e.moment("stale")
	if e.isTrack() {
		if stale = e.made.Add(stale.Sub(e.at)); stale.Before(now) && !e.isContact() {
			return nil
		}
	} else if stale.Before(now.Add(standsFor)) {
		stale = now.Add(standsFor)
	}
	out.setMoment("stale", stale)
	out.markAsSent()
	return out.text()
}

// change is an entry's becoming the one that stands.
type change struct {
	number uint64
	*entry
}

// picture is all that the clients are to see. Each client reads its changes at its own pace,
// so a slow one holds up nobody, and a new one is brought up to date in the same way.
type picture struct {
	mu      sync.Mutex
	byKey   map[string][]*entry // one for each item, the one that stands last
	last    map[string]*entry   // of each subject, whoever it was for
	changes []change
	count   uint64
	changed chan struct{} // closed by the next change
}

func newPicture() *picture {
	return &picture{byKey: map[string][]*entry{}, last: map[string]*entry{}, changed: make(chan struct{})}
}

func (p *picture) top(key string) *entry {
	if entries := p.byKey[key]; len(entries) > 0 {
		return entries[len(entries)-1]
	}
	return nil
}

// standing returns the latest entry of a subject among those that e would have to pass, or nil.
func (p *picture) standing(e *entry) *entry {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.latest(e)
}

func (p *picture) lastTime(subject string) time.Time {
	return cmp.Or(p.lastOf(subject), &entry{}).at
}

// lastOf returns the latest entry that a subject has had, or nil.
func (p *picture) lastOf(subject string) *entry {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last[subject]
}

func (p *picture) latest(e *entry) *entry {
	same, forAll := p.top(e.key()), p.top(e.subject)
	if same == nil || forAll != nil && compare(forAll, same) > 0 {
		return forAll
	}
	return same
}

// put takes an entry, unless its item has had a later one.
func (p *picture) put(e *entry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := p.last[e.subject]; last == nil || e.at.After(last.at) {
		p.last[e.subject] = e
	}
	entries := p.byKey[e.key()]
	at := slices.IndexFunc(entries, func(old *entry) bool { return old.owner == e.owner && old.name == e.name })
	switch {
	case at < 0:
		p.set(e.key(), append(slices.Clone(entries), e))
	case e.at.After(entries[at].at):
		p.set(e.key(), slices.Replace(slices.Clone(entries), at, at+1, e))
	}
}

// remove forgets an item that has been deleted.
func (p *picture) remove(key, owner, name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.set(key, slices.DeleteFunc(slices.Clone(p.byKey[key]), func(e *entry) bool { return e.owner == owner && e.name == name }))
}

func (p *picture) set(key string, entries []*entry) {
	stood := p.top(key)
	slices.SortFunc(entries, compare)
	p.byKey[key] = entries
	if stands := p.top(key); stands == nil {
		delete(p.byKey, key)
	} else if stands != stood {
		p.count++
		p.changes = append(p.changes, change{p.count, stands})
		close(p.changed)
		p.changed = make(chan struct{})
	}
	if len(p.changes) > 2*len(p.byKey) {
		p.changes = slices.DeleteFunc(p.changes, func(c change) bool { return p.top(c.key()) != c.entry })
	}
}

// since returns the entries that have come to stand after a change and still do, the last change's number, and word of the next.
func (p *picture) since(number uint64) (entries []*entry, last uint64, changed <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	first, _ := slices.BinarySearchFunc(p.changes, number+1, func(c change, n uint64) int { return cmp.Compare(c.number, n) })
	for _, c := range p.changes[first:] {
		if p.latest(c.entry) == c.entry {
			entries = append(entries, c.entry)
		}
	}
	slices.SortFunc(entries, compare) // a client may be among the addressees of several, and must end on the latest
	return entries, p.count, p.changed
}
