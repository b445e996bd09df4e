package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

const traveller, travellersMate, namesAtASite = 2, theBase + 1, 4200

// sitesWithManyNames has the west own the first so many items, and the east the rest. Each knows only its own.
func sitesWithManyNames(t *testing.T) story {
	sc := namedSites(simtest.Together, notes(namesAtASite, 20)...)
	for n := range namesAtASite {
		sc.Items = append(sc.Items, scenario.Item{Owner: eastMate, Name: fmt.Sprintf("roster-%04d", n), Bytes: 20, Exists: true})
	}
	addSite(sc, 0, 1, 0)
	sc.SetSite("west", travellersMate, 1)
	sc.Movement[travellersMate] = mobility.Path{{Point: mobility.Point{X: -30, Y: 30}}} // too far to be given backups
	sc.SiteCatalogs = true
	return beginFed(t, sc)
}

func (s story) travel(to int, mates ...int) {
	party := append(mates, traveller)
	s.walk(mobility.Point{X: 10_000}, party...)
	s.RunFor(time.Minute)
	s.walk(siteAt(to), party...)
	s.RunFor(15 * time.Second)
}

func (s story) expectFewNames(device, first int) {
	s.T.Helper()
	known := 0
	for number := first; number < first+namesAtASite; number++ {
		if s.listedAt(device, number) != 0 {
			known++
		}
	}
	if known > 10 {
		s.T.Fatalf("at %v, device %d has learned %d of the other site's names", s.Now(), device, known)
	}
}

func TestACourierBringsAnotherSiteOnlyTheNamesThatAreOfUseThere(t *testing.T) { // bug 3560
	longtest.Slow(t)
	t.Parallel()
	const carried, readLater, editedMeanwhile, ofTheEast = 1, 2, 3, namesAtASite
	s := sitesWithManyNames(t)
	s.Get(traveller, carried)
	s.travel(1)
	s.expectFewNames(eastReader, 0)
	s.Expect(s.ReadPatiently(traveller, readLater), record.OK)
	s.Expect(s.ReadPatiently(traveller, ofTheEast), record.OK)
	s.Play(eastVan, scenario.Unlink)
	s.RunFor(80 * time.Second)
	s.Expect(s.ReadPatiently(eastReader, carried), record.OK)

	s.Play(traveller, scenario.Kill, scenario.Start)
	s.RunFor(30 * time.Second)
	s.expectFewNames(eastReader, 0)

	edit := s.Save(owner, editedMeanwhile)
	s.travel(0)
	s.expectFewNames(westVan, ofTheEast)
	s.expectLatest(edit, traveller)
	s.End()
}

// The courier has only the edit's name, and has stowed it.
func TestACourierStillTellsASiteWithNoLinkOfTheSuccessorsOfItsCopies(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	s := sitesWithManyNames(t)
	s.Expect(s.ReadPatiently(eastReader, 0), record.OK)
	s.Play(eastVan, scenario.Unlink)
	s.Play(traveller, scenario.Kill)
	edit := s.Save(owner, 0)
	s.RunFor(20 * time.Second)
	s.Play(traveller, scenario.Start)
	s.RunFor(20 * time.Second)
	if s.travel(1); s.listedAt(eastReader, 0) != edit.Version {
		t.Errorf("the east lists version %d, and not %d", s.listedAt(eastReader, 0), edit.Version)
	}
	s.expectFewNames(eastReader, 0)
	s.End()
}

func TestTwoCouriersTogetherBringAnotherSiteOnlyTheNamesThatAreOfUseThere(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	s := sitesWithManyNames(t)
	s.travel(1, travellersMate)
	s.expectFewNames(eastReader, 0)
	s.travel(0, travellersMate)
	s.expectFewNames(westVan, namesAtASite)
	s.End()
}

func TestTwoCouriersBringACrewThatHasNoLinkInReachOnlyTheNamesThatAreOfUseThere(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	s := sitesWithManyNames(t)
	s.Play(eastVan, scenario.Unlink)
	s.travel(1, travellersMate)
	s.T = knownbug.Always(t, 3562, "of the other site's names$")
	s.expectFewNames(eastReader, 0)
}
