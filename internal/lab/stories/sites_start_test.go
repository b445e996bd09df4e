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

// A start on an old disk must wait for every link, since only one of them may lead to what it has forgotten.

// The last item is the starter's, and the others are the west site's.
const manySurveys, roster = 200, 200

// forgetful has a device save its roster twice, and the west site edit everything. It then has a disk from between
// the two, and is about to start. The east site has been cut off since then, and its link is the quicker.
func forgetful(t *testing.T, westBitsPerS int, hasRadio bool) (s story, starter int, old, latest *sim.Call) {
	t.Parallel()
	sc := sitesWithLongNames(manySurveys + 1)
	if starter = eastVan; !hasRadio {
		starter = addBase(sc)
		sc.Links = []scenario.Link{satellite(westVan, starter), satellite(eastVan, starter)}
	}
	sc.Links[0].BitsPerS = westBitsPerS
	sc.Items[roster].Owner, sc.Items[roster].Exists = starter, false
	for n := range manySurveys {
		sc.Items[n].Exists = false // so that their news has their long names
	}
	s = onDemand(t, sc)
	old = s.Save(starter, roster)
	s.awaitNews(time.Minute, eastReader, old)
	s.Play(starter, scenario.Kill, scenario.Snapshot)
	east := []int{eastReader, eastMate, eastMate + 1, eastVan}
	if hasRadio {
		east = east[:3]
		s.Place(eastReader, hill)
		s.Place(eastMate, hill)
		s.Place(eastMate+1, hill)
		s.Place(colleague, siteAt(1)) // it takes the backup, and then the news, to the west
	} else {
		s.Paths[1].Cut = true
	}
	s.Play(starter, scenario.Start)
	s.RunFor(20 * time.Second)
	latest = s.Save(starter, roster)
	s.awaitNews(time.Minute, owner, latest)
	s.Play(starter, scenario.Kill, scenario.Rollback)
	s.Place(colleague, beside(camp, colleague))
	s.RunFor(20 * time.Second)
	for _, device := range east {
		s.Place(device, beside(siteAt(1), device-eastReader))
	}
	s.editMany(0, manySurveys)
	s.Paths[len(s.Paths)-1].Cut = false
	s.Play(starter, scenario.Start)
	return s, starter, old, latest
}

func TestAStartOnAnOldDiskWaitsForItsSlowestLink(t *testing.T) { // bugs 1040, 1043
	for name, c := range map[string]struct {
		bitsPerS int
		hasRadio bool
		lateBy   time.Duration
	}{
		"a base":                                {32_000, false, 0},
		"a base whose link takes over a minute": {9600, false, 0},
		"a van beside stale neighbours":         {32_000, true, 0},
		"a base that is dialled again late":     {32_000, false, 9 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s, starter, old, latest := forgetful(t, c.bitsPerS, c.hasRadio)
			s.Paths[0].Cut = c.lateBy > 0
			write := s.Edit(starter, roster)
			write.WriteRequest.IfMatch, write.WriteRequest.SentOver, write.WriteRequest.Wait = item.Version(old.Version), item.Version(old.Version), 2*time.Minute
			s.RunFor(c.lateBy)
			s.Paths[0].Cut = false
			for client, served := 100, false; !served; client++ { // none has a floor above 0
				read := s.Await(s.Read(client, starter, roster))
				if served = read.Served(); served && read.Version != latest.Version {
					t.Fatalf("at %v it served version %d, after it had saved %d", s.Now(), read.Version, latest.Version)
				} else if client > 200 {
					t.Fatalf("it still answers %v", read.Outcome)
				}
				s.RunFor(time.Second)
			}
			if s.Await(write).Outcome == record.Saved {
				t.Error("it saved a write on the condition that the old version was the latest")
			}
			s.End()
		})
	}
}

func TestLinkedDevicesThatStartTogetherGetLevel(t *testing.T) {
	s, _ := ringOfLinks(t)
	for device := range s.Identities {
		s.Play(device, scenario.Kill, scenario.Start)
	}
	for device := range s.Identities {
		s.Within(20*time.Second, "all are level", func() bool { return s.Status(device).Level })
	}
	s.End()
}

func TestAStartWaitsOnlyBrieflyForALinkThatIsDown(t *testing.T) {
	t.Parallel()
	s := onDemand(t, twoSites(10, 1000))
	s.Paths[0].Cut = true
	s.Play(westVan, scenario.Kill, scenario.Start)
	s.Within(7*time.Second, "the dialler is level", func() bool { return s.Status(westVan).Level })
	s.RunFor(time.Minute) // until the listener's disk knows of it
	s.Play(eastVan, scenario.Kill, scenario.Start)
	s.Within(17*time.Second, "the listener is level", func() bool { return s.Status(eastVan).Level })
	if links := s.Status(eastVan).Uplinks; len(links) != 1 || links[0].Working {
		t.Errorf("its links are %+v", links)
	}
	s.End()
}

func TestAListenerThatNobodyHasDialledWaitsNoLongerThanADialler(t *testing.T) {
	t.Parallel()
	s := story{simtest.Start(t, twoSites(10, 1000), sim.Options{})}
	s.Paths[0].Cut = true
	s.RunFor(time.Minute)
	s.Play(eastVan, scenario.Kill, scenario.Start)
	s.Within(7*time.Second, "it is level", func() bool { return s.Status(eastVan).Level })
}

func TestAStartWaitsForNewsThatItsFarEndStillLacks(t *testing.T) { // bugs 1260, 1730
	t.Parallel()
	t.Run("a base", func(t *testing.T) { startBehindAHubThatLacksNews(t, false) })
	t.Run("a lone van", func(t *testing.T) { startBehindAHubThatLacksNews(t, true) })
}

func startBehindAHubThatLacksNews(t *testing.T, hasRadio bool) {
	t.Parallel()
	sc := sitesWithLongNames(manySurveys + 1)
	sc.Links = nil
	hub := addBase(sc, westVan)
	base := addBase(sc, hub)
	sc.Specials[len(sc.Specials)-1].NoRadio = !hasRadio
	sc.Links[0].BitsPerS = core.MinLinkBitsPerSecond
	for n := range sc.Items {
		sc.Items[n].Exists = false
	}
	sc.Items[roster].Owner = base
	s := onDemand(t, sc)
	both := func(faults ...scenario.FaultKind) {
		s.Play(hub, faults...)
		s.Play(base, faults...)
	}
	s.RunFor(10 * time.Second)
	old := s.Save(base, roster)
	s.awaitNews(time.Minute, owner, old)
	both(scenario.Kill, scenario.Snapshot)
	both(scenario.Start)
	s.RunFor(20 * time.Second)
	s.awaitNews(time.Minute, owner, s.Save(base, roster))
	both(scenario.Kill, scenario.Rollback)
	s.editMany(0, manySurveys)
	both(scenario.Start)
	s.Within(3*time.Minute, "the base is level", func() bool { return s.Status(base).Level })
	if s.listedAt(base, roster) <= old.Version {
		t.Errorf("at %v it is level, and would write over its later version", s.Now())
	}
	if left := s.linkTo(westVan, hub).NewsToSend; left > 0 {
		t.Errorf("it is level, though its hub lacks the news of %d items", left)
	}
	s.Close()
}

// Bug 1260. The van's neighbour has an old disk too, so only the hub's backlog has the van's later roster.
func TestAVanAmongNeighboursWritesOnlyOnceItsFarEndHasItsNews(t *testing.T) {
	t.Parallel()
	sc := sitesWithLongNames(manySurveys + 1)
	sc.Links = nil
	hub := addBase(sc, westVan, eastVan)
	sc.Links[0].BitsPerS = core.MinLinkBitsPerSecond
	for n := range sc.Items {
		sc.Items[n].Exists = false
	}
	sc.Items[roster].Owner = eastVan
	for n := 0; item.KeyOf(sc.NameOf(eastVan), sc.Items[roster].Name)>>58 != 63; n++ { // a comparison finds the last keys last
		sc.Items[roster].Name = fmt.Sprint("roster", n)
	}
	s := onDemand(t, sc)
	all := func(faults ...scenario.FaultKind) {
		for _, device := range append(upTo(eastReader, eastVan+1), hub) {
			s.Play(device, faults...)
		}
	}
	s.RunFor(10 * time.Second)
	old := s.Save(eastVan, roster)
	s.awaitNews(time.Minute, owner, old)
	all(scenario.Kill, scenario.Snapshot)
	all(scenario.Start)
	s.RunFor(20 * time.Second)
	later := s.Save(eastVan, roster)
	s.awaitNews(time.Minute, owner, later)
	s.RunFor(10 * time.Second)
	all(scenario.Kill, scenario.Rollback)
	s.editMany(0, manySurveys)
	s.Play(hub, scenario.Wipe, scenario.Start)
	s.RunFor(15 * time.Second) // so that the west has queued all that the hub lacks
	for device := eastReader; device <= eastVan; device++ {
		s.Play(device, scenario.Start)
	}
	s.Within(time.Minute, "the van is level", func() bool { return s.Status(eastVan).Level })
	if s.listedAt(eastVan, roster) >= later.Version {
		t.Fatal("the news has come, so this shows nothing")
	}
	stale := s.Edit(eastVan, roster)
	stale.WriteRequest.IfMatch = item.Version(old.Version)
	s.Expect(stale, record.NotSaved)
	s.awaitNews(3*time.Minute, eastVan, later)
	s.Within(3*time.Minute, "it saves again", func() bool { return s.Await(s.Edit(eastVan, roster)).Outcome == record.Saved })
}

func TestWordOfADisplacedVersionDoesNotWaitForAllTheNews(t *testing.T) { // bug 1259
	t.Parallel()
	longtest.Slow(t)
	sc := sitesWithLongNames(manyNames + 1)
	for n := range sc.Items {
		sc.Items[n].Exists = false
	}
	sc.Links[0].BitsPerS = core.MinLinkBitsPerSecond
	s := onDemand(t, sc)
	s.Play(eastVan, scenario.Kill)
	s.displace(manyNames, 1)
	s.editMany(0, manyNames)
	s.Play(eastVan, scenario.Start)
	s.Within(time.Minute, "the van goes on", func() bool { return s.Status(eastVan).Level })
	if s.linkTo(westVan, eastVan).NewsToSend == 0 {
		t.Error("the link has caught up, so this shows nothing")
	}
	s.Close()
}

func (s story) expectLevelWithLatest(starter int, latest *sim.Call) {
	s.T.Helper()
	s.Within(5*time.Minute, "it is level", func() bool { return s.Status(starter).Level })
	if s.listedAt(starter, int(latest.Item)) < latest.Version {
		s.T.Errorf("at %v it is level, and would write over its later version", s.Now())
	}
}

func TestAStartWaitsForAllLinksOfATerminalThatComesUpLate(t *testing.T) { // bug 1289
	s, starter, _, latest := forgetful(t, 32_000, false)
	s.Paths[0].Cut, s.Paths[1].Cut, s.Paths[1].RoundTrip = true, true, 0
	s.RunFor(30 * time.Second)
	s.Paths[0].Cut, s.Paths[1].Cut = false, false
	s.expectLevelWithLatest(starter, latest)
	s.Close()
}

func TestAResetDoesNotEndAStartsWaitForItsOwnItems(t *testing.T) { // bug 1290
	t.Parallel()
	const rosters = 400
	sc := sitesWithLongNames(rosters)
	base := addBase(sc)
	sc.Links = []scenario.Link{satellite(base, westVan), satellite(base, eastVan)}
	for n := range sc.Items {
		sc.Items[n].Owner, sc.Items[n].Exists = base, false
	}
	s := onDemand(t, sc)
	s.Paths[1].Cut = true
	s.RunFor(30 * time.Second)
	s.editMany(0, rosters)
	s.Play(base, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Paths[0].Limit, s.Paths[1].Cut = core.MinLinkBitsPerSecond, false
	s.RunFor(time.Minute)
	s.Reset(s.Paths[0])
	s.Within(5*time.Minute, "it is level", func() bool { return s.Status(base).Level })
	for n := range rosters {
		if s.listedAt(base, n) == 0 {
			t.Fatalf("at %v it is level, and does not know its item %d", s.Now(), n)
		}
	}
	s.Close()
}

// beginBusyOutage returns once each site has saved thousands of notes with their slow link down.
func beginBusyOutage(t *testing.T, first ...func(_ story, vansItem int)) (_ story, vansItem int) {
	t.Parallel()
	longtest.Slow(t)
	const each = 4000
	sc := twoSites(10, notes(2*each+1, 20)...)
	for n := range each {
		sc.Items[each+n].Owner = eastReader
	}
	sc.Items[2*each].Owner = eastVan
	sc.Links[0].BitsPerS = core.MinLinkBitsPerSecond
	s := onDemand(t, sc)
	s.Play(westVan, scenario.Unlink)
	for _, play := range first {
		play(s, 2*each)
	}
	s.editMany(0, 2*each)
	return s, 2 * each
}

func (s story) restartEastVanAndRelink() {
	s.RunFor(20 * time.Second)
	s.Play(eastVan, scenario.Kill, scenario.Start)
	s.Play(westVan, scenario.Relink)
}

func TestAStartOnAWholeDiskDoesNotWaitForTheWholeComparison(t *testing.T) { // bug 1291
	s, vansItem := beginBusyOutage(t)
	s.restartEastVanAndRelink()
	s.Within(50*time.Second, "the van goes on", func() bool { return s.Status(eastVan).Level })
	s.Save(eastVan, vansItem)
	s.Close()
}

func TestAStartAfterWritingInAnOutageDoesNotWaitForTheWholeComparison(t *testing.T) { // bug 1291
	s, vansItem := beginBusyOutage(t)
	s.Save(eastVan, vansItem)
	s.restartEastVanAndRelink()
	s.Within(50*time.Second, "the van goes on", func() bool { return s.Status(eastVan).Level })
	s.Save(eastVan, vansItem)
	s.Close()
}

func TestAStartOnAnOldDiskGoesOnOnlyWithItsOwnItems(t *testing.T) { // bug 1291
	var forgotten *sim.Call
	s, vansItem := beginBusyOutage(t, func(s story, vansItem int) {
		s.Play(eastVan, scenario.Kill, scenario.Snapshot)
		s.Place(eastVan, siteAt(0))
		s.Play(eastVan, scenario.Start)
		s.RunFor(20 * time.Second)
		forgotten = s.Save(eastVan, vansItem)
		s.Play(eastVan, scenario.Kill, scenario.Rollback)
		s.Place(eastVan, siteAt(1))
		s.Play(eastVan, scenario.Start)
	})
	s.restartEastVanAndRelink()
	s.Within(50*time.Second, "the van goes on", func() bool { return s.Status(eastVan).Level })
	if s.listedAt(eastVan, vansItem) < forgotten.Version {
		t.Error("it does not know its own edit")
	}
	s.Close()
}

func TestABaseGoesOnAndSavesBehindItsOnlyLinksBacklog(t *testing.T) { // bug 1292
	t.Parallel()
	longtest.Slow(t)
	sc := sitesWithLongNames(manyNames + 1)
	sc.Links = nil
	base := addBase(sc, westVan)
	for n := range sc.Items {
		sc.Items[n].Exists = false
	}
	sc.Items[manyNames].Owner, sc.Links[0].BitsPerS = base, core.MinLinkBitsPerSecond
	s := onDemand(t, sc)
	s.Play(base, scenario.Kill)
	s.editMany(0, manyNames)
	s.Play(base, scenario.Start)
	s.Within(50*time.Second, "the base goes on", func() bool { return s.Status(base).Level })
	s.Save(base, manyNames)
	if !s.Status(base).Behind || s.linkTo(westVan, base).NewsToSend == 0 {
		t.Error("it is not behind")
	}
	s.Close()
}
