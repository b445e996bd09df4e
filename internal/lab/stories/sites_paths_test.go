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

// Paths that are not plain: two between the same devices, one that is reset, and one with other traffic.

func TestTwoConnectionsBetweenTwoDevicesReturnAfterAnOutage(t *testing.T) { // bug 1041
	t.Parallel()
	for name, second := range map[string]scenario.Link{"each dials the other": satellite(eastVan, westVan), "one dials twice": satellite(westVan, eastVan)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := twoSites(simtest.Together, 1000)
			sc.Links = append(sc.Links, second)
			s := onDemand(t, sc)
			for range 4 {
				s.RunFor(10 * time.Second)
				s.Reset(s.Paths...)
				edit := s.Save(owner, 0)
				s.awaitNews(10*time.Second, eastReader, edit)
			}
			s.RunFor(10 * time.Second)
			if links := s.Status(westVan).Uplinks; len(links) != 2 || slices.ContainsFunc(links, func(l core.UplinkStatus) bool { return !l.Working }) {
				t.Errorf("the links are %+v", links)
			}
			s.End()
		})
	}
}

// looksInVainFor reports whether a device still lacks the news of an edit, a moment from now. It may give the old version for only a minute.
func (s story) looksInVainFor(edit *sim.Call, device int, joinedAt time.Duration) bool {
	s.T.Helper()
	s.RunFor(time.Second / 4)
	read := s.Read(device, device, int(edit.Item))
	read.ReadRequest.Wait = 0
	if since := s.Now() - joinedAt; since > 6*time.Minute {
		s.T.Fatal("the news never came")
	} else if s.Await(read).Served() && read.Version < edit.Version && since > time.Minute {
		s.T.Fatalf("the old version was served after %v", since)
	}
	return s.listedAt(device, int(edit.Item)) < edit.Version
}

func TestLinkThatIsResetAgainAndAgainBringsItsNewsOrRaisesDoubt(t *testing.T) { // bug 1045
	t.Parallel()
	longtest.Slow(t)
	for name, c := range map[string]struct {
		sc      *scenario.Scenario
		restart bool
	}{
		"a long backlog":    {sitesWithLongNames(manyNames), false},
		"a long comparison": {twoSites(simtest.Together, notes(2500, 20)...), true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const held = 30
			unheld := len(c.sc.Items) - held
			for n := range unheld {
				c.sc.Items[n].Exists = c.restart // or the news has their long names
			}
			c.sc.Links[0].BitsPerS = core.MinLinkBitsPerSecond
			s := onDemand(t, c.sc)
			for n := range held {
				s.Expect(s.ReadPatiently(eastReader, unheld+n), record.OK)
			}
			s.Play(westVan, scenario.Unlink)
			s.editMany(0, unheld)
			var edits []*sim.Call
			for n := range held {
				edits = append(edits, s.Save(owner, unheld+n))
			}
			if s.RunFor(20 * time.Second); c.restart {
				s.Play(westVan, scenario.Kill, scenario.Start)
				s.RunFor(20 * time.Second)
			}
			s.Play(westVan, scenario.Relink)
			linkedAt, resetAt := s.Now(), s.Now()
			for _, edit := range edits {
				for s.looksInVainFor(edit, eastReader, linkedAt) {
					if s.Now() > resetAt+20*time.Second {
						s.Reset(s.Paths...)
						resetAt = s.Now()
					}
				}
			}
			s.Within(3*time.Minute, "the doubt has ended", func() bool { return !s.Status(eastReader).Behind })
			s.End()
		})
	}
}

func TestDoubtEndsWhenALinkThatIsBehindStaysDown(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	s, last := backlogged(t, func(*scenario.Scenario) {})
	s.RunFor(55 * time.Second)
	s.Reset(s.Paths...)
	s.RunFor(time.Second)
	s.Play(westVan, scenario.Unlink)
	s.Within(45*time.Second, "the doubt has ended", func() bool { return !s.Status(eastReader).Behind })
	s.Get(eastReader, int(last.Item))
	s.Close()
}

// chainOfSites joins sites of two devices, of which the second has the links. It returns the first of each.
func chainOfSites(sites int, link func(a, b int) scenario.Link, items ...int) (sc *scenario.Scenario, clerks []int) {
	sc, clerks = simtest.Row(2, simtest.Together, items...), []int{0}
	for sc.Seed = seed; len(clerks) < sites; clerks = append(clerks, sc.Devices()-2) {
		addSite(sc, len(clerks), 2, simtest.Together)
		sc.Links = append(sc.Links, link(sc.Devices()-3, sc.Devices()-1))
	}
	return sc, clerks
}

// Each site saves a folder just before the edit reaches it, so that on each link it would wait almost long enough for doubt.
func TestTheMinuteDoesNotBeginAnewOnEachLink(t *testing.T) { // bug 1042
	t.Parallel()
	longtest.Slow(t)
	const sites, folder = 4, 85
	const bridge = folder * (sites - 1)
	for name, urgent := range map[string]bool{"behind other news": false, "behind urgent news": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc, clerks := chainOfSites(sites, slowest, notes(bridge+1, 20)...)
			for n := range bridge {
				it := &sc.Items[n]
				it.Owner, it.Name, it.Exists, it.Urgent = clerks[n/folder], fmt.Sprintf("%03d%s", n, strings.Repeat("x", 250)), false, urgent && n >= folder
			}
			s, reader := onDemand(t, sc), clerks[sites-1]
			s.Expect(s.ReadPatiently(reader, bridge), record.OK)
			s.editMany(0, folder)
			edit, savedAt := s.Save(owner, bridge), s.Now()
			for site := 1; s.looksInVainFor(edit, reader, savedAt); {
				if site < sites-1 && s.listedAt(clerks[site], site*folder-8) > 0 {
					s.editMany(site*folder, folder)
					site++
				}
			}
			s.End()
		})
	}
}

// mayBlurAges is for a story that itself holds each age to being right or marked.
func (s story) mayBlurAges() {
	s.MayBreak("whole/wrong-age", "queues on links put ages out, and the records do not show that an age is marked for it")
}

func TestAnAgeThatLinksMayHavePutOutIsMarked(t *testing.T) { // bug 1044
	t.Parallel()
	for name, c := range map[string]struct {
		queued  [2]time.Duration
		byRadio bool
	}{
		"no queues":                  {},
		"queues on the way":          {queued: [2]time.Duration{1400 * time.Millisecond, 0}},
		"queues on the way back":     {queued: [2]time.Duration{0, 1400 * time.Millisecond}},
		"a radio hop between queues": {[2]time.Duration{1400 * time.Millisecond, 0}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc, clerks := chainOfSites(5, satellite, 100)
			for n := 1; c.byRadio && n < len(sc.Links); n++ {
				sc.Links[n].A = clerks[n]
			}
			s, reader := story{simtest.Start(t, sc, sim.Options{})}, clerks[4]
			for _, path := range s.Paths {
				path.Queued = c.queued
			}
			if c.queued != [2]time.Duration{} {
				s.mayBlurAges()
			}
			s.awaitLinks()
			s.RunFor(20 * time.Second)
			savedAt := s.Now()
			s.awaitNews(30*time.Second, reader, s.Save(owner, 0))
			for range 40 {
				listed, age := s.listing(reader, 0), s.Now()-savedAt
				if listed.AgeGuessed && c.queued == [2]time.Duration{} || !listed.AgeGuessed && (listed.Age-age).Abs() > 2*time.Second+age/100 {
					t.Fatalf("after %v the age is %v, with %+v", age, listed.Age, listed.Caveats)
				}
				s.RunFor(15 * time.Second)
			}
			if s.listing(reader, 0).AgeGuessed {
				t.Error("the mark has stayed")
			}
			s.Close()
		})
	}
}

func TestABaseSavesAndRepairsOverAPathWithAQueue(t *testing.T) { // bug 1046
	t.Parallel()
	for _, queued := range [][2]time.Duration{{1200 * time.Millisecond, 0}, {0, 1200 * time.Millisecond}, {0, 1800 * time.Millisecond}, {1800 * time.Millisecond, 0}, {0, 4 * time.Second}, {4 * time.Second, 0}} {
		t.Run(fmt.Sprint(queued), func(t *testing.T) {
			t.Parallel()
			sc := simtest.Row(2, simtest.Together, 500, 500)
			const van, roster, orders = 0, 0, 1
			sc.Seed = seed
			base := addBase(sc, van)
			for n := range sc.Items {
				sc.Items[n].Owner, sc.Items[n].Exists = base, false
			}
			s := onDemand(t, sc)
			s.RunFor(10 * time.Second)
			first := s.Save(base, roster)
			s.Paths[0].Queued = queued
			s.RunFor(10 * time.Second)
			write := s.Edit(base, orders)
			write.WriteRequest.Wait = 30 * time.Second
			sentAt := s.Now()
			s.Expect(write, record.Saved)
			if age := s.listing(van, orders).Age; (age - (s.Now() - sentAt)).Abs() > time.Second {
				t.Errorf("after %v its backup has the age %v", s.Now()-sentAt, age)
			}

			s.Paths[0].Queued = [2]time.Duration{}
			s.Play(van, scenario.Kill, scenario.Wipe, scenario.Start)
			s.awaitLinks()
			s.Paths[0].Queued = queued
			s.Within(time.Minute, "both have a backup again", func() bool {
				return slices.Contains(s.Holds(van, roster), first.Version) && s.Status(van).Backups == 2
			})
			s.End()
		})
	}
}

// displace has the owner save some items, lose its disk, and save them again before it meets their backups.
func (s story) displace(first, count int) {
	s.editMany(first, count)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.walk(hill, owner)
	s.Play(colleague, scenario.Kill)
	s.Place(eastReader, beside(hill, 1))
	s.Play(owner, scenario.Start)
	s.RunFor(30 * time.Second)
	s.editMany(first, count)
	s.walk(camp, owner, eastReader)
	s.Play(colleague, scenario.Start)
	s.RunFor(2 * time.Minute)
}

func TestWordOfDisplacedVersionsJamsNoSlowLink(t *testing.T) { // bug 1047
	t.Parallel()
	longtest.Slow(t)
	const displaced = 300
	sc := twoSites(simtest.Together, notes(displaced, 20)...)
	for n := range sc.Items {
		sc.Items[n].Exists = false
	}
	s := onDemand(t, sc)
	s.Play(westVan, scenario.Unlink)
	s.displace(0, displaced)
	toldOfAll := func(device int) bool {
		return !slices.ContainsFunc(upTo(0, displaced), func(n int) bool { return s.listedAt(device, n) == 0 || s.listing(device, n).Displaced == 0 })
	}
	if !toldOfAll(westVan) {
		t.Fatal("not all versions are displaced, so this shows little")
	}
	s.Paths[0].Limit = core.MinLinkBitsPerSecond
	s.Play(eastVan, scenario.Kill, scenario.Start)
	s.Play(westVan, scenario.Relink)
	s.awaitLinks()
	s.Within(time.Minute, "the van is level and told", func() bool { return s.Status(eastVan).Level && toldOfAll(eastVan) })
	s.Close()
}

// Its age first crosses a link in the offer of its backup, and not in a notice.
func TestTheAgeOfABasesWriteIsMarkedToo(t *testing.T) { // bug 1044
	t.Parallel()
	const van, farVan = 1, 3
	sc, _ := chainOfSites(2, satellite, 100)
	base := addBase(sc, van)
	sc.Items[0].Owner, sc.Items[0].Exists = base, false
	sc.Links[0].RoundTrip, sc.Links[1].RoundTrip = 0, 0
	s := story{simtest.Start(t, sc, sim.Options{})}
	s.Paths[0].Queued[0], s.Paths[1].Queued[1] = 2300*time.Millisecond, 2300*time.Millisecond
	s.awaitLinks()
	s.RunFor(20 * time.Second)
	write := s.Edit(base, 0)
	write.WriteRequest.Wait = 30 * time.Second
	s.awaitNews(30*time.Second, farVan, s.Expect(write, record.Saved))
	if listed := s.listing(farVan, 0); !listed.AgeGuessed {
		t.Errorf("the age %v has no mark", listed.Age)
	}
	s.Close()
}
