package newsmodel

import (
	"maps"
	"slices"
)

const (
	// listenFor is how long after a start a device gathers its neighbours' states, and serves nothing.
	listenFor seconds = 3
	// A version that is passed on within passOnWithin of its coming keeps its clock. After a longer wait there is a claim.
	passOnWithin = claimEvery + tellAfter + 3
	// remembers is how long a device knows that it includes a sum.
	remembers seconds = 90
)

// source is one run of a device. It is drawn at each start, so an old disk or a twin has another.
type source struct{ name, run int }

// message is what a device says in a second, to whoever hears it, by radio or by link.
// Its report always crosses. Each of the other parts may be lost, or wait for ever.
type message struct {
	// The report.
	from           source
	state          uint64
	claims         []claim
	words          []word
	wanted, unsure keySet // the pages that it asks for, and its copies that it wants checked

	heads *[owners]head
	// For the keys of pages and checked, entries has all that the sender has. Notices are the flood.
	pages, checked, notices keySet
	entries                 catalog
}

// device is the news of one device, or of one of a base's books.
type device struct {
	source
	mistake   mistake
	catalog   catalog // all that a restart keeps
	startedAt seconds
	included  map[uint64]seconds // sums of catalogs and of pages, and when that was last found
	claims    claims
	words     []word
	answers   map[question]version

	wanted, asked, toCheck, fresh keySet // for the next message
}

func start(now seconds, s source, disk catalog, m mistake) *device {
	d := &device{source: s, mistake: m, startedAt: now, included: map[uint64]seconds{}, answers: map[question]version{}}
	for k, e := range disk {
		d.catalog[k] = entry{e.version, now - remembers, now - remembers}
	}
	d.rememberOwn(now)
	return d
}

func (d *device) includes(sum uint64) bool {
	_, known := d.included[sum]
	return known || sum == 0
}

func (d *device) rememberOwn(now seconds) {
	for owner := range owners {
		d.included[d.catalog.head(owner).sum] = now
	}
	d.included[d.catalog.state()] = now
}

// save takes a version that is new to the island, or that has come with its bytes.
func (d *device) save(now seconds, k key, v version) { d.learn(now, k, entry{v, now, now}) }

// learn merges another catalog's entry. News that creeps from hop to hop leaves no gap open for long, so it makes a claim
// itself wherever it has become later by a step.
func (d *device) learn(now seconds, k key, theirs entry) {
	if theirs.version <= d.catalog[k].version {
		return
	}
	e := entry{theirs.version, now, now}
	if now <= theirs.learned+passOnWithin && d.mistake != resetsClockAtEachHop {
		e.entered = theirs.entered
	}
	d.catalog[k], d.fresh = e, d.fresh|k.set()
	if d.rememberOwn(now); e.lateness() > theirs.lateness() {
		d.claims.merge(claim{id: claimID{state: d.catalog.state()}, first: e.entered, last: now, told: true})
	}
}

// hear takes what has crossed of a neighbour's or far end's message.
func (d *device) hear(now seconds, m *message) {
	for k := range key(keys) {
		if (m.pages | m.checked | m.notices).has(k) {
			d.learn(now, k, m.entries[k])
		}
	}
	beyond := d.beyond(now, m)
	d.wanted, d.asked, d.toCheck = d.wanted|beyond.wholeOwners(), d.asked|m.wanted, d.toCheck|m.unsure
	// A later state of one run includes its earlier ones.
	for _, c := range d.claims {
		if c.seenAt == m.from || d.mistake == takesNameForRun && c.seenAt.name == m.from.name {
			c.lacking &= beyond
		}
	}
	if greeting := now <= d.startedAt+listenFor; beyond != 0 && (greeting || !d.claims.isPaced(now, m.from)) {
		c := d.claims.merge(claim{id: claimID{state: m.state}, first: now, last: now, lacking: beyond})
		c.seenAt, c.greeting = m.from, c.greeting || greeting && d.mistake != trustsDiskAtStart
	}
	// What is lacking here is at most what the teller lacks, and what the teller has beyond this catalog.
	for _, c := range m.claims {
		if d.mistake != takesTellersNewsForOwn {
			c.lacking |= beyond
		}
		d.claims.merge(c)
	}
	for _, w := range m.words {
		d.hearWord(w)
	}
}

// beyond returns the keys in which a message's sender may have more than this catalog. Only an equal sum, or the entries themselves, rule that out.
func (d *device) beyond(now seconds, m *message) keySet {
	if d.includes(m.state) || m.heads == nil && d.mistake == takesNoHeadsForLevel {
		return 0
	}
	beyond := allKeys &^ m.checked
	if d.mistake == takesCheckForPage {
		beyond &^= m.checked.wholeOwners()
	}
	for owner := range owners {
		page := keysOf(owner)
		if m.pages&page != 0 && d.mistake != ignoresPoorerPages {
			d.included[m.entries.head(owner).sum] = now
			beyond &^= page
		} else if m.heads != nil && (d.includes(m.heads[owner].sum) || d.mistake == trustsLowerNumbers && m.heads[owner].top < d.catalog.head(owner).top) {
			beyond &^= page
		}
	}
	if c := d.claims.find(claimID{state: m.state}); c != nil {
		beyond &= c.lacking
	}
	return beyond
}

// tick ages what the device knows.
func (d *device) tick(now seconds) {
	d.rememberOwn(now)
	maps.DeleteFunc(d.included, func(_ uint64, at seconds) bool { return now > at+remembers })
	d.words = slices.DeleteFunc(d.words, func(w word) bool { return now > w.at+wordLasts })
	lasts := claimLasts
	if d.mistake == dropsClaimsSoon {
		lasts = lately
	}
	d.claims = slices.DeleteFunc(d.claims, func(c *claim) bool { return now > c.last+lasts })
	for _, c := range d.claims {
		if c.id.book == (source{}) && d.includes(c.id.state) {
			c.lacking = 0
		}
		if d.mistake == renewsHearsay && c.lacking != 0 {
			c.last = now
		}
		c.told = c.told || c.lacking != 0 && now >= c.first+tellAfter
	}
}

// say returns the device's message. Held are the keys of which it has a current copy.
func (d *device) say(held keySet) *message {
	m := &message{
		from: d.source, state: d.catalog.state(), words: slices.Clone(d.words), wanted: d.wanted, heads: new([owners]head),
		pages: d.asked, checked: d.toCheck, notices: d.fresh, entries: d.catalog,
	}
	for owner := range owners {
		m.heads[owner] = d.catalog.head(owner)
	}
	for _, c := range d.claims {
		if m.unsure |= held & c.lacking; c.told && (d.mistake != tellsOnlyOwnClaims || c.seenAt != source{}) {
			m.claims = append(m.claims, claim{id: c.id, first: c.first, last: c.last, lacking: c.lacking.wholeOwners(), told: true})
		}
	}
	d.wanted, d.asked, d.toCheck, d.fresh = 0, 0, 0, 0
	return m
}

func (d *device) doubted(now seconds) keySet {
	doubted := d.claims.doubted(now)
	if doubted != 0 && d.mistake == doubtsAllOwners {
		return allKeys
	}
	return doubted
}

// servable returns the keys whose copies the device may serve and send, if they are of its catalog's version.
// It may save a write of an item on the same terms.
func (d *device) servable(now seconds) keySet {
	if now <= d.startedAt+listenFor {
		return 0
	}
	return allKeys &^ (d.doubted(now) | d.claims.awaited() | d.unanswered())
}
