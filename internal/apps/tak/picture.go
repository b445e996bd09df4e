package tak

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/api/schema"
)

type event = cot.Event

// entry is one version of one device's word on a subject. It does not change once it is in the picture.
type entry struct {
	event
	word       cot.Word // a position has no owner
	subject    string
	addressees []string
	made       time.Time // by this device's clock
	ageUnknown bool      // it may have been made at any time before
	isCard     bool      // it only says who a client is, and is shown at its device's position
	isDevices  bool      // it has its times from this device's clock, and not from a client's
}

func newEntry(e event, owner string, age time.Duration) *entry {
	return entryOf(e, cot.WordOf(e, owner, ""), age)
}

func entryOf(e event, word cot.Word, age time.Duration) *entry {
	return &entry{event: e, word: word, subject: e.Subject(), addressees: e.Addressees(), made: time.Now().Add(-age - word.Waited), isCard: e.FindElement("detail/"+cardTag) != nil}
}

// devicesEntry is for an event that this device has made.
func devicesEntry(e event, age time.Duration) *entry {
	entry := newEntry(e, "", age)
	entry.isDevices = true
	return entry
}

func (e *entry) hasLapsed() bool {
	return e.word.HasLapsed(time.Since(e.made)-e.word.Waited, e.ageUnknown)
}

// anybody stands in for the names of one who sees what is sent to any client.
var anybody = []string{""}

func (e *entry) isFor(names []string) bool {
	return len(e.addressees) == 0 || slices.Equal(names, anybody) || slices.ContainsFunc(e.addressees, func(name string) bool { return slices.Contains(names, name) })
}

type itemID struct{ owner, name string }

func idOf(w cot.Word) itemID { return itemID{w.Owner, w.Name} }

// record is all that is known of one item.
type record struct {
	word      cot.Word // of its latest version
	entry     *entry   // the latest that is here, or nil
	displaced uint64   // the version that its owner has written over unseen, or 0
	isRevoked bool     // the key that has signed it
	isBroken  bool     // its latest version is no event, so there is nothing to wait for
}

func recordOf(e *entry) record { return record{word: e.word, entry: e} }

// keyOf names a subject as its items for all are named, since no more is known of one that is out of reach.
func keyOf(subject string) string { return cot.Prefix + schema.EventName(subject, nil) }

func (r record) key() string {
	if r.entry != nil { // another program may have chosen its name
		return keyOf(r.entry.subject)
	}
	return schema.EventForAll(r.word.Name)
}

func (r record) isHere() bool { return r.entry != nil && r.entry.word.Is(r.word) }

// isAwaited reports whether it says something that no client can be shown yet.
func (r record) isAwaited() bool { return !r.isHere() && !r.isBroken }

type records []record

func (all records) words() (words []cot.Word) {
	for _, r := range all {
		words = append(words, r.word)
	}
	return words
}

// standing returns the record that stands, and then those that disagree with it.
func (all records) standing() (standing records) {
	for _, w := range cot.Standing(all.words()) {
		standing = append(standing, all[slices.IndexFunc(all, func(r record) bool { return idOf(r.word) == idOf(w) })])
	}
	return standing
}

// view is what one client is to be told of a subject.
type view struct {
	subject  string
	names    []string // the client's
	all      records  // also those for others
	standing records
	shown    *entry    // that of the record that stands, or else the best that is here, or nil
	last     time.Time // the latest time of any word, which the client may have
	changed  time.Time
}

func (v view) isOutdated() bool { return len(v.standing) > 0 && !v.standing[0].isHere() }

// change is the last to a subject.
type change struct {
	number  uint64
	subject string
	at      time.Time
}

// trait is what few subjects have, and is looked for again and again.
type trait int

const (
	restOnAges trait = iota // ages may decide what stands
	await                   // a word's body has not come
	haveCards
	traits
)

// picture is all that the clients are to see. Each client reads its changes at its own pace,
// so a slow one holds up nobody, and a new one is brought up to date in the same way.
type picture struct {
	mu        sync.Mutex
	subjects  map[string]map[itemID]record
	subjectOf map[itemID]string
	that      [traits]map[string]bool // the subjects with each trait
	latest    map[string]change
	changes   []change
	count     uint64
	changed   chan struct{} // closed by the next change
}

func newPicture() *picture {
	p := &picture{subjects: map[string]map[itemID]record{}, subjectOf: map[itemID]string{}, latest: map[string]change{}, changed: make(chan struct{})}
	for t := range p.that {
		p.that[t] = map[string]bool{}
	}
	return p
}

// put replaces all that is known of an item.
func (p *picture) put(r record) {
	p.mu.Lock()
	defer p.mu.Unlock()
	id, subject := idOf(r.word), r.key()
	if p.subjectOf[id] != subject {
		p.drop(id)
	}
	if p.subjects[subject] == nil {
		p.subjects[subject] = map[itemID]record{}
	}
	p.subjects[subject][id], p.subjectOf[id] = r, subject
	p.note(subject)
}

func (p *picture) remove(id itemID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.drop(id)
}

func (p *picture) drop(id itemID) {
	if subject, known := p.subjectOf[id]; known {
		delete(p.subjects[subject], id)
		delete(p.subjectOf, id)
		p.note(subject)
	}
}

func (p *picture) note(subject string) {
	for _, subjects := range p.that {
		delete(subjects, subject)
	}
	if restsOnAges(p.subjects[subject]) {
		p.that[restOnAges][subject] = true
	}
	for _, r := range p.subjects[subject] {
		if r.isAwaited() {
			p.that[await][subject] = true
		}
		if r.entry != nil && r.entry.isCard {
			p.that[haveCards][subject] = true
		}
	}
	p.count++
	p.latest[subject] = change{p.count, subject, time.Now()}
	if p.changes = append(p.changes, p.latest[subject]); len(p.changes) > 2*len(p.latest) {
		p.changes = slices.DeleteFunc(p.changes, func(c change) bool { return p.latest[c.subject].number != c.number })
	}
	close(p.changed)
	p.changed = make(chan struct{})
}

// item returns the zero record for one that is not known.
func (p *picture) item(id itemID) record {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.subjects[p.subjectOf[id]][id]
}

func (p *picture) records(subject string) records {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Values(p.subjects[subject]))
}

// view takes a word that is out of reach for one to all.
func (p *picture) view(subject string, names []string) view {
	p.mu.Lock()
	all := records(slices.Collect(maps.Values(p.subjects[subject])))
	v := view{subject: subject, names: names, all: slices.Clone(all), changed: p.latest[subject].at}
	p.mu.Unlock()
	all = slices.DeleteFunc(all, func(r record) bool { return r.entry != nil && !r.entry.isFor(names) })
	v.standing, v.last = all.standing(), all.lastTime()
	best := v.standing
	if v.isOutdated() {
		var here records
		for _, r := range all {
			if r.entry != nil {
				here = append(here, recordOf(r.entry))
			}
		}
		best = here.standing()
	}
	if len(best) > 0 {
		v.shown = best[0].entry
	}
	return v
}

func (all records) lastTime() (last time.Time) {
	for _, r := range all {
		last = later(last, r.word.At)
	}
	return last
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// stands returns the entry that a uid has, whoever it was for, or nil.
func (p *picture) stands(uid string) *entry { return p.view(keyOf(uid), anybody).shown }

// all returns that entry of each subject.
func (p *picture) all() []*entry {
	subjects, _, _ := p.since(0)
	return p.standsOn(subjects)
}

func (p *picture) standsOn(subjects []string) (entries []*entry) {
	for _, subject := range subjects {
		if e := p.view(subject, anybody).shown; e != nil {
			entries = append(entries, e)
		}
	}
	return entries
}

func (p *picture) subjectsThat(t trait) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Keys(p.that[t]))
}

// since returns the subjects that have changed after a change, the last change's number, and word of the next.
func (p *picture) since(number uint64) (subjects []string, last uint64, changed <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	first, _ := slices.BinarySearchFunc(p.changes, number+1, func(c change, n uint64) int { return cmp.Compare(c.number, n) })
	for _, c := range p.changes[first:] {
		if p.latest[c.subject].number == c.number {
			subjects = append(subjects, c.subject)
		}
	}
	return subjects, p.count, p.changed
}
