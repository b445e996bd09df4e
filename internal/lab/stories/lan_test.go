package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
)

// The office is far from a crew, and owns the items. The last device is the base.
const campOffice, campOfficeMate, campFirst = 0, 1, 2

func campOf(crew, bitsPerS int, sizes ...int) (sc *scenario.Scenario, base int) {
	sc = simtest.Row(campFirst, simtest.Together, sizes...)
	sc.Seed, sc.LAN = seed, scenario.LAN{BitsPerS: bitsPerS, RoundTripMs: 2}
	addSite(sc, 1, crew, 1)
	return sc, addBase(sc)
}

func (s story) plug(devices ...int) {
	for _, device := range devices {
		s.Play(device, scenario.Plug)
	}
}

func (s story) awaitBase(base int, devices ...int) {
	s.T.Helper()
	s.Within(core.RedialWithin, "they are linked to the base alone", func() bool {
		return !slices.ContainsFunc(devices, func(d int) bool { return !s.linkTo(d, base).Working || len(s.Status(d).Uplinks) != 1 })
	})
}

// stockBase leaves the base with every item, and the office off the LAN.
func (s story) stockBase(base int) {
	s.T.Helper()
	s.plug(base, campOffice)
	s.awaitBase(base, campOffice)
	s.Within(time.Minute, "the base has everything", func() bool { return s.Status(base).Base && s.Status(base).BaseLacks == 0 })
	s.Play(campOffice, scenario.Unplug)
}

// keepAtCamp plugs devices in that keep everything, and gives them the time that so many bits a second would take.
func (s story) keepAtCamp(bitsPerS int, devices ...int) {
	s.T.Helper()
	var lacks []func() int
	limit := 2 * time.Second
	for _, device := range devices {
		lacks = append(lacks, s.keep(device, "hazards/"))
		for _, it := range s.Items {
			limit += time.Duration(it.Bytes) * 8 * time.Second / time.Duration(bitsPerS)
		}
	}
	s.plug(devices...)
	began := s.Now()
	s.Within(limit, "they are stocked", func() bool { return !slices.ContainsFunc(lacks, func(l func() int) bool { return l() > 0 }) })
	s.T.Logf("stocked in %v of %v", s.Now()-began, limit)
}

func (s story) expectLittleSentTwice(base, devices int) {
	s.T.Helper()
	stocked := devices * len(s.Items) * s.Items[0].Bytes
	if sent := s.LANBytes(base); sent > stocked*115/100 {
		s.T.Errorf("the base has sent %d bytes for %d", sent, stocked)
	}
}

func TestACrewIsStockedAtTheLANsSpeedWhileItsRadiosAreQuiet(t *testing.T) {
	t.Parallel()
	sc, base := campOf(4, 40e6, notes(400, 50_000)...)
	sc.CopyBudgetBytes = 21_500_000 // for these, but not so as to be bases
	sc.Items = append(sc.Items, scenario.Item{Name: "other/0", Bytes: 250_000, Exists: true}, scenario.Item{Name: "other/1", Bytes: 250_000, Exists: true})
	s := begin(t, sc)
	s.stockBase(base)
	others := upTo(campFirst+1, base)
	for _, device := range others {
		s.Play(device, scenario.Kill) // wants that were told before would stand for 20 s
	}
	s.RunFor(20 * time.Second)
	s.keepAtCamp(34e6, campFirst) // so the others have a holder beside them
	for _, device := range others {
		s.Play(device, scenario.Start)
	}
	s.keepAtCamp(34e6, others...)
	if aired := s.sentBytes(upTo(campFirst, base)...); aired > 0 {
		t.Errorf("%d bytes of bodies went by radio", aired)
	}
	s.expectLittleSentTwice(base, 4)
}

func TestWhatOneDeviceKeepsGoesBeforeTheFreeRoomOfOthers(t *testing.T) {
	t.Parallel()
	sc, base := campOf(6, 40e6, notes(400, 50_000)...)
	s := begin(t, sc)
	s.stockBase(base)
	s.plug(upTo(campFirst+1, base)...)
	s.keepAtCamp(20e6, campFirst)
}

func TestABaseThatIsHeldUpDoesNotSetTheRadiosGoing(t *testing.T) {
	t.Parallel()
	sc, base := campOf(2, 4e6, notes(100, 50_000)...)
	s := begin(t, sc)
	s.stockBase(base)
	s.Play(campFirst+1, scenario.Kill)
	s.RunFor(20 * time.Second)
	s.keepAtCamp(3e6, campFirst)
	s.Play(campFirst+1, scenario.Start, scenario.Plug)
	lacks := s.keep(campFirst+1, "hazards/")
	s.RunFor(4 * time.Second)
	s.Play(base, scenario.Pause)
	s.RunFor(4 * time.Second)
	s.Play(base, scenario.Resume)
	s.Within(15*time.Second, "it is stocked", func() bool { return lacks() == 0 })
	if aired := s.sentBytes(campFirst); aired > 0 {
		t.Errorf("%d bytes of bodies went by radio", aired)
	}
}

func TestASlowDiskMakesAFillWaitAndLosesNoBody(t *testing.T) {
	t.Parallel()
	for name, keeps := range map[string]bool{"with a keep": true, "unasked": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc, base := campOf(1, 1e9, notes(400, 100_000)...)
			s := begin(t, sc)
			s.stockBase(base)
			s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: campFirst, Arg: 20})
			if keeps {
				s.keepAtCamp(30e6, campFirst)
			} else {
				s.plug(campFirst)
				s.Within(12*time.Second, "it is stocked", func() bool { return s.Status(campFirst).Base && s.Status(campFirst).BaseLacks == 0 })
			}
			s.expectLittleSentTwice(base, 1)
		})
	}
}

func TestAFillOfManyNotesDoesNotPause(t *testing.T) {
	t.Parallel()
	sc, base := campOf(1, 1e9, notes(9000, 100)...)
	s := begin(t, sc)
	s.stockBase(base)
	s.keepAtCamp(9000*100*8/2, campFirst)
}

func TestFreeRoomIsFilledAtCampWithNoNeighbour(t *testing.T) {
	t.Parallel()
	sc, base := campOf(1, 100e6, notes(3000, 10_000)...)
	sc.Specials = append(sc.Specials, scenario.Special{Device: campFirst, CopyBudgetBytes: 25e6})
	s := begin(t, sc)
	s.stockBase(base)
	s.plug(campFirst)
	s.Within(15*time.Second, "most of its room is used", func() bool { return s.Status(campFirst).UsedBytes > 22e6 })
}

func TestWhatTheBaseLacksStillComesByRadio(t *testing.T) {
	t.Parallel()
	sc, base := campOf(1, 100e6, notes(3, 20_000)...)
	s := story{simtest.BeginOnDemand(t, sc)}
	s.plug(base, campFirst)
	s.awaitBase(base, campFirst)
	s.walk(siteAt(0), campFirst)
	lacks := s.keep(campFirst, "hazards/")
	s.Within(20*time.Second, "it has them from the office", func() bool { return lacks() == 0 })
}

func TestABaseTakesTheWorkOfHundredsAtOnce(t *testing.T) {
	t.Parallel()
	sc, base := campOf(300, 1e9)
	for device := campFirst; device < base; device++ {
		sc.Items = append(sc.Items, scenario.Item{Owner: device, Name: "work", Bytes: 20_000, Exists: true})
	}
	sc.CopyBudgetBytes = 200_000
	s := story{simtest.Start(t, sc, sim.Options{Workers: 2})}
	for device := campFirst; device < base; device++ {
		s.Play(device, scenario.Mute, scenario.Plug)
	}
	s.plug(base)
	s.Within(12*time.Second, "the base has it all", func() bool { return s.Status(base).Base && s.Status(base).BaseLacks == 0 })
	if links := len(s.Status(base).Uplinks); links != 300 {
		t.Errorf("it has %d links", links)
	}
	if wants := s.Status(base).Counters["link_wants"]; wants > 2*300 {
		t.Errorf("it has told %d wants for 300 items", wants)
	}
}

func TestABaseAsksOnlyTheOwnerThoughAllItsCrewLeadThere(t *testing.T) {
	t.Parallel()
	sc, base := campOf(12, 100e6)
	for n := range 120 {
		sc.Items = append(sc.Items, scenario.Item{Owner: campFirst + n%12, Name: fmt.Sprint("work/", n), Bytes: 2000, Exists: true})
	}
	s := begin(t, sc)
	s.Inject(scenario.Fault{Kind: scenario.DiskFull, Device: base}) // so it asks only once all have told whom they hear
	s.plug(upTo(campFirst, base+1)...)
	s.RunFor(5 * time.Second)
	s.Play(base, scenario.DiskOK)
	s.Within(time.Minute, "the base has it all", func() bool { return s.Status(base).Base && s.Status(base).BaseLacks == 0 })
	if wants := s.Status(base).Counters["link_wants"]; wants > 2*120 {
		t.Errorf("it has told %d wants for 120 items", wants)
	}
}

func TestTheNextBaseTakesOverAndGivesWayAgain(t *testing.T) {
	t.Parallel()
	sc, spare := campOf(1, 100e6, 1000)
	best := addBase(sc)
	sc.Specials[1].CopyBudgetBytes *= 2
	s := begin(t, sc)
	s.plug(campOffice, campFirst, spare, best)
	s.awaitBase(best, campOffice, campFirst, spare)
	s.RunFor(15 * time.Second) // all but the office have been alone since they started

	s.Play(best, scenario.Kill, scenario.Wipe)
	s.awaitBase(spare, campOffice, campFirst)
	edit := s.Save(campOffice, 0)
	s.awaitNews(time.Second, campFirst, edit)
	s.expectToRead(edit, campFirst)

	s.Play(best, scenario.Start)
	s.awaitBase(best, campOffice, campFirst)
	s.Play(best, scenario.Kill, scenario.Start) // before anybody has missed it
	s.awaitBase(best, campOffice, campFirst)
	s.EndTogether()
}

func TestADeviceThatIsUnpluggedHearsNoMoreAndIsForgotten(t *testing.T) {
	t.Parallel()
	sc, base := campOf(1, 100e6, 1000)
	s := begin(t, sc)
	s.plug(campOffice, campFirst, base)
	s.awaitBase(base, campOffice, campFirst)
	s.Play(campFirst, scenario.Unplug)
	edit := s.Save(campOffice, 0)
	if s.RunFor(2 * time.Minute); s.listedAt(campFirst, 0) == edit.Version {
		t.Error("news has reached it")
	}
	if here, there := s.Status(campFirst).Uplinks, s.Status(base).Uplinks; len(here) != 0 || len(there) != 1 {
		t.Errorf("its links are %v, and the base's %v", here, there)
	}
	s.plug(campFirst)
	s.awaitNews(2*time.Second, campFirst, edit)
	s.EndTogether()
}

func TestAsksThatLapseInALongQueueDoNotSetTheRadiosGoing(t *testing.T) {
	t.Parallel()
	sc, base := campOf(2, 150_000, notes(200, 10_000)...) // the last of 128 asks waits for over a minute
	s := begin(t, sc)
	s.plug(base, campOffice)
	s.RunFor(4 * time.Minute)
	s.stockBase(base)
	s.Play(campFirst+1, scenario.Kill)
	s.RunFor(20 * time.Second)
	s.keepAtCamp(75_000, campFirst)
	s.Play(campFirst+1, scenario.Start)
	s.keepAtCamp(75_000, campFirst+1)
	if aired := s.sentBytes(campFirst); aired > 0 {
		t.Errorf("%d bytes of bodies went by radio", aired)
	}
}
