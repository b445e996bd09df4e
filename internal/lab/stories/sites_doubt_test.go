package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/longtest"
)

// manyNames have notices that take the slowest link a minute and a half.
const manyNames = 400

func sitesWithLongNames(names int) *scenario.Scenario {
	sc := twoSites(simtest.Together, notes(names, 200)...)
	for n := range sc.Items {
		sc.Items[n].Name = fmt.Sprintf("%03d%s", n, strings.Repeat("x", 250))
	}
	return sc
}

func slowest(a, b int) scenario.Link {
	link := satellite(a, b)
	link.BitsPerS = core.MinLinkBitsPerSecond
	return link
}

// expectNoOldVersion reads from a minute after the sites were joined, until the device has the news of all the writes and its doubt has ended.
func (s story) expectNoOldVersion(device int, writes ...*sim.Call) {
	s.T.Helper()
	lacks := func(write *sim.Call) bool { return s.listedAt(device, int(write.Item)) < write.Version }
	if s.RunFor(time.Minute); !slices.ContainsFunc(writes, lacks) {
		s.T.Fatal("the links have caught up, so this shows nothing")
	}
	for end := s.Now() + 4*time.Minute; slices.ContainsFunc(writes, lacks) && s.Now() < end; s.RunFor(time.Second) {
		write := writes[slices.IndexFunc(writes, lacks)]
		if read := s.Await(s.Read(device, device, int(write.Item))); read.Served() && read.Digest != write.Digest {
			s.T.Fatalf("at %v, device %d served version %d, which %d has replaced", s.Now(), device, read.Version, write.Version)
		}
	}
	s.Within(2*time.Minute, "the doubt has ended", func() bool { return !s.Status(device).Behind })
	if read := s.Expect(s.ReadPatiently(device, int(writes[0].Item)), record.OK); read.Digest != writes[0].Digest {
		s.T.Errorf("it gave version %d, after %d was saved", read.Version, writes[0].Version)
	}
}

// Both sites owe the middle the same names, so nothing late reaches the east. Only the middle's alarm can tell it of the edit behind them.
func TestLinkEndThatOwesOldNewsDoubtsWhatAnotherOwes(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, addMiddle := range map[string]func(*scenario.Scenario) (west, east int){
		"through a base": func(sc *scenario.Scenario) (int, int) {
			base := addBase(sc)
			return base, base
		},
		"through a site with two vans": func(sc *scenario.Scenario) (int, int) {
			addSite(sc, 2, 3, simtest.Hop)
			return sc.Devices() - 3, sc.Devices() - 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const hazard = manyNames - 1
			sc := sitesWithLongNames(manyNames)
			for n := range hazard {
				sc.Items[n].Exists = n == 0
			}
			west, east := addMiddle(sc)
			sc.Links = []scenario.Link{satellite(colleague, eastMate), slowest(westVan, west), slowest(eastVan, east)}
			s := onDemand(t, sc)
			s.Get(eastReader, hazard)
			s.Play(westVan, scenario.Unlink)
			s.Play(eastVan, scenario.Unlink)
			s.awaitNews(time.Minute, eastReader, s.editMany(0, hazard))
			s.RunFor(20 * time.Second)
			s.Play(eastMate, scenario.Unlink)
			edit := s.Save(owner, hazard)
			s.RunFor(30 * time.Second)
			s.Play(westVan, scenario.Relink)
			s.Play(eastVan, scenario.Relink)
			s.expectNoOldVersion(eastReader, edit)
			s.End()
		})
	}
}

func TestLinkThatOwesAVanOldNewsStopsNoOtherSite(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const thirdSite = 8
	s, last := backlogged(t, func(sc *scenario.Scenario) {
		addSite(sc, 2, 2, simtest.Together)
		sc.Links = append(sc.Links, satellite(colleague, thirdSite), slowest(eastMate, thirdSite+2))
		addSite(sc, 3, 2, simtest.Together)
	})
	for range 60 {
		s.RunFor(3 * time.Second)
		s.Get(colleague, 0)
		s.Get(thirdSite+1, 0)
	}
	s.awaitNews(0, eastReader, last)
	s.End()
}

func TestBaseWithAnEmptyDiskHidesNoEdits(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	sc := sitesWithLongNames(manyNames)
	base := addBase(sc)
	sc.Links = []scenario.Link{slowest(westVan, base), slowest(eastVan, base)}
	s := onDemand(t, sc)
	const held = 12
	for n := range held {
		s.Expect(s.ReadPatiently(eastReader, n), record.OK)
	}
	s.Play(base, scenario.Kill, scenario.Wipe)
	var edits []*sim.Call
	for n := range held {
		edits = append(edits, s.Save(owner, n))
	}
	s.RunFor(30 * time.Second)
	s.Play(base, scenario.Start)
	s.expectNoOldVersion(eastReader, edits...)
	s.End()
}

func TestTwinsAtLinkedSitesNoticeEachOther(t *testing.T) {
	t.Parallel()
	for name, spacingM := range map[string]float64{"beside their vans": simtest.Together, "three hops from them": simtest.Hop} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := onDemand(t, twoSites(spacingM, 1000))
			seesTwin := func(device int) bool {
				return slices.ContainsFunc(s.Status(device).Risks, func(risk string) bool { return strings.Contains(risk, "this one's name") })
			}
			for range 3 {
				s.Play(owner, scenario.Kill, scenario.Start)
				if s.RunUntil(20*time.Second, func() bool { return seesTwin(owner) }) {
					t.Fatal("a restart was taken for a twin")
				}
			}
			s.become(eastReader, owner)
			begun := s.Now()
			s.Within(90*time.Second, "both report it", func() bool { return seesTwin(owner) && seesTwin(eastReader) })
			t.Logf("noticed after %v", s.Now()-begun)
			for range 4 {
				s.RunFor(30 * time.Second)
				s.Expect(s.Edit(owner, 0), record.NotSaved)
				s.Expect(s.Edit(eastReader, 0), record.NotSaved)
			}
			s.Play(eastReader, scenario.Kill)
			s.RunFor(90 * time.Second)
			s.Save(owner, 0)
			s.End()
		})
	}
}

// The next connection opens at once, but waits behind a queue for longer than a far end is given to return.
func TestALinkThatIsSlowToWorkAgainKeepsItsClock(t *testing.T) { // bug 1357
	longtest.Slow(t)
	t.Parallel()
	const hazard = manyNames - 1
	sc := sitesWithLongNames(manyNames)
	for n := range hazard {
		sc.Items[n].Exists = false
	}
	sc.Links[0].BitsPerS = core.MinLinkBitsPerSecond
	s := onDemand(t, sc)
	s.Expect(s.ReadPatiently(eastReader, hazard), record.OK)
	s.Play(westVan, scenario.Unlink)
	s.editMany(0, hazard)
	edit := s.Save(owner, hazard)
	s.RunFor(time.Minute)
	s.Play(westVan, scenario.Relink)
	s.RunFor(25 * time.Second)
	s.Reset(s.Paths[0])
	s.Paths[0].Queued[0] = 8 * time.Second
	s.RunFor(18 * time.Second)
	s.Paths[0].Queued[0] = 0
	if s.RunFor(17 * time.Second); s.listedAt(eastReader, hazard) == edit.Version {
		t.Fatal("the link has caught up, so this shows nothing")
	}
	for range 30 {
		if s.servesOlderThan(edit, eastReader) {
			t.Fatalf("at %v the old version is still served", s.Now())
		}
		s.RunFor(time.Second)
	}
	s.Within(3*time.Minute, "the doubt has ended", func() bool { return !s.Status(eastReader).Behind })
	s.expectToRead(edit, eastReader)
	s.End()
}
