package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// theBase joins the west and the east, and tells each only its share of the news.
const theBase = 8

func namedSites(spacingM float64, sizes ...int) *scenario.Scenario {
	sc := twoSites(spacingM, sizes...)
	sc.Links = nil
	sc.SetSite("west", 0, 4)
	sc.SetSite("east", 4, 4)
	sc.SetSite(item.AllSites, addBase(sc, westVan, eastVan), 1)
	return sc
}

func beginFed(t *testing.T, sc *scenario.Scenario) story {
	s := onDemand(t, sc)
	s.RunFor(15 * time.Second)
	return s
}

func (s story) expectLatest(write *sim.Call, devices ...int) {
	s.T.Helper()
	for _, device := range devices {
		if got := s.Expect(s.ReadPatiently(device, int(write.Item)), record.OK); got.Digest != write.Digest {
			s.T.Fatalf("at %v, device %d gave version %d, after %d was saved", s.Now(), device, got.Version, write.Version)
		}
	}
}

func (s story) expectUnheard(device int, write *sim.Call) {
	s.T.Helper()
	if s.listedAt(device, int(write.Item)) >= write.Version {
		s.T.Fatalf("at %v, device %d has news of item %d, which nobody at its site holds", s.Now(), device, write.Item)
	}
}

func TestNewsStaysAtItsSiteUnlessItIsUrgentOrHeldThere(t *testing.T) {
	t.Parallel()
	for name, spacingM := range map[string]float64{"in one place": simtest.Together, "three hops from each van": simtest.Hop} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const held, unread, fresh, hazard = 0, 1, 2, 3
			sc := namedSites(spacingM, notes(4, 2000)...)
			sc.Items[fresh].Exists, sc.Items[hazard].Urgent = false, true
			s := beginFed(t, sc)
			s.Expect(s.ReadPatiently(eastReader, held), record.OK)
			for range 3 { // each answer promises one successor
				s.awaitNews(20*time.Second, eastReader, s.Save(owner, held))
				s.Expect(s.ReadPatiently(eastReader, held), record.OK)
				s.RunFor(5 * time.Second)
			}
			edit, made := s.Save(owner, unread), s.Save(owner, fresh)
			s.awaitNews(20*time.Second, eastReader, s.Save(owner, hazard))
			s.awaitNews(20*time.Second, theBase, made)
			s.RunFor(90 * time.Second)
			s.expectUnheard(eastVan, edit)
			s.expectUnheard(eastVan, made)
			if s.Status(eastReader).Behind {
				t.Error("a site that has its whole share calls itself behind")
			}
			s.expectLatest(edit, eastReader)
			s.expectLatest(made, eastReader)
			s.EndTogether()
		})
	}
}

// The east has long been linked to the edit, and has never heard of it. So the courier's minute is not theirs.
func TestACouriersOutdatedCopyIsNotServedAtASiteThatHasNoNewsOfIt(t *testing.T) {
	t.Parallel()
	const courier = 2
	sc := namedSites(simtest.Together, 2000)
	sc.Items[0].Exists = false
	s := beginFed(t, sc)
	s.Save(owner, 0)
	s.Get(courier, 0)
	s.walk(mobility.Point{X: 10_000}, courier)
	edit := s.Save(owner, 0)
	s.RunFor(3 * time.Minute)
	s.expectUnheard(eastVan, edit)
	s.Paths[1].Queued = [2]time.Duration{4 * time.Second, 4 * time.Second} // so the body is there before the answer
	s.Place(courier, siteAt(1))
	for range 300 {
		s.Read(eastReader, eastReader, 0) // the checker judges each
		s.RunFor(100 * time.Millisecond)
	}
	s.expectLatest(edit, eastReader, courier)
	s.End()
}

func TestAnAnswerDoesNotOutliveItsBasesRun(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string][]scenario.FaultKind{"restart": {scenario.Kill, scenario.Start}, "lost disk": {scenario.Kill, scenario.Wipe, scenario.Start}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := beginFed(t, namedSites(simtest.Together, 2000))
			s.Expect(s.ReadPatiently(eastReader, 0), record.OK)
			s.Play(theBase, restart...)
			s.RunFor(time.Second)
			s.awaitLinks()
			s.RunFor(30 * time.Second)
			edit := s.Save(owner, 0)
			s.awaitNews(20*time.Second, eastReader, edit)
			s.RunFor(time.Minute)
			s.expectLatest(edit, eastReader)
			s.End()
		})
	}
}

func TestAPromisedSuccessorReachesAVanThatWasOffWhenItCame(t *testing.T) {
	t.Parallel()
	s := beginFed(t, namedSites(simtest.Together, 2000, 2000))
	s.Expect(s.ReadPatiently(eastReader, 0), record.OK)
	s.Play(eastVan, scenario.Kill, scenario.Wipe) // or it would ask about its own copy
	edit, unread := s.Save(owner, 0), s.Save(owner, 1)
	s.RunFor(30 * time.Second)
	s.Play(eastVan, scenario.Start)
	s.awaitNews(30*time.Second, eastReader, edit)
	s.RunFor(time.Minute)
	s.expectUnheard(eastVan, unread)
	s.End()
}

// The base's own link to the west is behind, so it has no successor to tell of.
func TestAnAnsweredCopyIsRefusedWhileItsSuccessorIsStuckOnTheWayToTheBase(t *testing.T) {
	t.Parallel()
	const hazard = manyNames - 1
	sc := namedSites(simtest.Together, notes(manyNames, 200)...)
	for n := range hazard {
		sc.Items[n].Name, sc.Items[n].Exists = fmt.Sprintf("%03d%s", n, strings.Repeat("x", 250)), false
	}
	sc.Links[0] = slowest(westVan, theBase)
	sc.Items = append(sc.Items, scenario.Item{Owner: eastVan, Name: "roster", Bytes: 200, Exists: true})
	s := beginFed(t, sc)
	s.Expect(s.ReadPatiently(eastReader, hazard), record.OK)
	s.Play(westVan, scenario.Unlink)
	s.editMany(0, hazard)
	edit := s.Save(owner, hazard)
	s.RunFor(time.Minute)
	s.Play(westVan, scenario.Relink)
	s.RunFor(time.Minute)
	if reason := s.Await(s.Read(eastReader, eastReader, hazard)).ReadResult.Reason; reason != core.CatchingUp {
		t.Fatalf("a read of the answered copy gave the reason %q", reason)
	}
	s.Get(eastReader, manyNames) // the doubt is of the west's owner alone
	s.Within(3*time.Minute, "the east has the edit", func() bool { return s.listedAt(eastReader, hazard) >= edit.Version })
	s.Within(15*time.Second, "its doubt has ended", func() bool { return !s.Status(eastReader).Behind })
	s.expectLatest(edit, eastReader)
	s.End()
}

// Here it is the east's link that is behind, with the successors of other copies.
func TestAnAnsweredCopyIsRefusedWhileItsSuccessorWaitsForTheLink(t *testing.T) {
	t.Parallel()
	const hazard = manyNames - 1
	sc := namedSites(simtest.Together, notes(manyNames, 200)...)
	for n := range hazard {
		sc.Items[n].Name, sc.Items[n].Exists, sc.Items[n].Owner = fmt.Sprintf("%03d%s", n, strings.Repeat("x", 250)), false, colleague
	}
	sc.SetSite("", colleague, 1)
	sc.Links[1] = slowest(eastVan, theBase)
	s := beginFed(t, sc)
	s.Expect(s.ReadPatiently(eastReader, hazard), record.OK)
	s.Play(eastVan, scenario.Unlink)
	s.editMany(0, hazard)
	edit := s.Save(owner, hazard)
	s.RunFor(time.Minute)
	s.Play(eastVan, scenario.Relink)
	s.expectNoOldVersion(eastReader, edit)
	s.End()
}

func TestASiteWithNoLinkServesWhatItHasAndSaysWhatItCannotKnow(t *testing.T) {
	t.Parallel()
	sc := namedSites(simtest.Together, 2000, 2000)
	sc.Items[1].Exists = false
	s := beginFed(t, sc)
	s.Expect(s.ReadPatiently(eastReader, 0), record.OK)
	expectUnasked := func(owner string, want core.Reach) {
		if reach := s.Node(eastReader).List(s.Clock(eastReader), core.Query{Owner: owner, UrgentOnly: true}).Sites; reach != want {
			t.Errorf("at %v, a listing of the urgent items of %q has the reach %d", s.Now(), owner, reach)
		}
	}
	expectUnasked("", core.ReachWhole)
	s.Play(eastVan, scenario.Unlink)
	s.Save(owner, 1)
	for round := range 20 {
		s.Get(eastReader, 0)
		if s.RunFor(5 * time.Second); round > 3 {
			expectUnasked("", core.ReachApart)
			expectUnasked(s.NameOf(eastMate), core.ReachWhole)
		}
	}
	if got := s.Await(s.Read(eastReader, eastReader, 1)).ReadResult; got.Reason != core.UnknownItem || !strings.Contains(got.Detail, "another site") {
		t.Errorf("a read of the west's new item gave %q, %q", got.Reason, got.Detail)
	}
	if reach := s.listAbroad(eastReader, core.Selection{}); reach != core.ReachApart {
		t.Errorf("a listing has the reach %d", reach)
	}
	if reach := s.listAbroad(eastReader, core.Selection{Owner: s.NameOf(eastMate)}); reach != core.ReachWhole {
		t.Errorf("a listing of an owner of its own site has the reach %d", reach)
	}
	s.End()
}

func (s story) listAbroad(device int, selection core.Selection) core.Reach {
	return s.askSites(device, core.Query{Prefix: selection.Prefix, Owner: selection.Owner})
}

func TestAListingBringsTheOtherSitesItemsThatItSelects(t *testing.T) {
	t.Parallel()
	sc := namedSites(simtest.Hop, notes(4, 500)...)
	sc.Radio.Loss, sc.Radio.Fade = 0, 0
	for n, name := range []string{"victims/edited", "victims/new", "victims/deleted", "other"} {
		sc.Items[n].Name, sc.Items[n].Exists = name, n != 1
	}
	s := beginFed(t, sc)
	selected := []*sim.Call{s.Save(owner, 0), s.Save(owner, 1), s.Expect(s.Delete(owner, owner, 2), record.Saved)}
	other := s.Save(owner, 3)
	s.RunFor(time.Minute)
	s.expectUnheard(eastReader, selected[0])
	if reach := s.listAbroad(eastReader, core.Selection{Prefix: "victims/"}); reach != core.ReachWhole {
		t.Fatalf("the listing has the reach %d", reach)
	}
	for _, write := range selected {
		s.awaitNews(0, eastReader, write)
	}
	s.expectUnheard(eastVan, other)
	s.End()
}

func TestAListingOfOneTooManySaysSo(t *testing.T) {
	t.Parallel()
	s := beginFed(t, namedSites(simtest.Together, notes(core.MaxListedAbroad+1, 40)...))
	s.awaitNews(20*time.Second, theBase, s.editMany(0, 100))
	if reach := s.listAbroad(eastReader, core.Selection{}); reach != core.ReachTooMany {
		t.Errorf("the listing has the reach %d", reach)
	}
	s.End()
}

func TestAKeepFollowsTheOtherSitesNewItems(t *testing.T) {
	t.Parallel()
	sc := namedSites(simtest.Together, 2000)
	sc.Items[0].Exists = false
	s := story{simtest.Begin(t, sc)}
	s.awaitLinks()
	selection := core.Selection{Prefix: sc.Items[0].Name}
	if _, err := s.Node(eastReader).Keep(s.Clock(eastReader), selection); err != nil {
		t.Fatal(err)
	}
	s.RunFor(30 * time.Second)
	made := s.Save(owner, 0)
	s.Within(time.Minute, "it has the item", func() bool { return slices.Contains(s.Holds(eastReader, 0), made.Version) })
	s.Within(20*time.Second, "the keep is ready", func() bool { return s.Node(eastReader).Readiness(s.Clock(eastReader), selection).Ready() })
	s.End()
}

func TestAVisitorThatLosesItsDiskGetsItsItemsBack(t *testing.T) {
	t.Parallel()
	sc := namedSites(simtest.Together, 2000)
	sc.Items[0].Exists = false
	s := beginFed(t, sc)
	made := s.Save(owner, 0)
	s.RunFor(30 * time.Second)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.Place(owner, siteAt(1))
	s.Play(owner, scenario.Start)
	s.Within(time.Minute, "it has its item", func() bool { return slices.Contains(s.Holds(owner, 0), made.Version) })
	s.expectLatest(s.Save(owner, 0), eastReader, owner)
	s.End()
}

// The second base never hears of the west's edits, and its word still reaches the west.
func TestSitesAreServedThroughTwoBasesThatOnlyASiteJoins(t *testing.T) {
	t.Parallel()
	sc := namedSites(simtest.Together, 2000)
	addSite(sc, 2, 3, simtest.Together)
	const northVan, northReader = theBase + 1, theBase + 3
	sc.SetSite("north", northVan, 3)
	sc.SetSite(item.AllSites, addBase(sc, eastMate, northVan), 1)
	s := beginFed(t, sc)
	for range 2 {
		edit := s.Save(owner, 0)
		s.RunFor(70 * time.Second)
		s.expectLatest(edit, colleague, northReader)
	}
	s.End()
}

func TestAVanThatRestartsDoesNotCompareItsOwnItemsOneByOneWithABaseThatHasMore(t *testing.T) {
	t.Parallel()
	const own, far = 3000, 400
	sc := namedSites(simtest.Together, notes(own+far, 40)...)
	for n := range sc.Items {
		if sc.Items[n].Exists = n >= far; n >= far {
			sc.Items[n].Owner = eastMate
		}
	}
	s := beginFed(t, sc)
	s.awaitNews(time.Minute, theBase, s.editMany(0, far))
	before := s.Paths[1].Carried
	s.Play(eastVan, scenario.Kill, scenario.Start)
	s.RunFor(15 * time.Second)
	if carried := s.Paths[1].Carried[0] + s.Paths[1].Carried[1] - before[0] - before[1]; carried > 10_000 || s.Status(eastVan).Behind {
		t.Errorf("the link has carried %d bytes, and behind is %t", carried, s.Status(eastVan).Behind)
	}
	s.End()
}

func TestAFollowUpComesUnaskedToTheSiteOfItsRecord(t *testing.T) {
	t.Parallel()
	sc := namedSites(simtest.Together, 100, 100)
	sc.Items[0].Owner = eastMate
	sc.Items[1].Name, sc.Items[1].Exists = sc.Items[0].Name+"/@"+sc.NameOf(eastMate)+"/evacuated", false
	s := beginFed(t, sc)
	s.awaitNews(20*time.Second, eastReader, s.Save(owner, 1))
	s.End()
}

// The middle's van lacks nothing of its share, and says so to both bases. That is no word on the news that the second is owed by the first.
func TestAVanThatHasItsShareClearsNoDoubtBetweenTwoBases(t *testing.T) {
	t.Parallel()
	const hazard, middleVan = manyNames - 1, theBase + 1
	sc := namedSites(simtest.Together, notes(manyNames, 200)...)
	for n := range hazard {
		sc.Items[n].Name, sc.Items[n].Exists = fmt.Sprintf("%03d%s", n, strings.Repeat("x", 250)), false
	}
	addSite(sc, 2, 2, simtest.Together)
	sc.SetSite("middle", middleVan, 2)
	sc.Links = []scenario.Link{satellite(westVan, theBase), satellite(middleVan, theBase)}
	second := addBase(sc, middleVan, eastVan)
	sc.SetSite(item.AllSites, second, 1)
	sc.Links = append(sc.Links, slowest(second, theBase))
	s := beginFed(t, sc)
	s.Play(middleVan, scenario.Unlink) // or it would be asked for the item too, and be promised the edit
	s.RunFor(2 * time.Minute)
	s.Expect(s.ReadPatiently(eastReader, hazard), record.OK)
	s.RunFor(time.Minute)
	s.Play(middleVan, scenario.Relink)
	s.awaitLinks()
	s.Play(westVan, scenario.Unlink)
	s.editMany(0, hazard)
	edit := s.Save(owner, hazard)
	s.Play(westVan, scenario.Relink)
	s.expectNoOldVersion(eastReader, edit)
	s.End()
}

// The edit has used up the promise, and no want for it gets to the van, as on busy air.
func TestADeletionErasesARetiredCopyAtAnotherSite(t *testing.T) {
	t.Parallel()
	s := beginFed(t, namedSites(simtest.Together, 20_000))
	drive := func(to int) {
		s.walk(mobility.Point{X: 10_000}, eastReader)
		s.RunFor(time.Minute)
		s.walk(siteAt(to), eastReader)
	}
	drive(0)
	s.Expect(s.ReadPatiently(eastReader, 0), record.OK)
	s.Drop = func(frame medium.Delivery, to int) bool { return to == eastVan && s.carriesKind(frame, wire.Wants) }
	drive(1)
	s.awaitNews(20*time.Second, eastReader, s.Save(owner, 0))
	s.RunFor(30 * time.Second)
	s.awaitNews(time.Minute, eastReader, s.Expect(s.Delete(owner, owner, 0), record.Saved))
	s.RunFor(time.Minute)
	s.End()
}
