package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
)

// Reads of what is at another site, which must get through while the links have room.

func TestAReadDoesNotAskOnlyTheLinkThatBroughtTheNews(t *testing.T) { // bug 1316
	t.Parallel()
	const van = 1
	sc := simtest.Row(2, simtest.Together, 500)
	sc.Seed = seed
	hub := addBase(sc, van)
	leaf := addBase(sc, hub)
	s := onDemand(t, sc)
	edit := s.Save(owner, 0)
	s.awaitNews(10*time.Second, leaf, edit)
	s.Play(hub, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Paths[0].Cut = true
	s.awaitNews(30*time.Second, hub, edit)
	s.Paths[0].Cut = false
	s.RunFor(time.Minute)
	s.Get(hub, 0)
	s.End()
}

func TestAReadAsksOtherLinksOnceTheLikelyOneKeepsItWaiting(t *testing.T) { // bug 1316
	t.Parallel()
	const van = 1
	sc := simtest.Row(2, simtest.Together, 500)
	sc.Seed = seed
	hub := addBase(sc, van)
	addBase(sc, hub, van)
	s := onDemand(t, sc)
	s.Paths[0].Cut = true
	s.awaitNews(10*time.Second, hub, s.Save(owner, 0))
	s.Paths[0].Cut, s.Paths[2].Cut = false, true
	s.RunFor(time.Minute)
	s.Get(hub, 0)
	s.Paths[2].Cut = false
	s.End()
}

func TestALinkKeepsItsPaceWhenItsPathHasBecomeSlower(t *testing.T) { // bug 1317
	t.Parallel()
	s := onDemand(t, twoSites(simtest.Together, 100_000))
	s.RunFor(10 * time.Second)
	s.Paths[0].Queued[0] = 800 * time.Millisecond
	s.RunFor(time.Minute)
	read := s.Read(eastVan, eastVan, 0)
	read.ReadRequest.Wait = 15 * time.Second // it takes 3 s of the path
	s.Expect(read, record.OK)
	s.End()
}

func TestAStalledTransferGivesWayToABodyThatComesByLink(t *testing.T) { // bug 1318
	t.Parallel()
	sc := twoSites(simtest.Together, 200_000)
	sc.Links[0].BitsPerS = 2_000_000
	sc.Specials = append(sc.Specials, scenario.Special{Device: eastVan, CopyBudgetBytes: 500_000})
	addItems(sc, eastReader, "maps/", 10, 20_000)
	photo := addItems(sc, eastReader, "photos/", 1, 150_000)[0]
	s := onDemand(t, sc)
	lacks := s.keep(eastVan, "maps/") // so that it has nothing to evict
	s.Within(time.Minute, "the maps are here", func() bool { return lacks() == 0 })
	pieces := 0
	s.Drop = func(frame medium.Delivery, to int) bool {
		if to != eastVan || !s.carriesKind(frame, wire.Piece) && !s.carriesKind(frame, wire.Sum) {
			return false
		}
		pieces++
		return pieces > 20
	}
	if s.Await(s.ReadPatiently(eastVan, photo)).Served() || pieces == 0 {
		t.Fatal("no transfer has stalled, so this shows nothing")
	}
	s.walk(hill, eastReader, eastMate, eastMate+1)
	s.RunFor(10 * time.Second)
	s.Expect(s.ReadPatiently(eastVan, 0), record.OK)
	if carried := s.Counters()["link_body_bytes"]; carried > 210_000 {
		t.Errorf("the link has carried %d bytes", carried)
	}
	s.Close()
}

// The holders of all that the base has forgotten claim it back, through the van and ahead of the news.
func TestCustodysMessagesLeaveASlowLinkRoomForNews(t *testing.T) { // bug 1315
	t.Parallel()
	const rosters, all = 10, 610
	sc := twoSites(simtest.Together, notes(all, 20)...)
	base := addBase(sc)
	sc.Links = []scenario.Link{satellite(base, eastVan), satellite(base, westVan)}
	for n := range sc.Items {
		sc.Items[n].Owner, sc.Items[n].Exists = base, false
	}
	s := onDemand(t, sc)
	s.Paths[1].Cut = true
	s.RunFor(30 * time.Second)
	s.editMany(0, all)
	s.Play(base, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Play(eastVan, scenario.Kill, scenario.Start)
	s.Paths[0].Cut, s.Paths[1].Cut, s.Paths[0].Limit = true, false, core.MinLinkBitsPerSecond
	s.Within(time.Minute, "the base is level", func() bool { return s.Status(base).Level })
	s.editMany(0, rosters)
	s.Paths[0].Cut = false
	for end, n := s.Now()+110*time.Second, rosters; n < all; n++ {
		s.Within(end-s.Now(), "the news has crossed", func() bool { return s.listedAt(base, n) > 0 })
	}
	s.Close()
}

func TestAHubSeeksAgainWhatItDroppedBeforeSendingItOn(t *testing.T) { // bug 1328
	t.Parallel()
	sc := twoSites(simtest.Together, notes(9, 180_000)...)
	sc.Links = nil
	addBase(sc, owner, eastVan)
	sc.Specials[0].CopyBudgetBytes = 500_000
	sc.Links[0].BitsPerS, sc.Links[0].RoundTrip, sc.Links[1].BitsPerS = 20_000_000, 0, 1_000_000
	s := onDemand(t, sc)
	s.RunFor(10 * time.Second)
	var reads []*sim.Call
	for n := range sc.Items {
		reads = append(reads, s.Read(eastVan, eastVan, n))
		reads[n].ReadRequest.Wait = 45 * time.Second // all take 13 s of the slower link
	}
	for _, read := range reads {
		s.Expect(read, record.OK)
	}
	s.End()
}

func TestABaseSavesOverItsQuickLink(t *testing.T) { // bug 1370
	t.Parallel()
	for name, declared := range map[string]bool{"the slow one has a rate": true, "its path is slow": false} {
		t.Run(name, func(t *testing.T) {
			sc := twoSites(simtest.Together, notes(8, 150_000)...)
			sc.Links = nil
			base := addBase(sc, westVan, eastVan)
			sc.Links[0].BitsPerS, sc.Links[1].BitsPerS, sc.Links[1].RoundTrip = 64_000, 20_000_000, 20*time.Millisecond
			for n := range sc.Items {
				sc.Items[n].Owner, sc.Items[n].Exists = base, false
			}
			s := onDemand(t, sc)
			if declared {
				s.Paths[0].Limit = 64_000
				s.Reset(s.Paths...)
			}
			s.RunFor(20 * time.Second)
			for n := range sc.Items {
				if n == 0 && !declared { // which shows that it is slow
					s.Edit(base, n)
					s.Within(12*time.Second, "it is saved", func() bool { return s.listedAt(base, n) > 0 }) // the slow path needs 19 s
				} else {
					s.Save(base, n)
				}
			}
			s.Close()
		})
	}
}

func TestABasesNotePassesItsBodiesOnASlowLink(t *testing.T) { // bug 1370
	t.Parallel()
	sc := twoSites(simtest.Together, 150_000, 8)
	sc.Links = nil
	base := addBase(sc, westVan)
	sc.Links[0].BitsPerS, sc.Links[0].RoundTrip = 64_000, 100*time.Millisecond
	for n := range sc.Items {
		sc.Items[n].Owner, sc.Items[n].Exists = base, false
	}
	s := onDemand(t, sc)
	s.Edit(base, 0)
	s.RunFor(5 * time.Second)
	s.Save(base, 1)
	s.Close()
}

func TestABaseSavesOverItsSlowLinkIfTheQuickOneLeadsToNoRoom(t *testing.T) { // bug 1370
	t.Parallel()
	sc := twoSites(simtest.Together, notes(3, 150_000)...)
	sc.Links = nil
	base := addBase(sc, westVan, eastVan)
	sc.Links[0].BitsPerS, sc.Links[1].BitsPerS, sc.Links[1].RoundTrip = 64_000, 20_000_000, 20*time.Millisecond
	sc.Specials = append(sc.Specials, scenario.Special{Device: eastVan, CopyBudgetBytes: 100_000})
	for n := range sc.Items {
		sc.Items[n].Owner, sc.Items[n].Exists = base, false
	}
	s := onDemand(t, sc)
	for n := range sc.Items {
		s.Edit(base, n)
		s.Within(30*time.Second, "it is saved", func() bool { return s.listedAt(base, n) > 0 }) // the path needs 19 s
	}
	s.Close()
}

func TestABaseSavesANoteWhileItOwesItsOnlyLinkABacklog(t *testing.T) { // bug 1291
	t.Parallel()
	sc := sitesWithLongNames(manyNames + 1)
	sc.Links = nil
	base := addBase(sc, westVan, eastVan)
	for n := range sc.Items {
		sc.Items[n].Exists = false
	}
	sc.Items[manyNames].Owner, sc.Items[manyNames].Name, sc.Links[1].BitsPerS = base, "roster", core.MinLinkBitsPerSecond
	s := onDemand(t, sc)
	s.awaitNews(time.Minute, base, s.editMany(0, manyNames))
	s.Play(westVan, scenario.Unlink)
	s.RunFor(20 * time.Second)
	s.Edit(base, manyNames)
	s.Within(15*time.Second, "it is saved", func() bool { return s.listedAt(base, manyNames) > 0 })
	if s.linkTo(base, eastVan).NewsToSend == 0 {
		t.Error("it owes no news, so this shows nothing")
	}
}
