package newsmodel

import (
	"maps"
	"slices"
)

// A base has the whole catalog, and one book for each site: a second catalog with only what that site is to know.
// A link joins a site's van to that book, by the same rules as a radio joins two neighbours.

const (
	// wordLasts outlasts a word's way across a site.
	wordLasts seconds = 30
	// linkedFor is how long after its last message another base counts as linked.
	linkedFor seconds = 8
	// bundleEvery is how long a base gathers claims.
	bundleEvery seconds = 4
)

// feed is one run of a base, as it serves one site.
type feed struct {
	base source
	site site
}

// word says that a link leads to a base which tells only one site's news unasked. All pass it on.
type word struct {
	feed
	at seconds
}

// question asks a feed for another site's item. The answer promises to tell of that version's first successor.
type question struct {
	feed
	key key
}

func (d *device) hearWord(w word) {
	if d.mistake == keepsAnswersOfEarlierRuns {
		w.base.run = 0
	}
	if at := slices.IndexFunc(d.words, func(known word) bool { return known.feed == w.feed }); at >= 0 {
		d.words[at].at = max(d.words[at].at, w.at)
	} else {
		d.words = append(d.words, w)
	}
}

// questions returns what must be answered before copies of some keys may be served.
func (d *device) questions(of keySet) (open []question) {
	for _, w := range d.words {
		for k := range key(keys) {
			if q := (question{w.feed, k}); of.has(k) && k.home() != w.site && !d.hasAnswer(q) {
				open = append(open, q)
			}
		}
	}
	return open
}

func (d *device) hasAnswer(q question) bool {
	v, answered := d.answers[q]
	return answered && (v == d.catalog[q.key].version || d.mistake == keepsAnswersOfEarlierVersions) || d.mistake == servesFarCopiesUnasked
}

func (d *device) unanswered() (open keySet) {
	for _, q := range d.questions(allKeys) {
		open |= q.key.set()
	}
	return open
}

func (d *device) hearAnswer(now seconds, q question, v version) {
	d.save(now, q.key, v)
	d.answers[q] = v
}

type book struct {
	*device
	promised [keys]version // the versions whose successors it owes
	bundles  []bundle
	bundled  map[*claim]bool
	count    uint64 // of its bundles so far
}

// bundle stands for claims of other sites. A site will never have all of their states, so it gets a claim on what its book owes it of them.
// That also keeps their number from growing with the incident.
type bundle struct {
	number uint64
	of     []*claim
}

type base struct {
	*device
	books  [sites]book
	linked map[int]seconds // when other bases were last heard, by name
}

// startBase begins its books from the disk. A real one may as well begin them empty, and fill them from its vans.
func startBase(now seconds, s source, whole catalog, books [sites]catalog, m mistake) *base {
	b := &base{device: start(now, s, whole, m), linked: map[int]seconds{}}
	for at := range b.books {
		b.books[at] = book{device: start(now, source{s.name, s.run + 1 + at}, books[at], m), bundled: map[*claim]bool{}}
	}
	return b
}

// hearBase takes a message over a link to another base, which carries all news.
func (b *base) hearBase(now seconds, m *message) {
	b.linked[m.from.name] = now
	b.hear(now, m)
}

// answer gives the version of a question's item, of which the asker has told its own.
func (b *base) answer(now seconds, q question, theirs version) version {
	b.save(now, q.key, theirs)
	bk := &b.books[q.site]
	bk.learn(now, q.key, b.catalog[q.key])
	bk.promised[q.key] = b.catalog[q.key].version
	return bk.promised[q.key]
}

// tick brings the books and the whole catalog together. Urgent items go to every site.
func (b *base) tick(now seconds, urgent keySet) {
	for at := range b.books {
		b.takeFrom(now, &b.books[at])
	}
	b.words = slices.DeleteFunc(b.words, func(w word) bool { return b.hasAllOf(now, w.base) })
	b.device.tick(now)
	for at := range b.books {
		b.giveTo(now, site(at), urgent)
		b.books[at].tick(now)
	}
}

// hasAllOf reports whether a base's news comes here by a link of its own. If only a site joins the two, each is asked like any feed.
func (b *base) hasAllOf(now seconds, other source) bool {
	at, heard := b.linked[other.name]
	return other.name == b.name || heard && now <= at+linkedFor || b.mistake == passesNoWordOn
}

func (b *base) takeFrom(now seconds, bk *book) {
	for k, e := range bk.catalog {
		b.learn(now, key(k), e)
	}
	for _, w := range bk.words {
		b.hearWord(w)
	}
	for _, c := range bk.claims {
		if c.id.book == (source{}) || !b.hasAllOf(now, c.id.book) {
			b.claims.merge(*c)
		}
	}
}

func (b *base) giveTo(now seconds, s site, urgent keySet) {
	bk := &b.books[s]
	for k := range key(keys) {
		e := b.catalog[k]
		promised := bk.promised[k] > 0 && e.version > bk.promised[k] && b.mistake != forgetsPromises
		if promised {
			bk.promised[k] = 0
		}
		if promised || k.home() == s || urgent.has(k) || b.mistake == tellsEverySiteAll {
			bk.learn(now, k, e)
		}
	}
	bk.hearWord(word{feed{b.source, s}, now})
	for _, w := range b.words {
		bk.hearWord(w)
	}
	b.giveClaims(now, bk)
}

func (b *base) giveClaims(now seconds, bk *book) {
	switch b.mistake {
	case keepsClaimsAtBase:
		return
	case passesClaimsOnAsTheyAre:
		for _, c := range b.claims {
			bk.claims.merge(*c)
		}
		return
	}
	// A site judges its own claims better than its base can.
	hasItself := func(c *claim) bool { return bk.claims.find(c.id) != nil && b.mistake != tellsASiteItsOwnClaims }
	lapsed := func(c *claim) bool { return now > c.last+claimLasts }
	maps.DeleteFunc(bk.bundled, func(c *claim, _ bool) bool { return lapsed(c) })
	if now%bundleEvery == 0 {
		ofLikeAge := map[seconds][]*claim{}
		for _, c := range b.claims {
			if c.told && !bk.bundled[c] && !hasItself(c) {
				bk.bundled[c], ofLikeAge[c.first/claimEvery] = true, append(ofLikeAge[c.first/claimEvery], c)
			}
		}
		for _, age := range slices.Sorted(maps.Keys(ofLikeAge)) {
			bk.count++
			bk.bundles = append(bk.bundles, bundle{bk.count, ofLikeAge[age]})
		}
	}
	bk.bundles = slices.DeleteFunc(bk.bundles, func(u bundle) bool {
		all := claim{id: claimID{u.number, bk.source}, first: now, told: true}
		for _, c := range u.of {
			if all.first, all.last = min(all.first, c.first), max(all.last, c.last); !hasItself(c) && !lapsed(c) {
				all.lacking |= c.lacking
			}
		}
		if !lapsed(&all) {
			bk.claims.merge(all)
		}
		return lapsed(&all)
	})
}
