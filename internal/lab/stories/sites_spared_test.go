package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/longtest"
)

// withStuckWest gives the west a link that takes a minute and a half over the new names of some owners, and returns some items of the east's.
func withStuckWest(sc *scenario.Scenario, owners []int, eastOwners ...int) (rosters []int) {
	for n := range manyNames {
		sc.Items = append(sc.Items, scenario.Item{Owner: owners[n%len(owners)], Name: fmt.Sprintf("%03d%s", n, strings.Repeat("x", 250)), Bytes: 20})
	}
	sc.Links[0] = slowest(westVan, theBase)
	for n := range 12 {
		sc.Items = append(sc.Items, scenario.Item{Owner: eastOwners[n%len(eastOwners)], Name: fmt.Sprint("roster-", n), Bytes: 200, Exists: true})
	}
	return upTo(manyNames, len(sc.Items))
}

func TestNewsOfManyOwnersThatIsStuckAtOneSiteSparesAnothersOwnItems(t *testing.T) { // bug 3103
	longtest.Slow(t)
	t.Parallel()
	sc, owners := namedSites(simtest.Together), upTo(theBase+1, theBase+claims.MaxListed+9)
	for at := range owners {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: float64(at), Y: 10})...)
	}
	sc.SetSite("west", owners[0], len(owners))
	rosters := withStuckWest(sc, owners, upTo(eastReader, theBase)...)
	s := beginFed(t, sc)
	s.Play(westVan, scenario.Unlink)
	var last *sim.Call
	for first := 0; first < manyNames; first += 4 { // so many owners at once would be a jam
		last = s.editMany(first, 4)
	}
	s.Play(westVan, scenario.Relink)
	for end := s.Now() + 70*time.Second; s.Now() < end; s.RunFor(time.Second) {
		for _, number := range rosters {
			s.Get(eastReader, number)
		}
	}
	if s.expectUnheard(theBase, last); !s.Status(eastReader).Behind {
		t.Fatal("the east has had no claim, so this shows nothing")
	}
	s.End()
}

// In each case the only successor of an item of the east's lies in the west, whose link is behind.
func TestNewsThatIsStuckAtOneSiteStopsAnothersItemThatMayHaveBeenEditedThere(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const visitor = 6
	for name, bring := range map[string]func(s story, edit func()){
		"by its owner, who is visiting": func(s story, edit func()) {
			s.Place(visitor, mobility.Point{Y: 5})
			s.RunFor(90 * time.Second)
			s.Play(westVan, scenario.Unlink)
			s.RunFor(70 * time.Second)
			s.editMany(0, manyNames)
			edit()
		},
		"before a courier brought it": func(s story, edit func()) {
			s.Play(westVan, scenario.Unlink)
			s.editMany(0, manyNames)
			s.Place(visitor, mobility.Point{X: 10_000})
			s.Place(eastMate, mobility.Point{X: 10_005})
			s.RunFor(70 * time.Second)
			edit()
			s.Place(eastMate, mobility.Point{Y: 5})
			s.RunFor(15 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := namedSites(simtest.Together)
			rosters := withStuckWest(sc, []int{owner}, visitor)
			s := beginFed(t, sc)
			for _, number := range rosters {
				s.Expect(s.ReadPatiently(eastReader, number), record.OK)
			}
			var edits []*sim.Call
			bring(s, func() {
				for _, number := range rosters {
					edits = append(edits, s.Save(visitor, number))
				}
			})
			s.Play(westVan, scenario.Relink)
			s.expectNoOldVersion(eastReader, edits...)
			s.End()
		})
	}
}
