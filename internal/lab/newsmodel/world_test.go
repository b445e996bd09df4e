package newsmodel

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

const promisedMinute seconds = 60

// path is what crosses from one node to another.
type path int

const (
	cut      path = iota
	reports       // and nothing else
	stuck         // also heads, checks, and pages that have nothing new
	crawling      // the same, and whole pages every few seconds
	open
)

const crawlEvery = tellAfter - 1

// node is a handheld or a base, with its disk and its copies.
type node struct {
	name    int // twins share one
	news    *device
	base    *base // nil for a handheld
	running bool
	image   disk
	copies  [keys]version

	heldSince [keys]seconds
	held      [promisedMinute + 1][keys]version // a ring, by the second
	greeted   [keys]version                     // the highest that its neighbours had at its start
}

type disk struct {
	whole  catalog
	books  [sites]catalog
	copies [keys]version
}

// edge is one direction of a radio's or an IP link. At a base, it ends in a book unless the other end is a base too.
type edge struct {
	path   path
	book   site
	losses int // in a row
}

type world struct {
	*rand.Rand
	now     seconds
	mistake mistake
	nodes   []*node
	edges   [][]edge    // by sender and hearer
	joined  [][]seconds // since when a way has led from one node to another, or -1
	loss    float64
	urgent  keySet
	runs    int
	answers []answerUnderWay

	// In a fair world every link works both ways, lasts a while, and holds up nothing but news. Needless doubt then counts.
	fair     bool
	lackedAt [owners]seconds // when a hearer last lacked a version that its sender had

	failure    string
	doubts     int // seconds for which a device doubted
	mostClaims int
}

type answerUnderWay struct {
	to *device
	question
	version version
}

// newWorld has so many handhelds, and then so many bases. Nothing joins them yet.
func newWorld(seed uint64, m mistake, handhelds, bases int) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), mistake: m, now: 1000}
	for at := range handhelds + bases {
		n := &node{name: at + 1}
		if at >= handhelds {
			n.base = &base{}
		}
		w.nodes, w.edges = append(w.nodes, n), append(w.edges, make([]edge, handhelds+bases))
		w.joined = append(w.joined, slices.Repeat([]seconds{-1}, handhelds+bases))
		w.start(at, disk{})
	}
	return w
}

func (w *world) disk(at int) disk {
	n := w.nodes[at]
	d := disk{whole: n.news.catalog, copies: n.copies}
	for s := 0; n.base != nil && s < sites; s++ {
		d.books[s] = n.base.books[s].catalog
	}
	return d
}

// start restarts a node from a disk: its own, an image, or an empty one.
func (w *world) start(at int, d disk) {
	n := w.nodes[at]
	w.stop(at)
	w.runs += 1 + sites
	if s := (source{n.name, w.runs}); n.base != nil {
		n.base = startBase(w.now, s, d.whole, d.books, w.mistake)
		n.news = n.base.device
	} else {
		n.news = start(w.now, s, d.whole, w.mistake)
	}
	n.running, n.copies, n.greeted = true, d.copies, [keys]version{}
}

// stop ends the node's islands, and those that it has joined.
func (w *world) stop(at int) {
	w.nodes[at].running = false
	w.noteIslands()
}

func (w *world) join(a, b int, p path) { w.edges[a][b].path, w.edges[b][a].path = p, p }

func (w *world) link(van, base int, s site, p path) {
	w.edges[van][base], w.edges[base][van] = edge{path: p, book: s}, edge{path: p, book: s}
}

// write saves a version that is higher than the writer knows of. By its clock it may be lower than any other.
func (w *world) write(at int, k key, clock seconds) version {
	n := w.nodes[at]
	v := max(version(clock)<<8, n.news.catalog[k].version+1) + version(w.IntN(128))
	n.news.save(w.now, k, v)
	n.copies[k] = v
	return v
}

// fetch copies an item from a node that serves it.
func (w *world) fetch(to, from int, k key) {
	if n := w.nodes[to]; w.serves(from, k) && w.nodes[from].copies[k] >= n.news.catalog[k].version {
		n.copies[k] = w.nodes[from].copies[k]
		n.news.save(w.now, k, n.copies[k])
	}
}

func (n *node) current() (held keySet) {
	for k := range key(keys) {
		if n.copies[k] > 0 && n.copies[k] == n.news.catalog[k].version {
			held |= k.set()
		}
	}
	return held
}

func (w *world) served(at int) keySet {
	if n := w.nodes[at]; n.running {
		return n.current() & n.news.servable(w.now)
	}
	return 0
}

func (w *world) serves(at int, k key) bool { return w.served(at).has(k) }

func (w *world) run(span seconds) {
	for end := w.now + span; w.now < end && w.failure == ""; {
		w.step()
	}
}

func (w *world) step() {
	w.now++
	w.noteIslands()
	said := make([][1 + sites]*message, len(w.nodes))
	for at, n := range w.nodes {
		if n.running {
			said[at][sites] = n.news.say(n.current())
			w.mostClaims = max(w.mostClaims, len(said[at][sites].claims))
		}
		for s := 0; n.running && n.base != nil && s < sites; s++ {
			said[at][s] = n.base.books[s].say(0)
		}
	}
	for from := range w.nodes {
		for to := range w.nodes {
			if w.crosses(from, to) {
				w.deliver(from, to, said[from])
			}
		}
	}
	w.askBases()
	for _, n := range w.nodes {
		if n.running && n.base != nil {
			n.base.tick(w.now, w.urgent)
		} else if n.running {
			n.news.tick(w.now)
		}
	}
	w.check()
}

func (w *world) crosses(from, to int) bool {
	return from != to && w.edges[from][to].path != cut && w.nodes[from].running && w.nodes[to].running
}

func (w *world) deliver(from, to int, said [1 + sites]*message) {
	e, sender, n := &w.edges[from][to], w.nodes[from], w.nodes[to]
	// The promise rests on this: small frames cross a link within seconds, or it joins no island.
	if e.losses++; e.losses <= 2 && w.Float64() < w.loss {
		return
	}
	e.losses = 0
	m, hearer := *said[sites], n.news
	if sender.base != nil && n.base == nil {
		m = *said[e.book]
	} else if sender.base == nil && n.base != nil {
		hearer = n.base.books[e.book].device
	}
	var news keySet
	for k := range key(keys) {
		if m.entries[k].version > hearer.catalog[k].version {
			news, w.lackedAt[k.owner()] = news|k.set(), w.now
		}
		if hearer == n.news && w.now <= hearer.startedAt+listenFor {
			n.greeted[k] = max(n.greeted[k], m.entries[k].version)
		}
	}
	if e.path != open { // or a check that is meant for another would bring the news
		if m.checked &= n.current(); hearer != n.news {
			m.checked = 0
		}
	}
	if w.thin(&m, e.path, news, from); sender.base != nil && n.base != nil {
		n.base.hearBase(w.now, &m)
	} else {
		hearer.hear(w.now, &m)
	}
}

// thin leaves of a message what a path carries.
func (w *world) thin(m *message, p path, news keySet, from int) {
	if p == reports {
		m.heads, m.pages, m.checked = nil, 0, 0
	}
	if p == stuck || p == crawling && (w.now+seconds(from))%crawlEvery != 0 {
		m.pages &^= news.wholeOwners()
	}
	if p != open || w.Float64() < w.loss {
		m.notices = 0
	}
	for k := range key(keys) {
		if !(m.pages | m.checked | m.notices).has(k) {
			m.entries[k] = entry{}
		}
	}
}

// askBases carries questions about far copies to the bases that can be reached, and their answers back a second later.
func (w *world) askBases() {
	for _, a := range w.answers {
		a.to.hearAnswer(w.now, a.question, a.version)
	}
	w.answers = nil
	for at, n := range w.nodes {
		for _, q := range n.news.questions(n.current()) {
			to := slices.IndexFunc(w.nodes, func(b *node) bool { return b.news.source == q.base || q.base == source{name: b.name} })
			if to >= 0 && w.joined[at][to] >= 0 && w.joined[to][at] >= 0 && w.Float64() >= w.loss {
				w.answers = append(w.answers, answerUnderWay{n.news, q, w.nodes[to].base.answer(w.now, q, n.news.catalog[q.key].version)})
			}
		}
	}
}

func (w *world) noteIslands() {
	reach := make([]uint32, len(w.nodes))
	for from := range w.nodes {
		for to := range w.nodes {
			if to < len(w.edges[from]) && w.crosses(from, to) {
				reach[from] |= 1 << to
			}
		}
	}
	for via := range reach {
		for from := range reach {
			if reach[from]>>via&1 != 0 {
				reach[from] |= reach[via]
			}
		}
	}
	for from := range reach {
		for to := range reach {
			if since := &w.joined[from][to]; reach[from]>>to&1 == 0 {
				*since = -1
			} else if *since < 0 {
				*since = w.now
			}
		}
	}
}

func (w *world) fail(format string, args ...any) {
	if w.failure == "" {
		w.failure = fmt.Sprintf(format, args...) + fmt.Sprintf(", at %d s", w.now)
	}
}

// check judges by what the world knows, and by nothing of the rules but what each node would serve and doubts.
func (w *world) check() {
	for _, n := range w.nodes {
		for k, v := range n.copies {
			if v == 0 || v < n.held[(w.now-1)%(promisedMinute+1)][k] {
				n.heldSince[k] = w.now
			}
		}
		n.held[w.now%(promisedMinute+1)] = n.copies
	}
	for at, n := range w.nodes {
		if !n.running {
			continue
		}
		served, doubted := w.served(at), n.news.doubted(w.now)
		for k := range key(keys) {
			if served.has(k) {
				w.checkServed(at, k)
			}
			if w.fair && doubted.has(k) && w.now > w.lackedAt[k.owner()]+claimLasts {
				w.fail("needless: node %d doubts owner %d, whose news nobody lacks", at, k.owner())
			}
		}
		if doubted != 0 {
			w.doubts++
		}
	}
}

func (w *world) checkServed(at int, k key) {
	n, from := w.nodes[at], w.now-promisedMinute
	if n.copies[k] < n.greeted[k] && w.now < n.news.startedAt+promisedMinute {
		w.fail("outdated: node %d serves item %d below what a neighbour had at its start", at, k)
	}
	for holder, h := range w.nodes {
		if since := w.joined[holder][at]; since >= 0 && since <= from && h.heldSince[k] <= from && h.held[from%(promisedMinute+1)][k] > n.copies[k] {
			w.fail("outdated: node %d serves item %d after a minute with node %d", at, k, holder)
		}
	}
}
