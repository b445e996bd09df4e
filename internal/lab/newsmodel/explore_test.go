package newsmodel

import (
	"flag"
	"slices"
	"strings"
	"testing"
)

var seeds = flag.Uint64("seeds", 150, "how many random incidents to play")

// incident is a world that draws its own movement, faults and work.
type incident struct {
	*world
	handhelds, places int
	place, spot       []int // each handheld hears those of its place whose spots are next to its own
	owner             []int
	clock             []seconds
	links             [][3]int // the two ends, and a site
	radio             [][]path // what crosses while two are in range
	paths             []path   // to draw from
}

func newIncident(seed uint64, m mistake) *incident {
	in := &incident{world: newWorld(seed, m, 0, 0)}
	in.places, in.handhelds = 1+in.IntN(sites), 3+in.IntN(6)
	bases := in.IntN(3) * min(in.places-1, 1)
	in.world = newWorld(in.Uint64(), m, in.handhelds, bases)
	in.fair, in.loss = seed%3 == 0, []float64{0, 0.1, 0.3}[in.IntN(3)]
	in.urgent = key(in.IntN(keys)).set()
	in.paths = [][]path{{open, open, stuck}, {open, crawling, stuck}, {crawling}, {open, open, reports, cut}, {open, reports, stuck, crawling, cut}}[in.IntN(5)]
	if in.fair {
		in.paths = []path{open, open, stuck}
	}
	for at := range in.handhelds {
		home := at % in.places
		in.place, in.spot = append(in.place, home), append(in.spot, at/in.places)
		in.owner, in.clock = append(in.owner, home*ownersPerSite+at/in.places%ownersPerSite), append(in.clock, seconds(in.IntN(2)*(in.IntN(600)-300)))
		in.nodes[at].name = 100 + in.owner[at] // with more handhelds than owners, some are twins
		in.radio = append(in.radio, slices.Repeat([]path{open}, in.handhelds))
		in.start(at, disk{})
	}
	for van := range in.places {
		for b := range bases {
			if b == van%bases || in.IntN(2) == 0 {
				in.links = append(in.links, [3]int{van, in.handhelds + b, van})
			}
		}
	}
	if bases == 2 && in.IntN(2) == 0 {
		in.links = append(in.links, [3]int{in.handhelds, in.handhelds + 1})
	}
	if in.places > 1 && (bases == 0 || in.IntN(8) == 0) {
		in.links = append(in.links, [3]int{0, 1})
	}
	for _, l := range in.links {
		in.link(l[0], l[1], site(l[2]), open)
	}
	return in
}

func (in *incident) path() path { return in.paths[in.IntN(len(in.paths))] }

// harm draws what crosses between two nodes, each way by itself unless the world is fair.
func (in *incident) harm(there, back *path) {
	if *there = in.path(); in.fair || in.IntN(2) == 0 {
		*back = *there
	} else {
		*back = in.path()
	}
}

func (in *incident) isLinked(a, b int) bool {
	return slices.ContainsFunc(in.links, func(l [3]int) bool { return l[0] == min(a, b) && l[1] == max(a, b) })
}

func (in *incident) placeRadios() {
	for a := range in.handhelds {
		for b := range in.handhelds {
			if in.isLinked(a, b) {
				continue
			}
			if in.edges[a][b].path = cut; in.place[a] == in.place[b] && max(in.spot[a]-in.spot[b], in.spot[b]-in.spot[a]) <= 1 {
				in.edges[a][b].path = in.radio[a][b]
			}
		}
	}
}

func (in *incident) disturb() {
	at, other, anyNode := in.IntN(in.handhelds), in.IntN(in.handhelds), in.IntN(len(in.nodes))
	switch n := in.nodes[anyNode]; in.IntN(12) {
	case 0: // a walk, which splits or merges
		in.spot[at] = in.IntN(4)
	case 1: // a courier, or a trip to where nobody is
		in.place[at], in.spot[at] = in.IntN(in.places+1), in.IntN(3)
	case 2:
		in.place[at], in.spot[at] = in.place[other], in.spot[other]
	case 3, 4, 5:
		for other := range in.handhelds {
			in.harm(&in.radio[at][other], &in.radio[other][at])
		}
	case 6, 7:
		if len(in.links) > 0 {
			l := in.links[in.IntN(len(in.links))]
			if in.harm(&in.edges[l[0]][l[1]].path, &in.edges[l[1]][l[0]].path); in.IntN(5) == 0 {
				in.join(l[0], l[1], cut)
			}
		}
	case 8:
		if n.running && in.IntN(2) == 0 {
			in.stop(anyNode)
		} else {
			in.start(anyNode, in.disk(anyNode))
		}
	case 9:
		in.start(anyNode, disk{})
	case 10:
		n.image = in.disk(anyNode)
	case 11:
		in.start(anyNode, n.image)
	}
}

func (in *incident) work(writesPerMinute int) {
	if at := in.IntN(in.handhelds); in.IntN(60) < writesPerMinute && in.nodes[at].running {
		in.write(at, key(in.owner[at]*keysPerOwner+in.IntN(keysPerOwner)), in.now+in.clock[at])
	}
	for range 6 {
		if to, from := in.IntN(len(in.nodes)), in.IntN(len(in.nodes)); in.joined[from][to] >= 0 {
			in.fetch(to, from, key(in.IntN(keys)))
		}
	}
	if in.IntN(10) == 0 {
		in.nodes[in.IntN(len(in.nodes))].copies[in.IntN(keys)] = 0
	}
}

// play has five minutes of trouble, and then a calm in which doubt must end.
func (in *incident) play() {
	every, writes := []seconds{10, 10, 20, 40}[in.IntN(4)], []int{2, 6, 30}[in.IntN(3)]
	for end := in.now + 300; in.now < end && in.failure == ""; in.step() {
		for range 3 {
			if in.now%every == 0 {
				in.disturb()
			}
		}
		in.placeRadios()
		in.work(writes)
	}
	for from := range in.edges {
		for to := range in.edges {
			if in.edges[from][to].path != cut || in.edges[to][from].path != cut {
				in.edges[from][to].path = open
			}
		}
	}
	in.loss = 0
	in.run(lately + 15)
	for at, n := range in.nodes {
		if n.running && n.news.doubted(in.now) != 0 {
			in.fail("needless: node %d is still in doubt after the calm", at)
		}
	}
	in.run(claimLasts)
	for at, n := range in.nodes {
		if n.running && (len(n.news.claims) > 0 || in.served(at) != n.current()) {
			in.fail("needless: node %d has not come to rest", at)
		}
	}
}

func TestRandomIncidents(t *testing.T) {
	t.Parallel()
	doubts, failed := 0, 0
	var most []int
	for seed := range *seeds {
		in := newIncident(seed, "")
		if in.play(); in.failure != "" {
			if failed++; failed <= 10 {
				t.Errorf("seed %d: %s", seed, in.failure)
			}
		}
		doubts, most = doubts+in.doubts, append(most, in.mostClaims)
	}
	slices.Sort(most)
	t.Logf("%d of %d failed, and devices doubted for %d s in all", failed, *seeds, doubts)
	t.Logf("the most claims that a device told at once were %d in the median incident, and %d in the worst", most[len(most)/2], slices.Max(most))
	if doubts == 0 {
		t.Error("nothing was in doubt, so nothing was tested")
	}
}

var mistakes = map[mistake]string{
	tellsOnlyOwnClaims: "outdated", takesTellersNewsForOwn: "outdated", trustsLowerNumbers: "outdated", takesNameForRun: "outdated",
	takesNoHeadsForLevel: "outdated", takesCheckForPage: "outdated", resetsClockAtEachHop: "outdated", dropsClaimsSoon: "outdated",
	trustsDiskAtStart: "outdated", servesFarCopiesUnasked: "outdated", keepsAnswersOfEarlierVersions: "outdated",
	keepsAnswersOfEarlierRuns: "outdated", forgetsPromises: "outdated", keepsClaimsAtBase: "outdated",
	passesClaimsOnAsTheyAre: "outdated", passesNoWordOn: "outdated",
	doubtsAllOwners: "needless", ignoresPoorerPages: "needless", renewsHearsay: "needless", tellsASiteItsOwnClaims: "needless", tellsEverySiteAll: "needless",
}

func TestEachMistakeIsCaught(t *testing.T) {
	for m, harm := range mistakes {
		t.Run(string(m), func(t *testing.T) {
			t.Parallel()
			for _, s := range stories {
				if w := s.play(m); strings.HasPrefix(w.failure, harm) {
					t.Logf("%s: %s", s.name, w.failure)
					return
				}
			}
			for seed := range *seeds {
				in := newIncident(seed, m)
				if in.play(); strings.HasPrefix(in.failure, harm) {
					t.Logf("seed %d: %s", seed, in.failure)
					return
				}
			}
			t.Error("nothing shows it")
		})
	}
}
