package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/longtest"
)

func TestThePictureAndDeletionsComeUnaskedHoweverManyThereAre(t *testing.T) { // bugs 3040, 3042, 3045
	longtest.Slow(t)
	t.Parallel()
	const victim, chat, deleted, other, marker, oldMarker = 0, 1, 2, 3, 4, 5
	sc := namedSites(simtest.Together, notes(20_000, 40)...)
	for n := range sc.Items {
		sc.Items[n].Name = fmt.Sprintf("tak/%05d", n)
	}
	for n, name := range []string{"records/victim/7", "tak-chat/14/a", "notes/deleted", "notes/other"} {
		sc.Items[n].Name = name
	}
	for n := 100; n < 500; n++ { // which only the base will have, so that any range of keys that they share with the picture differs
		sc.Items[n].Name, sc.Items[n].Exists = fmt.Sprint("notes/", n), false
	}
	sc.Items[marker].Exists = false
	s := beginFed(t, sc)
	unasked := s.Save(owner, other)
	for range 3 {
		for _, number := range []int{victim, chat, marker} {
			s.awaitNews(20*time.Second, eastReader, s.Save(owner, number))
		}
	}
	for _, number := range []int{deleted, oldMarker} {
		s.awaitNews(20*time.Second, eastReader, s.Expect(s.Delete(owner, owner, number), record.Saved))
	}
	s.expectUnheard(eastVan, unasked)
	if page := s.Node(eastReader).List(s.Clock(eastReader), core.Query{Prefix: "tak/", Limit: 1}); page.Behind() {
		t.Errorf("a listing of the markers has %+v", page.Coverage)
	}

	s.awaitNews(time.Minute, theBase, s.editMany(100, 400))
	before := s.Paths[1].Carried
	s.Play(eastVan, scenario.Kill, scenario.Start)
	s.RunFor(15 * time.Second)
	if carried := s.Paths[1].Carried[0] + s.Paths[1].Carried[1] - before[0] - before[1]; carried > 10_000 || s.Status(eastVan).Behind {
		t.Errorf("after a restart the link has carried %d bytes, and behind is %t", carried, s.Status(eastVan).Behind)
	}
	s.End()
}

func TestAnOwnerAtAnotherSiteWritesOnlyOnceItKnowsItsVersions(t *testing.T) { // bug 3043
	t.Parallel()
	const taken, doomed, edited, fresh = 0, 1, 2, 3
	for name, disk := range map[string]scenario.FaultKind{"empty disk": scenario.Wipe, "old disk": scenario.Rollback} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := namedSites(simtest.Together, notes(4, 200)...)
			for n := range sc.Items {
				sc.Items[n].Exists = false
			}
			sc.Links[1].RoundTrip = 2 * time.Second
			s := beginFed(t, sc)
			first := s.Save(owner, edited)
			s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
			s.RunFor(5 * time.Second)
			for _, number := range []int{taken, doomed, edited} {
				s.Save(owner, number)
			}
			s.RunFor(70 * time.Second)
			s.Play(owner, scenario.Kill, disk)
			s.Place(owner, siteAt(1))
			s.Play(owner, scenario.Start)
			again, gone, edit, made := s.Edit(owner, taken), s.Delete(owner, owner, doomed), s.Edit(owner, edited), s.Edit(owner, fresh)
			again.WriteRequest.IfAbsent, edit.WriteRequest.IfMatch, made.WriteRequest.IfAbsent = true, item.Version(first.Version), true
			for _, call := range []*sim.Call{again, gone, edit, made} {
				call.WriteRequest.Wait = 20 * time.Second
			}
			s.Expect(again, record.NotSaved)
			s.Expect(edit, record.NotSaved)
			s.Expect(gone, record.Saved)
			s.Expect(made, record.Saved)
		})
	}
}

func TestAnUrgentItemEndsAtOtherSitesThoughTheBaseHasRestarted(t *testing.T) { // bug 3046
	t.Parallel()
	for name, end := range map[string]func(s story) *sim.Call{
		"deleted": func(s story) *sim.Call { return s.Delete(owner, owner, 0) },
		"calmed": func(s story) *sim.Call {
			edit := s.Edit(owner, 0)
			edit.WriteRequest.Type = item.MediaType(edit.WriteRequest.Type)
			return edit
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := namedSites(simtest.Together, 2000)
			sc.Items[0].Exists, sc.Items[0].Urgent = false, true
			s := beginFed(t, sc)
			s.Play(eastVan, scenario.Unlink)
			warning := s.Save(owner, 0)
			s.RunFor(20 * time.Minute) // so that nobody is bound to fetch it
			s.Play(eastVan, scenario.Relink)
			s.awaitNews(time.Minute, eastReader, warning)
			if s.RunFor(20 * time.Second); len(s.Holds(eastVan, 0)) > 0 {
				t.Fatal("the van holds it, so this shows nothing")
			}
			s.Play(theBase, scenario.Kill)
			ended := s.Expect(end(s), record.Saved)
			s.Play(theBase, scenario.Start)
			s.awaitNews(time.Minute, eastReader, ended)
		})
	}
}

func TestAnAreaLosesAnItemThatHasLeftIt(t *testing.T) { // bug 3049
	t.Parallel()
	sc := namedSites(simtest.Together, 2000)
	sc.Items[0].Exists = false
	s, area := beginFed(t, sc), core.Query{Near: twoPlaces[0], WithinM: 500}
	saveAt := func(place item.Place) {
		edit := s.Edit(owner, 0)
		edit.WriteRequest.Place = place
		s.awaitNews(20*time.Second, theBase, s.Expect(edit, record.Saved))
		s.RunFor(5 * time.Second)
	}
	lists := func(items int) func() bool {
		return func() bool {
			s.askSites(eastReader, area)
			page := s.Node(eastReader).List(s.Clock(eastReader), area)
			return len(page.Items) == items && !page.Behind()
		}
	}
	saveAt(twoPlaces[0])
	s.Within(20*time.Second, "the east lists it", lists(1))
	saveAt(twoPlaces[0]) // which uses up the promise
	saveAt(twoPlaces[1])
	s.Within(time.Minute, "it has left the area", lists(0))
}

func TestConflictsOfNamesThatASiteLacksAreToldAtOnceAndLeaveItsLinkIdle(t *testing.T) { // bug 3044
	t.Parallel()
	const conflicts = 40
	sc := namedSites(simtest.Together, notes(conflicts, 100)...)
	for n := range sc.Items {
		sc.Items[n].Exists = false
	}
	s := beginFed(t, sc)
	s.walk(hill, colleague)
	s.editMany(0, conflicts)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.walk(hill, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	s.editMany(0, conflicts)
	s.walk(camp, owner, colleague)
	s.RunFor(2 * time.Minute)
	before := s.Paths[1].Carried
	s.RunFor(time.Minute)
	if carried := s.Paths[1].Carried[0] + s.Paths[1].Carried[1] - before[0] - before[1]; carried > 24_000 {
		t.Errorf("the idle link has carried %d bytes in a minute", carried)
	}
	for number := range 5 {
		if got := s.Expect(s.ReadPatiently(eastReader, number), record.OK); got.ReadResult.Displaced == 0 {
			t.Errorf("the first read of item %d does not tell of its displaced version", number)
		}
	}
}

func TestReadyAtASiteWithNoLinkSaysThatItMayLackOtherSitesItems(t *testing.T) { // bug 3048
	t.Parallel()
	s := beginFed(t, namedSites(simtest.Together, 2000))
	s.Expect(s.ReadPatiently(eastReader, 0), record.OK)
	s.askSites(eastReader, core.Query{})
	if r := s.Node(eastReader).Readiness(s.Clock(eastReader), core.Selection{}); !r.Ready() || r.Behind() {
		t.Errorf("with a link, it is %+v", r)
	}
	s.Play(eastVan, scenario.Unlink)
	for range 4 {
		s.RunFor(25 * time.Second)
		if r := s.Node(eastReader).Readiness(s.Clock(eastReader), core.Selection{}); !r.Ready() || !r.Behind() {
			t.Errorf("at %v, with no link, it is %+v", s.Now(), r)
		}
	}
}

func TestTooManyAreWholeOnceAllHaveCome(t *testing.T) { // bug 3045
	t.Parallel()
	s := beginFed(t, manyMaps())
	last := s.editMany(0, 100)
	s.awaitNews(20*time.Second, theBase, last)
	s.Within(time.Minute, "the listing is whole", func() bool { return s.askSites(eastReader, core.Query{}) == core.ReachWhole })
	s.awaitNews(0, eastReader, last)
}

func (s story) sitesReach(device int) core.Reach {
	return s.Node(device).List(s.Clock(device), core.Query{Limit: 1}).Sites
}

func TestADeviceWithNoHomeKnowsThatItHasOnlyAShareUntilItHasBeenWithABase(t *testing.T) { // bugs 3244, 3252
	t.Parallel()
	sc := namedSites(simtest.Together, 100)
	sc.SetSite("", eastReader, 1)
	sc.Specials[0].NoRadio, sc.Items[0].Exists = false, false
	s := beginFed(t, sc)
	made := s.Save(owner, 0)
	expect := func(want core.Reach, devices ...int) {
		t.Helper()
		for _, device := range devices {
			if got := s.sitesReach(device); got != want {
				t.Errorf("at %v, device %d has the reach %d", s.Now(), device, got)
			}
		}
	}
	s.Play(eastVan, scenario.Unlink)
	s.RunFor(90 * time.Second)
	s.Play(eastReader, scenario.Kill, scenario.Start)
	s.RunFor(10 * time.Second)
	expect(core.ReachApart, eastReader, eastMate)

	s.walk(siteAt(9), eastReader, eastMate)
	s.awaitNews(time.Minute, eastReader, made)
	s.RunFor(2 * time.Minute)
	expect(core.ReachWhole, eastReader, eastMate)
	s.walk(hill, eastReader, eastMate)
	s.RunFor(30 * time.Second)
	expect(core.ReachWhole, eastReader)
	expect(core.ReachApart, eastMate)
}

func TestACourierFromAnotherLinkedSiteStopsNoReads(t *testing.T) { // bug 1923
	t.Parallel()
	const far, own = 0, 1
	sc := namedSites(simtest.Together, 2000, 2000)
	sc.Items[own].Owner = eastMate
	s := beginFed(t, sc)
	s.Expect(s.ReadPatiently(eastReader, far), record.OK)
	s.Get(eastReader, own)
	s.RunFor(2 * time.Minute)
	s.Place(colleague, siteAt(1))
	for range 70 {
		for _, number := range []int{far, own} {
			if got := s.peek(eastReader, number); !got.Served() {
				t.Fatalf("at %v, item %d is refused as %v", s.Now(), number, got.Outcome)
			}
		}
		s.RunFor(time.Second)
	}
	s.awaitNews(20*time.Second, eastReader, s.Save(owner, far))
	s.End()
}
