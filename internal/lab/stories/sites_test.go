package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/longtest"
)

// Two sites of four devices each. Device 0 owns the items, and the last of each site has the link.
const westVan, eastReader, eastMate, eastVan = 3, 4, 5, 7

func satellite(a, b int) scenario.Link {
	return scenario.Link{A: a, B: b, BitsPerS: 256_000, RoundTrip: 650 * time.Millisecond}
}

func siteAt(number int) mobility.Point { return mobility.Point{X: 20_000 * float64(number)} }

// addSite adds a row of devices, far from all others.
func addSite(sc *scenario.Scenario, number, devices int, spacingM float64) {
	for device := range devices {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: siteAt(number).X + spacingM*float64(device)})...)
	}
}

func twoSites(spacingM float64, sizes ...int) *scenario.Scenario {
	sc := simtest.Row(4, spacingM, sizes...)
	sc.Seed = seed
	addSite(sc, 1, 4, spacingM)
	sc.Links = []scenario.Link{satellite(westVan, eastVan)}
	return sc
}

// addBase adds a device with no radio and a large budget, which some others dial.
func addBase(sc *scenario.Scenario, diallers ...int) (base int) {
	base = sc.Devices()
	addSite(sc, 9, 1, 0)
	sc.Specials = append(sc.Specials, scenario.Special{Device: base, CopyBudgetBytes: 1e9, NoRadio: true})
	for _, van := range diallers {
		sc.Links = append(sc.Links, satellite(van, base))
	}
	return base
}

func notes(count, bytes int) []int { return slices.Repeat([]int{bytes}, count) }

// onDemand starts devices that fetch only what is read, so that no link carries anything unasked.
func onDemand(t *testing.T, sc *scenario.Scenario) story {
	s := story{simtest.BeginOnDemand(t, sc)}
	s.awaitLinks()
	return s
}

func (s story) awaitLinks() {
	s.T.Helper()
	s.Within(30*time.Second, "the links work", func() bool {
		return !slices.ContainsFunc(s.Links, func(l scenario.Link) bool { return !s.linkTo(l.A, l.B).Working || !s.linkTo(l.B, l.A).Working })
	})
}

func (s story) linkTo(device, farEnd int) core.UplinkStatus {
	for _, link := range s.Status(device).Uplinks {
		if link.Device == s.Identities[farEnd].Device {
			return link
		}
	}
	return core.UplinkStatus{}
}

func (s story) listedAt(device, number int) uint64 {
	for _, listed := range s.Node(device).List(s.Clock(device), core.Query{Prefix: s.Items[number].Name, WithDeleted: true, Limit: 1}).Items {
		return uint64(listed.Version)
	}
	return 0
}

func (s story) awaitNews(limit time.Duration, device int, write *sim.Call) {
	s.T.Helper()
	s.Within(limit, fmt.Sprint("device ", device, " has the news"), func() bool { return s.listedAt(device, int(write.Item)) >= write.Version })
}

// editMany saves an edit of so many items, a few at a time, and returns the last.
func (s story) editMany(first, count int) (last *sim.Call) {
	s.T.Helper()
	for batch := range slices.Chunk(upTo(first, first+count), 20) {
		var writes []*sim.Call
		for _, number := range batch {
			writes = append(writes, s.Edit(s.Items[number].Owner, number))
		}
		for _, last = range writes {
			s.Expect(last, record.Saved)
		}
	}
	return last
}

func TestLinkAnswersAReadFromTheOtherSite(t *testing.T) {
	t.Parallel()
	for name, spacingM := range map[string]float64{"in one place": simtest.Together, "three hops from each end": simtest.Hop} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := twoSites(spacingM, 20_000)
			sc.Radio.Loss, sc.Radio.Fade = 0, 0 // six hops and the link leave one read little time for repeats
			s := onDemand(t, sc)
			s.RunFor(10 * time.Second)
			s.Get(eastReader, 0)

			before, edit := s.Paths[0].Carried[0], s.Save(owner, 0)
			s.awaitNews(15*time.Second, eastReader, edit)
			s.expectToRead(edit, eastReader)
			if carried := s.Paths[0].Carried[0] - before; carried > 5000 {
				t.Errorf("an edit of 100 bytes took %d of the link", carried)
			}

			deletion := s.Expect(s.Delete(owner, owner, 0), record.Saved)
			s.awaitNews(15*time.Second, eastReader, deletion)
			s.Expect(s.Read(eastReader, eastReader, 0), record.Deleted)
			s.EndTogether()
		})
	}
}

func TestLinkAnswersAPatientReadOverSixLossyHops(t *testing.T) {
	t.Parallel()
	s := onDemand(t, twoSites(simtest.Hop, 20_000))
	s.RunFor(10 * time.Second)
	s.Expect(s.ReadPatiently(eastReader, 0), record.OK)
	edit := s.Save(owner, 0)
	s.awaitNews(time.Minute, eastReader, edit)
	if got := s.Expect(s.ReadPatiently(eastReader, 0), record.OK); got.Digest != edit.Digest {
		t.Errorf("it gave version %d, after %d was saved", got.Version, edit.Version)
	}
	s.EndTogether()
}

func TestLinkMakesNoNeighbourAndNoBackupBesideOne(t *testing.T) {
	t.Parallel()
	sc := twoSites(simtest.Together, 1000)
	sc.Items[0].Owner = westVan
	s := begin(t, sc)
	s.awaitLinks()
	s.Save(westVan, 0)
	if s.RunFor(time.Minute); s.backupsOn(eastVan) > 0 {
		t.Error("a van that has neighbours has made a backup over its link")
	}
	s.walk(simtest.Away, westVan)
	s.RunFor(40 * time.Second)
	if status := s.Status(westVan); len(status.Neighbours) > 0 || len(status.Group) != 1 {
		t.Errorf("a van that is alone has the neighbours %v and the group %v", status.Neighbours, status.Group)
	}
	s.Play(eastVan, scenario.Unlink)
	s.RunFor(20 * time.Second)
	s.Expect(s.Edit(westVan, 0), record.NotSaved)
	s.End()
}

func TestLinkGoesOnAfterAnOutageAtTheCostOfWhatChanged(t *testing.T) {
	t.Parallel()
	const items, edits = 1000, 40
	for name, c := range map[string]struct {
		restart      bool
		bytesPerEdit int
	}{"both ends ran throughout": {false, 80}, "one end has restarted": {true, 400}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := onDemand(t, twoSites(simtest.Together, notes(items, 200)...))
			s.Get(eastReader, edits-1)
			s.Play(eastVan, scenario.Unlink)
			last := s.editMany(0, edits)
			if s.RunFor(2 * time.Minute); c.restart {
				s.Play(westVan, scenario.Kill, scenario.Start)
			}
			if s.linkTo(eastVan, westVan).Working || s.Status(eastReader).Behind {
				t.Error("a link that is down counts as working, or casts doubt")
			}
			s.Get(eastReader, edits-1)

			before := s.Paths[0].Carried
			s.Play(eastVan, scenario.Relink)
			s.Within(15*time.Second, "all edits are known", func() bool {
				return !slices.ContainsFunc(upTo(0, edits), func(n int) bool { return s.listedAt(eastReader, n) != s.listedAt(owner, n) })
			})
			carried := s.Paths[0].Carried[0] + s.Paths[0].Carried[1] - before[0] - before[1]
			if t.Logf("%d edits among %d items took %d bytes", edits, items, carried); carried > edits*c.bytesPerEdit {
				t.Errorf("that is over %d each", c.bytesPerEdit)
			}
			s.expectToRead(last, eastReader)
			s.End()
		})
	}
}

func TestLinkResumesABodyAfterAnOutage(t *testing.T) {
	t.Parallel()
	sc := twoSites(simtest.Together, 200_000)
	sc.Links[0].BitsPerS = 64_000
	s := onDemand(t, sc)
	s.Read(eastVan, eastVan, 0)
	s.Within(40*time.Second, "most has crossed", func() bool { return s.Paths[0].Carried[0] > 150_000 })
	s.Play(westVan, scenario.Unlink)
	s.RunFor(time.Minute)
	s.Play(westVan, scenario.Relink)
	s.awaitLinks()
	s.Expect(s.ReadPatiently(eastVan, 0), record.OK)
	if carried := s.Paths[0].Carried[0]; carried > 240_000 {
		t.Errorf("200 KB took %d bytes", carried)
	}
	s.End()
}

func TestLinkKeepsToItsRateAndLetsUrgentItemsPass(t *testing.T) {
	t.Parallel()
	const bitsPerS, hazard = 64_000, 8
	for name, c := range map[string]struct{ path, limit int }{"a limit": {10_000_000, bitsPerS}, "a slow path": {bitsPerS, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := twoSites(simtest.Together, append(notes(hazard, 200_000), 2000)...)
			sc.Items[hazard].Urgent, sc.Items[hazard].Exists = true, false
			sc.Links[0] = scenario.Link{A: eastVan, B: westVan, BitsPerS: c.path, RoundTrip: 650 * time.Millisecond} // the limit is the receiver's
			s := story{simtest.Start(t, sc, sim.Options{})}
			s.Paths[0].Limit = c.limit
			s.RunFor(30 * time.Second)

			before := s.Paths[0].Carried[1]
			s.RunFor(time.Minute)
			rate := (s.Paths[0].Carried[1] - before) * 8 / 60
			if t.Logf("%d bits a second", rate); rate < bitsPerS*85/100 || rate > bitsPerS*102/100 {
				t.Errorf("that is not near %d", bitsPerS)
			}
			write := s.Expect(s.Write(owner, owner, hazard, 2000), record.Saved)
			s.Within(4*time.Second, "the hazard is at the other site", func() bool { return slices.Contains(s.Holds(eastReader, hazard), write.Version) })
			s.End()
		})
	}
}

// backlogged returns sites whose link is back, and needs over a minute for the edits that have waited. The east holds the last of them.
func backlogged(t *testing.T, shape func(*scenario.Scenario)) (s story, last *sim.Call) {
	const edits = 400
	sc := twoSites(simtest.Together, notes(edits, 200)...)
	for n := range edits - 1 { // new items with long names make long notices
		sc.Items[n].Name, sc.Items[n].Exists = fmt.Sprintf("%03d%s", n, strings.Repeat("x", 250)), n == 0
	}
	sc.Links[0].BitsPerS = core.MinLinkBitsPerSecond
	shape(sc)
	s = onDemand(t, sc)
	s.Get(eastReader, edits-1)
	s.Play(westVan, scenario.Unlink)
	last = s.editMany(0, edits)
	s.RunFor(20 * time.Second)
	s.Play(westVan, scenario.Relink)
	return s, last
}

func TestLinkThatIsBehindPutsTheSiteBeyondItInDoubt(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, shape := range map[string]func(*scenario.Scenario){
		"directly": func(*scenario.Scenario) {},
		"through a base": func(sc *scenario.Scenario) {
			sc.Links = nil
			addBase(sc, westVan, eastVan)
			sc.Links[0].BitsPerS = core.MinLinkBitsPerSecond
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, last := backlogged(t, shape)
			s.RunFor(58 * time.Second)
			if s.listedAt(eastReader, int(last.Item)) == last.Version {
				t.Fatal("the link has caught up, so this shows nothing")
			}
			s.Expect(s.Read(eastReader, eastReader, int(last.Item)), record.CatchingUp)
			s.Get(colleague, 0) // the west lacks nothing
			s.awaitNews(3*time.Minute, eastReader, last)
			s.Within(20*time.Second, "the doubt has ended", func() bool { return !s.Status(eastReader).Behind })
			s.expectToRead(last, eastReader)
			s.End()
		})
	}
}

func TestLinkThatIsSlowCastsNoDoubtBesideAQuickOne(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	s, last := backlogged(t, func(sc *scenario.Scenario) { sc.Links = append(sc.Links, satellite(westVan, eastMate)) })
	s.RunFor(55 * time.Second)
	s.expectToRead(last, eastReader)
	if doubts := s.Counters()["doubts"]; doubts > 0 {
		t.Errorf("%d devices have been in doubt", doubts)
	}
	s.End()
}

// ringOfLinks joins three sites. The lost item is at a fourth, which has no link.
func ringOfLinks(t *testing.T) (s story, lost int) {
	t.Parallel()
	lost = 1
	sc := twoSites(simtest.Together, 5000, 5000)
	addSite(sc, 2, 4, simtest.Together)
	sc.Items[lost].Owner = sc.Devices()
	addSite(sc, 3, 2, simtest.Together)
	sc.Links = append(sc.Links, satellite(eastMate, 8), satellite(9, colleague), satellite(eastVan, colleague))
	s = onDemand(t, sc)
	edit := s.Save(owner, 0)
	s.awaitNews(5*time.Second, 10, edit)
	s.expectToRead(edit, 10, eastReader)
	return s, lost
}

func (s story) expectQuietLinks() {
	s.T.Helper()
	before := s.Counters()
	s.RunFor(time.Minute)
	for _, name := range []string{"link_notices", "link_wants", "link_body_bytes"} {
		if more := s.Counters()[name] - before[name]; more > 0 {
			s.T.Errorf("%s is still rising, by %d a minute", name, more)
		}
	}
	s.End()
}

func TestLinksInARingFallQuiet(t *testing.T) {
	s, lost := ringOfLinks(t)
	if _, err := s.Node(eastReader).Keep(s.Clock(eastReader), core.Selection{Prefix: s.Items[lost].Name}); err != nil {
		t.Fatal(err)
	}
	s.Within(30*time.Second, "a want that nobody can meet has crossed", func() bool { return s.linkTo(8, eastMate).WantedThere > 0 })
	s.Play(eastReader, scenario.Kill)
	s.RunFor(3 * time.Minute)
	s.expectQuietLinks()
}

func TestLinksInARingFallQuietBesideAReaderThatHasGivenUp(t *testing.T) {
	s, lost := ringOfLinks(t)
	if read := s.Await(s.ReadPatiently(eastReader, lost)); read.Served() {
		t.Error("an item came from a site that has no link")
	}
	s.RunFor(3 * time.Minute)
	s.expectQuietLinks()
}

func TestLinkCarriesARevocationAndShutsOutItsDevice(t *testing.T) {
	t.Parallel()
	sc := twoSites(simtest.Together, 1000)
	lost := addBase(sc, eastVan)
	b := onDemand(t, sc).withBase()
	b.revoke(lost, owner)
	b.awaitRevocation(10*time.Second, eastReader, eastVan)

	before, edit := b.Paths[1].Carried[0], b.Save(owner, 0)
	b.expectToRead(edit, owner)
	b.awaitNews(5*time.Second, eastReader, edit)
	b.RunFor(time.Minute)
	if b.listedAt(lost, 0) == edit.Version || len(b.Status(lost).Revoked) > 0 || b.Status(eastVan).Counters["links_refused"] < 2 {
		t.Errorf("the revoked device has been told something, in %d bytes", b.Paths[1].Carried[0]-before)
	}
	if b.Await(b.Read(lost, lost, 0)).Served() {
		t.Error("the revoked device has fetched an item")
	}
}

func TestBaseKeepsEverythingAndSavesThroughItsLinks(t *testing.T) {
	t.Parallel()
	const own = 30
	sc := twoSites(simtest.Hop, notes(own+1, 5000)...)
	sc.Links, sc.CopyBudgetBytes = nil, 2_000_000
	base := addBase(sc, westVan, eastVan)
	sc.Items[own].Owner, sc.Items[own].Exists = base, false
	s := begin(t, sc)
	s.awaitLinks()
	edit := s.Save(owner, 0)
	holdsAll := func() bool { return s.Status(base).Base && s.Status(base).BaseLacks == 0 }
	s.awaitNews(5*time.Second, base, edit)
	s.Within(time.Minute, "the base has everything", holdsAll)

	order := s.Expect(s.Write(base, base, own, 5000), record.Saved)
	s.awaitNews(5*time.Second, eastReader, order)
	s.expectToRead(order, eastReader, owner)

	s.Play(base, scenario.Kill, scenario.Wipe, scenario.Start)
	s.awaitNews(20*time.Second, base, order)
	s.Within(time.Minute, "the base has everything again", holdsAll)
	s.expectToRead(s.Save(base, own), base)

	s.Play(base, scenario.Unlink)
	s.RunFor(20 * time.Second)
	s.Expect(s.Edit(base, own), record.NotSaved)
	s.expectToRead(edit, base)
	s.Play(base, scenario.Relink)
	s.EndTogether()
}

func TestLinkGivesAnOwnerItsItemsBackAtAnotherSite(t *testing.T) {
	t.Parallel()
	s := onDemand(t, twoSites(simtest.Together, 5000, 5000))
	edit := s.Save(owner, 0)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.walk(siteAt(1), owner)
	s.Play(owner, scenario.Start)
	s.Within(40*time.Second, "the owner has its items", func() bool { return slices.Contains(s.Holds(owner, 0), edit.Version) && len(s.Holds(owner, 1)) > 0 })
	s.expectToRead(s.Save(owner, 1), owner)
	s.EndTogether()
}

func TestLinkPutsAWipedOwnersLatestWriteOnTop(t *testing.T) {
	t.Parallel()
	for name, clock := range map[string]time.Duration{"its clock is right": 0, "its clock is an hour behind": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := twoSites(simtest.Together, 5000)
			sc.Items[0].Exists = false
			s := onDemand(t, sc)
			s.Play(westVan, scenario.Unlink)
			for _, device := range upTo(eastReader, eastVan+1) {
				s.setClock(device, clock)
			}
			s.Expect(s.Write(owner, owner, 0, 5000), record.Saved)
			s.Play(owner, scenario.Kill, scenario.Wipe)
			s.walk(siteAt(1), owner)
			s.setClock(owner, clock)
			s.RunFor(20 * time.Second)
			s.Play(owner, scenario.Start)
			s.RunFor(10 * time.Second)
			latest := s.Expect(s.Write(owner, owner, 0, 5000), record.Saved)

			s.Play(westVan, scenario.Relink)
			s.RunFor(time.Minute)
			for _, device := range []int{colleague, eastReader} {
				if read := s.Get(device, 0); read.Digest != latest.Digest || read.ReadResult.Displaced == 0 {
					t.Errorf("device %d reads the latest write: %v, and is told of version %d as displaced", device, read.Digest == latest.Digest, read.ReadResult.Displaced)
				}
			}
			s.EndTogether()
		})
	}
}

func TestLinkKeepsAgesRightThroughAStall(t *testing.T) {
	t.Parallel()
	s := onDemand(t, twoSites(simtest.Together, 1000))
	s.Play(westVan, scenario.Unlink)
	edit := s.Save(owner, 0)
	s.RunFor(9 * time.Second) // its notice is on the path all that time
	s.Play(westVan, scenario.Relink)
	s.awaitNews(3*time.Second, eastReader, edit)
	if read := s.Get(eastReader, 0); read.Age < 9000 || s.Counters()["links_opened"] != 2 {
		t.Errorf("the age is %d ms, after %d ends of connections", read.Age, s.Counters()["links_opened"])
	}
	s.End()
}

func TestLinkCorrectsTheAgesOfABaseWhoseClockHasChanged(t *testing.T) {
	t.Parallel()
	sc := simtest.Row(4, simtest.Together, 1000)
	base := addBase(sc, westVan)
	s := begin(t, sc)
	edit := s.Save(owner, 0)
	s.Within(20*time.Second, "the base has it", func() bool { return slices.Contains(s.Holds(base, 0), edit.Version) })
	s.RunFor(12 * time.Second)
	s.Play(base, scenario.Kill)
	s.setClock(base, time.Hour)
	s.Play(base, scenario.Start)
	s.RunFor(40 * time.Second)
	if read := s.Get(base, 0); read.Age > read.End-edit.Sent+2000 || read.ReadResult.AgeGuessed {
		t.Errorf("the age is %d ms, and a guess: %v", read.Age, read.ReadResult.AgeGuessed)
	}
	s.End()
}

func TestCheckerHoldsLinkedSitesToOneIsland(t *testing.T) {
	t.Parallel()
	s := onDemand(t, twoSites(simtest.Together, 1000))
	s.Get(eastReader, 0)
	s.Paths[0].Cut = true // the planted fault: a link that should work carries nothing
	s.Save(owner, 0)
	s.RunFor(65 * time.Second)
	r, err := s.Finish(false)
	if err != nil || !slices.ContainsFunc(r.Details, func(f check.Finding) bool { return f.Rule == "still-serving" && f.Device == eastReader }) {
		t.Errorf("the checker has missed the outdated copy: %v, %v", r.Details, err)
	}
}

func TestLinkWorksOverTheSlowestPath(t *testing.T) {
	t.Parallel()
	sc := simtest.Row(4, simtest.Together, 1000, 1000)
	base := addBase(sc, westVan)
	sc.Links[0].BitsPerS, sc.Links[0].RoundTrip = core.MinLinkBitsPerSecond, 2*time.Second
	sc.Items[1].Owner, sc.Items[1].Exists = base, false
	s := onDemand(t, sc)
	edit := s.Save(owner, 0)
	s.awaitNews(15*time.Second, base, edit)
	s.Expect(s.ReadPatiently(base, 0), record.OK)
	order := s.Edit(base, 1)
	order.WriteRequest.Wait = 20 * time.Second
	s.awaitNews(15*time.Second, owner, s.Expect(order, record.Saved))
	if refused := s.Counters()["links_refused"]; refused > 0 {
		t.Errorf("%d connections were refused", refused)
	}
	s.EndTogether()
}

func TestLinkBringsWhatAnotherMemberKeeps(t *testing.T) {
	t.Parallel()
	s := onDemand(t, twoSites(simtest.Together, notes(10, 5000)...))
	s.RunFor(time.Minute) // so that the crew knows itself to be alone, and to hold nothing
	if _, err := s.Node(eastReader).Keep(s.Clock(eastReader), core.Selection{Prefix: "hazards/"}); err != nil {
		t.Fatal(err)
	}
	s.Within(30*time.Second, "all is kept", func() bool { return s.Status(eastReader).Copies == len(s.Items) })
	s.End()
}

func TestLinksShowATwinButTakeNoRestartForOne(t *testing.T) {
	t.Parallel()
	for name, standbysVan := range map[string]int{"one van dials both": westVan, "each has its own van": eastVan} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := twoSites(simtest.Together, 1000)
			base, standby := addBase(sc, westVan), addBase(sc, standbysVan)
			sc.Items[0].Owner, sc.Items[0].Exists = base, false
			s := onDemand(t, sc)
			seesTwin := func(device int) bool {
				return slices.ContainsFunc(s.Status(device).Risks, func(risk string) bool { return strings.Contains(risk, "this one's name") })
			}
			for range 3 {
				s.Play(base, scenario.Kill, scenario.Start)
				if s.RunUntil(12*time.Second, func() bool { return s.Now()%time.Second == 0 && seesTwin(base) }) {
					t.Fatal("a restart was taken for a twin")
				}
			}
			s.RunFor(time.Minute)

			s.become(standby, base)
			s.Within(25*time.Second, "both report it", func() bool { return seesTwin(base) && seesTwin(standby) })
			for range 4 {
				s.RunFor(30 * time.Second)
				s.Expect(s.Edit(base, 0), record.NotSaved)
				s.Expect(s.Edit(standby, 0), record.NotSaved)
			}
			s.Play(standby, scenario.Kill)
			s.RunFor(35 * time.Second)
			s.Save(base, 0)
			s.End()
		})
	}
}

func TestLinksBringANoteThatHasJustBeenSaved(t *testing.T) {
	t.Parallel()
	const writer, van, farVan, reader = 0, 1, 2, 3
	for _, roundTrip := range []time.Duration{0, 650 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			sc := simtest.Row(2, simtest.Together, notes(30, 500)...)
			sc.Seed, sc.Radio.Loss = seed, 0
			addSite(sc, 1, 2, simtest.Together)
			addBase(sc, van, farVan)
			sc.Links[0].RoundTrip, sc.Links[1].RoundTrip = roundTrip, roundTrip
			for n := range sc.Items {
				sc.Items[n].Exists = false
			}
			s := begin(t, sc)
			for n := range s.Items {
				write := s.Save(writer, n)
				s.RunFor(time.Duration(n%3) * 300 * time.Millisecond)
				if read := s.Await(s.Read(reader, reader, n)); read.Digest != write.Digest {
					t.Errorf("note %d: %v after %d ms", n, read.Outcome, read.End-read.Sent)
				}
			}
			s.End()
		})
	}
}
