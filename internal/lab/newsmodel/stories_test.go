package newsmodel

import "testing"

// Each of these is the first key of an owner. Its second is one more.
const (
	ofSiteA, alsoOfSiteA, ofSiteB, ofSiteC key = 0, 2, 4, 8

	siteA, siteB, siteC site = 0, 1, 2
)

var stories = []struct {
	name string
	play func(mistake) *world
}{
	{"a shift comes back with nothing new", func(m mistake) *world { return shiftChange(m, false) }},
	{"a shift comes back with one edit", func(m mistake) *world { return shiftChange(m, true) }},
	{"news creeps along a row", creep},
	{"news is stuck three hops away", stuckFarAway},
	{"a radio is heard one way, by turns", byTurns},
	{"a site hears only of what it holds", newsStays},
	{"a link stalls", stalledLink},
	{"a courier hands on an old copy", courier},
	{"a base restarts", baseRestarts},
	{"only a site joins two bases", basesApart},
	{"the link between two bases stalls", basesStalled},
}

func TestStories(t *testing.T) {
	for _, s := range stories {
		if w := s.play(""); w.failure != "" {
			t.Errorf("%s: %s", s.name, w.failure)
		}
	}
}

func (w *world) row(first, last int, p path) {
	for at := first; at < last; at++ {
		w.join(at, at+1, p)
	}
}

// share has a node write items, of which all others then get a copy.
func (w *world) share(writer int, items ...key) {
	for _, k := range items {
		v := w.write(writer, k, w.now)
		for _, n := range w.nodes {
			n.news.save(w.now, k, v)
			n.copies[k] = v
		}
	}
	w.run(claimLasts)
}

// expect fails unless some nodes doubt no other keys than these, and serve all their other copies.
func (w *world) expect(mayDoubt keySet, nodes ...int) {
	for _, at := range nodes {
		if n := w.nodes[at]; n.news.doubted(w.now)&^mayDoubt != 0 || n.current()&^mayDoubt&^w.served(at) != 0 {
			w.fail("needless: node %d doubts %012b, and serves %012b of %012b", at, n.news.doubted(w.now), w.served(at), n.current())
		}
	}
}

// Nodes 0 to 2 are at work, and node 3 at a quiet site. The backlog of nodes 4 and 5 is stuck for five minutes.
func shiftChange(m mistake, withEdit bool) *world {
	const van, quiet, back, base = 0, 3, 4, 6
	w := newWorld(1, m, 6, 1)
	w.row(0, 2, open)
	w.join(back, back+1, open)
	w.link(van, base, siteA, open)
	w.link(quiet, base, siteB, open)
	w.share(1, ofSiteA, ofSiteA+1, alsoOfSiteA, ofSiteB)
	var edited keySet
	if withEdit {
		w.write(back+1, alsoOfSiteA, w.now)
		edited = keysOf(alsoOfSiteA.owner())
	}
	w.stop(back)
	w.stop(back + 1)
	w.write(1, ofSiteA+1, w.now)
	w.run(300)
	// They hold nothing that has changed, or its check would bring all that they lack.
	w.nodes[back].copies[ofSiteA+1], w.nodes[back+1].copies[ofSiteA+1] = 0, 0
	w.nodes[2].copies = [keys]version{}
	w.join(2, back, stuck)
	w.start(back, w.disk(back))
	w.start(back+1, w.disk(back+1))
	for second := range 300 {
		if second%7 == 0 {
			w.write(1, ofSiteA+1, w.now)
		}
		if w.step(); second > 4 {
			w.expect(edited, 0, 1, 2, quiet)
		}
		if second > 4 && !w.serves(back, ofSiteA) {
			w.fail("needless: a copy that a level neighbour can check is refused")
		}
	}
	w.join(2, back, open)
	w.run(10)
	w.expect(0, 0, 1, 2, quiet, back, back+1)
	return w
}

func creep(m mistake) *world {
	const length = 30
	w := newWorld(1, m, length, 0)
	w.row(0, length-1, crawling)
	w.share(0, ofSiteA)
	for _, n := range w.nodes[1 : length-1] {
		n.copies[ofSiteA] = 0
	}
	w.write(0, ofSiteA, w.now)
	w.run(150)
	return w
}

func stuckFarAway(m mistake) *world {
	w := newWorld(1, m, 6, 0)
	w.row(0, 5, open)
	w.share(0, ofSiteA, alsoOfSiteA)
	w.nodes[2].copies[ofSiteA] = 0
	w.join(1, 2, stuck)
	w.write(0, ofSiteA, w.now)
	w.run(150)
	w.expect(0, 0, 1)
	w.expect(keysOf(ofSiteA.owner()), 2, 3, 4, 5)
	return w
}

// Bug 1322, with turns of any length.
func byTurns(m mistake) (w *world) {
	for _, turn := range []seconds{1, 4, 21, 45} {
		w = newWorld(1, m, 4, 0)
		w.row(1, 3, open)
		w.share(0, ofSiteA)
		w.write(0, ofSiteA, w.now)
		w.run(10)
		for range 200 / turn {
			if w.edges[0][1].path, w.edges[0][3].path = w.edges[0][3].path, w.edges[0][1].path; w.edges[0][1].path == w.edges[0][3].path {
				w.edges[0][1].path = stuck
			}
			w.write(0, alsoOfSiteA, w.now)
			w.run(turn)
		}
		if w.failure != "" {
			break
		}
	}
	return w
}

// threeSites has a van and a handheld at each, and so many bases from node 6 on. Only the first is linked.
func threeSites(m mistake, bases int) *world {
	w := newWorld(1, m, 2*sites, bases)
	for s := range sites {
		w.join(2*s, 2*s+1, open)
		w.link(2*s, 2*sites, site(s), open)
	}
	return w
}

func newsStays(m mistake) *world {
	w := threeSites(m, 1)
	w.urgent = ofSiteC.set()
	heard := func(writer int, k key) bool {
		v := w.write(writer, k, w.now)
		w.run(10)
		return w.nodes[1].news.catalog[k].version == v
	}
	if heard(3, ofSiteB) || !heard(5, ofSiteC) {
		w.fail("needless: site A hears of what it does not hold, or not of what is urgent")
	}
	w.fetch(1, 3, ofSiteB)
	w.run(5)
	w.expect(0, 1)
	if !heard(3, ofSiteB) || heard(3, ofSiteB) {
		w.fail("needless: site A does not hear of just one successor of its copy")
	}
	return w
}

// Site B's news cannot leave. The other sites hold one of its items.
func stalledLink(m mistake) *world {
	w := threeSites(m, 1)
	w.share(3, ofSiteA, ofSiteB, ofSiteC)
	w.edges[2][6].path = stuck
	w.write(3, ofSiteB, w.now)
	w.run(150)
	w.expect(0, 2, 3)
	w.expect(keysOf(ofSiteB.owner()), 0, 1, 4, 5, 6)
	w.join(2, 6, cut)
	w.run(lately + 5)
	w.expect(0, 0, 1, 4, 5, 6)
	return w
}

// The courier may serve its copy for a minute. Those at site A have long been linked to the newer one.
func courier(m mistake) *world {
	const walker = 5
	w := threeSites(m, 1)
	w.join(4, walker, cut)
	w.nodes[walker].copies[ofSiteB] = w.write(3, ofSiteB, w.now)
	w.nodes[walker].news.save(w.now, ofSiteB, w.nodes[walker].copies[ofSiteB])
	w.write(3, ofSiteB, w.now)
	w.run(100)
	w.join(1, walker, open)
	w.fetch(1, walker, ofSiteB)
	w.run(100)
	return w
}

func baseRestarts(m mistake) *world {
	w := threeSites(m, 1)
	w.share(3, ofSiteB)
	w.start(6, disk{})
	w.run(wordLasts + 5)
	w.expect(0, 0, 1, 4, 5)
	w.write(3, ofSiteB, w.now)
	w.run(100)
	return w
}

func basesApart(m mistake) *world {
	w := threeSites(m, 2)
	w.join(4, 6, cut)
	w.link(0, 7, siteA, open)
	w.link(4, 7, siteC, open)
	w.share(3, ofSiteB, ofSiteC)
	w.nodes[0].copies, w.nodes[1].copies = [keys]version{}, [keys]version{}
	w.start(6, w.disk(6)) // which forgets what it has promised
	w.run(remembers)
	w.write(3, ofSiteB, w.now)
	w.write(3, ofSiteC, w.now)
	w.run(150)
	w.expect(0, 4, 5, 7)
	return w
}

// Site A has all that the first base owes it, which says nothing of what the second one lacks.
func basesStalled(m mistake) *world {
	w := threeSites(m, 2)
	w.link(0, 7, siteA, open)
	w.join(6, 7, open)
	w.share(3, ofSiteB)
	for _, at := range []int{0, 1, 4, 5, 6} {
		w.nodes[at].copies = [keys]version{}
	}
	w.start(6, w.disk(6)) // which forgets what it has promised
	w.run(remembers)
	w.edges[2][6].path, w.edges[6][7].path = stuck, reports
	w.write(3, ofSiteB, w.now)
	w.run(35)
	w.edges[2][6].path = open
	w.run(100)
	return w
}

// Node 0 has an edit, of which nodes 1 and 2 hold the version before. In each of three spells one of them hears it, over any path.
func TestEveryShortHistoryOfThreeDevices(t *testing.T) {
	t.Parallel()
	paths := []path{reports, stuck, open}
	type spell [3]path
	var spells []spell
	for _, a := range paths {
		for _, b := range paths {
			spells = append(spells, spell{a, b, cut}, spell{cut, b, a})
		}
	}
	for number := range len(spells) * len(spells) * len(spells) {
		w := newWorld(1, "", 3, 0)
		old := w.write(0, ofSiteA, w.now)
		for _, n := range w.nodes {
			n.news.save(w.now, ofSiteA, old)
			n.copies[ofSiteA] = old
		}
		w.write(0, ofSiteA, w.now+1)
		w.run(listenFor + 1)
		for rest, turn := number, 0; turn < 3; rest, turn = rest/len(spells), turn+1 {
			s := spells[rest%len(spells)]
			w.edges[0][1].path, w.edges[0][2].path = s[0], s[2]
			w.join(1, 2, s[1])
			w.write(turn, ofSiteA+1, w.now) // so that no page is merely ahead
			w.run(22)
		}
		if w.failure != "" {
			t.Fatalf("history %d: %s", number, w.failure)
		}
	}
}
