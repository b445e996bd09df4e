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

// withManyOwners adds more to the west than a claim can name.
func withManyOwners(sc *scenario.Scenario) (owners []int) {
	owners = upTo(theBase+1, theBase+claims.MaxListed+9)
	for at := range owners {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: float64(at), Y: 10})...)
	}
	sc.SetSite("west", owners[0], len(owners))
	return owners
}

// editInTurn saves the new names a few at a time, since so many owners at once would be a jam.
func (s story) editInTurn() (last *sim.Call) {
	for first := 0; first < manyNames; first += 4 {
		last = s.editMany(first, 4)
	}
	return last
}

// expectServedInDoubt reads for over a minute, by when the east must have a claim.
func (s story) expectServedInDoubt(items []int) {
	s.T.Helper()
	for end := s.Now() + 65*time.Second; s.Now() < end; s.RunFor(time.Second) {
		for _, number := range items {
			s.Get(eastReader, number)
		}
	}
	if !s.Status(eastReader).Behind {
		s.T.Fatal("the east has had no claim, so this shows nothing")
	}
}

func TestNewsOfManyOwnersThatIsStuckAtOneSiteSparesAnothersOwnItems(t *testing.T) { // bug 3103
	longtest.Slow(t)
	t.Parallel()
	sc := namedSites(simtest.Together)
	rosters := withStuckWest(sc, withManyOwners(sc), upTo(eastReader, theBase)...)
	s := beginFed(t, sc)
	s.Play(westVan, scenario.Unlink)
	last := s.editInTurn()
	s.Play(westVan, scenario.Relink)
	s.expectServedInDoubt(rosters)
	s.expectUnheard(theBase, last)
	s.End()
}

// The west's chat goes to every site. Behind it waits an edit of one of the east's owners, who is visiting.
func TestALinkThatOwesASiteTheNewsOfManyOthersSparesItsOwnItemsButForThoseThatAreOwed(t *testing.T) { // bug 3561
	longtest.Slow(t)
	t.Parallel()
	const visitor = 6
	sc := namedSites(simtest.Together)
	rosters := withStuckWest(sc, withManyOwners(sc), visitor, eastReader, eastMate, eastVan)
	for n := range manyNames {
		sc.Items[n].Name = "tak-chat/" + sc.Items[n].Name[:240]
	}
	sc.Links[0], sc.Links[1] = satellite(westVan, theBase), slowest(eastVan, theBase)
	s := beginFed(t, sc)
	s.Get(eastReader, rosters[0])
	s.Play(eastVan, scenario.Unlink)
	s.Place(visitor, mobility.Point{X: 10_000})
	s.RunFor(time.Minute)
	s.Place(visitor, mobility.Point{Y: 5})
	s.editInTurn()
	edit := s.Save(visitor, rosters[0])
	s.RunFor(10 * time.Second)
	s.Play(eastVan, scenario.Relink)
	s.expectServedInDoubt(rosters[1:4])
	s.expectUnheard(eastVan, edit)
	s.Expect(s.Read(eastReader, eastReader, rosters[0]), record.CatchingUp)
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
