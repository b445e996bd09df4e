package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

// askLibrary asks as the API does, about a selection that has nothing to do with it.
func (s story) askLibrary(device int) core.Library {
	s.askReady(device, core.Selection{Prefix: "none/"})
	return s.Node(device).Library(s.Clock(device))
}

func TestACrewsShareOfTheIncidentCountsOnlyMembersThatAnswer(t *testing.T) {
	t.Parallel()
	sc := crew(0)
	sc.CopyBudgetBytes = 300_000 // no room for copies of the others' items
	members, others := addCrew(sc, 3, camp), addCrew(sc, 2, mobility.Point{X: 30})
	var items []int
	for _, device := range append(others[:2:2], members...) {
		items = append(items, addItems(sc, device, "maps/", 4, 100_000)...)
	}
	s := begin(t, sc)
	s.RunFor(time.Minute)
	check := func(when string, counted []int) int {
		t.Helper()
		l, held := s.askLibrary(members[0]), len(items)-s.lacking(counted, items)
		if l.Behind() || l.All.Items != len(items) || l.InCrew.Items != held || l.InCrew.Bytes != int64(held)*100_000 {
			t.Fatalf("%s: %+v, and the disks have %d of %d", when, l, held, len(items))
		}
		return held
	}
	alone := check("with no crew", members[:1])
	s.nameCrew(members)
	s.RunFor(5 * time.Second)
	together := check("with a crew", members)
	s.Play(members[1], scenario.Kill)
	s.Play(members[2], scenario.Kill)
	s.RunFor(4 * time.Second)
	if check("with silent members", members[:1]); alone >= together || together == len(items) {
		t.Errorf("the story shows nothing: %d alone, and %d together", alone, together)
	}
}

func TestACrewWithFullCachesCompletesItsLibraryAndKeepsIt(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	away := mobility.Point{X: 2000}
	sc := crew(0)
	sc.CopyBudgetBytes = 2_200_000 // a little over half of the items
	members, office, couriers := addCrew(sc, 4, camp), addCrew(sc, 2, mobility.Point{X: 30}), addCrew(sc, 2, away)
	read := append(addItems(sc, office[0], "notes/", 100, 10_000), addItems(sc, office[1], "notes/", 100, 10_000)...)
	unread := append(addItems(sc, couriers[0], "plans/", 40, 10_000), addItems(sc, couriers[1], "plans/", 40, 10_000)...)
	s := begin(t, sc)
	s.readOften(4, read, members...)
	s.walk(mobility.Point{X: -2000}, office...)
	s.readOften(4, read, members...)
	if lacked := s.lacking(members, unread); lacked != len(unread) {
		t.Fatalf("it lacks only %d before the couriers come", lacked)
	}
	for range 3 { // too briefly to be of its group
		s.walk(mobility.Point{X: 40}, couriers...)
		s.readOften(1, read, members...)
		s.walk(away, couriers...)
		s.readOften(2, read, members...)
	}
	marked := s
	marked.T = knownbug.Expect(t, 1988, `^crew \[0 1 2 3\] lacks [1-7] of 280 items$`)
	marked.expectLibraries(members)
	before := s.heldAmong(members...)
	s.readOften(15, read, members...)
	for n, copies := range s.heldAmong(members...) {
		if copies == 0 && before[n] > 0 {
			t.Errorf("the crew has lost its last copy of item %d", n)
		}
	}
}
