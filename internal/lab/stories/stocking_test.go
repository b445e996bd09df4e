package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
)

// Two crews of four. A device has room for a little over half of the office's items, so only a crew can have them all.
const stockItems, stockBytes, stockBudget = 300, 10_000, 2_200_000

var firstCrew, secondCrew = upTo(campFirst, campFirst+4), upTo(campFirst+4, campFirst+8)

// beforeCamp has the base stocked, and the crews out of each other's reach and the office's.
func beforeCamp(t *testing.T, change func(*scenario.Scenario)) (s story, base int) {
	sc, base := campOf(8, 100e6, notes(stockItems, stockBytes)...)
	for i := range sc.Items {
		sc.Items[i].Bytes = stockBytes/2 + i%5*stockBytes/4
	}
	for at, device := range slices.Concat(firstCrew, secondCrew) {
		sc.Specials = append(sc.Specials, scenario.Special{Device: device, CopyBudgetBytes: stockBudget})
		sc.Movement[device] = mobility.Still(mobility.Point{X: siteAt(1).X + float64(at/4*1000+at)})[0]
	}
	if change != nil {
		change(sc)
	}
	s = begin(t, sc)
	s.stockBase(base)
	return s, base
}

// stayAtCamp switches the radios off, and cuts each device's power once.
func (s story) stayAtCamp(devices ...int) {
	for _, device := range devices {
		s.Play(device, scenario.Mute, scenario.Plug)
	}
	s.RunFor(time.Minute)
	for _, device := range devices {
		s.Play(device, scenario.Kill, scenario.Start)
	}
	s.RunFor(30 * time.Second)
}

// heldAmong counts, for each item, the devices that have it on their disks.
func (s story) heldAmong(devices ...int) []int {
	copies := make([]int, len(s.Items))
	for _, device := range devices {
		bodies, err := s.Inspect(device, s.Disk(device))
		if err != nil {
			s.T.Fatal(err)
		}
		for _, b := range bodies {
			copies[b.Item]++
		}
	}
	return copies
}

func (s story) expectLibraries(crews ...[]int) {
	s.T.Helper()
	for _, crew := range crews {
		if lacked := slices.DeleteFunc(s.heldAmong(crew...), func(copies int) bool { return copies > 0 }); len(lacked) > 0 {
			s.T.Errorf("crew %v lacks %d of %d items", crew, len(lacked), len(s.Items))
		}
	}
}

// readOften has some devices read each of some items so many times, and waits for no answer.
func (s story) readOften(times int, items []int, devices ...int) {
	for range times {
		for _, i := range items {
			for _, device := range devices {
				s.Read(device, device, i)
			}
			s.RunFor(200 * time.Millisecond)
		}
	}
}

func TestThoseWhoStandTogetherLeaveTheirFirstCampWithALibrary(t *testing.T) {
	t.Parallel()
	s, _ := beforeCamp(t, nil)
	s.stayAtCamp(slices.Concat(firstCrew, secondCrew)...)
	s.expectLibraries(firstCrew, secondCrew)
	if group := s.Status(campFirst).Group; len(group) != 1 {
		t.Errorf("with its radio off, it shows the group %v", group)
	}
}

func TestACrewIsRememberedOnARackWhereAllStandTogether(t *testing.T) {
	t.Parallel()
	all := slices.Concat(firstCrew, secondCrew)
	for name, know := range map[string]func(story){
		"named": func(s story) {
			s.nameCrew(firstCrew)
			s.nameCrew(secondCrew)
		},
		"from its work": func(s story) { s.readOften(600, []int{0}, firstCrew[0], secondCrew[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := beforeCamp(t, nil)
			know(s)
			s.RunFor(9 * time.Minute)
			for _, device := range all {
				s.Play(device, scenario.Mute, scenario.Kill, scenario.Start)
			}
			s.walk(siteAt(2), all...)
			s.stayAtCamp(all...)
			s.expectLibraries(firstCrew, secondCrew)
		})
	}
}

func TestANewCrewIsStockedWithWhatAnEarlierOneReadMost(t *testing.T) {
	t.Parallel()
	s, base := beforeCamp(t, nil)
	popular := upTo(stockItems-20, stockItems)
	s.readOften(5, popular, firstCrew...)
	s.RunFor(11 * time.Minute)
	for _, device := range firstCrew {
		s.Play(device, scenario.Kill, scenario.Start, scenario.Plug)
	}
	s.RunFor(11 * time.Minute)
	for _, device := range firstCrew {
		s.Play(device, scenario.Unplug)
	}
	s.Play(base, scenario.Kill, scenario.Start)
	s.stayAtCamp(secondCrew...)
	if copies := s.heldAmong(secondCrew...)[popular[0]:]; slices.Min(copies) < len(secondCrew) {
		t.Errorf("its copies of those: %v", copies)
	}
	s.expectLibraries(secondCrew)
}

func TestACrewIsStockedWithWhatLiesAroundItsOwnItems(t *testing.T) {
	t.Parallel()
	const near = 30
	s, _ := beforeCamp(t, func(sc *scenario.Scenario) {
		for i := range sc.Items {
			sc.Items[i].At, sc.Items[i].Placed = mobility.Point{Y: 3000 * float64(i/near)}, true
		}
		sc.Items = append(sc.Items, scenario.Item{Owner: campFirst, Name: "work", Bytes: 100, At: sc.Items[stockItems-1].At, Placed: true})
	})
	s.Save(campFirst, stockItems)
	s.stayAtCamp(firstCrew...)
	if copies := s.heldAmong(firstCrew...)[stockItems-near : stockItems]; slices.Min(copies) < len(firstCrew) {
		t.Errorf("its copies of those: %v", copies)
	}
}

func TestAStockedDeviceRestsAtCamp(t *testing.T) {
	t.Parallel()
	s, _ := beforeCamp(t, nil)
	s.readOften(5, upTo(0, 20), firstCrew...)
	s.stayAtCamp(firstCrew...)
	s.RunFor(2 * time.Minute)
	look := func() string {
		return fmt.Sprint(s.Status(campFirst).Counters["link_bodies"], s.heldAmong(firstCrew...))
	}
	before, written := look(), s.Disk(campFirst).BytesWritten()
	s.RunFor(30 * time.Minute)
	if written = s.Disk(campFirst).BytesWritten() - written; look() != before || written > 20_000 {
		t.Errorf("it has written %d bytes, and its stock has changed: %t", written, look() != before)
	}
}

func TestWhatTheBaseLacksHoldsUpNoStocking(t *testing.T) {
	t.Parallel()
	const away = 500
	sc, base := campOf(1, 100e6, notes(stockItems, stockBytes)...)
	sc.Specials = append(sc.Specials, scenario.Special{Device: campFirst, CopyBudgetBytes: stockBudget})
	for n := range away { // small, so they come first
		sc.Items = append(sc.Items, scenario.Item{Owner: sc.Devices(), Name: fmt.Sprint("away/", n), Bytes: 100, Exists: true})
	}
	addSite(sc, 3, 2, 1)
	s := begin(t, sc)
	s.plug(base, campOffice)
	s.Within(10*time.Minute, "the base has the office's items", func() bool { return s.Status(base).Base && s.Status(base).BaseLacks <= away })
	s.plug(campFirst)
	s.Within(20*time.Second, "most of its room is used", func() bool { return s.Status(campFirst).UsedBytes > stockBudget*3/4 })
}

func TestWhatTheBaseLacksHoldsUpNoDeviceThatHasRoomForAll(t *testing.T) { // bug 3129
	t.Parallel()
	const maps, away = 80, 1500
	sc, base := campOf(1, 100e6, notes(maps, 20_000)...)
	for n := range sc.Items {
		sc.Items[n].Edited = time.Hour
	}
	for n := range away { // newer, so they come first
		sc.Items = append(sc.Items, scenario.Item{Owner: sc.Devices(), Name: fmt.Sprint("away/", n), Bytes: 100, Exists: true})
	}
	addSite(sc, 3, 2, 1)
	s := begin(t, sc)
	s.plug(base, campOffice)
	s.Within(10*time.Minute, "the base has the office's items", func() bool { return s.Status(base).Base && s.Status(base).BaseLacks <= away })
	s.Play(campOffice, scenario.Unplug)
	s.plug(campFirst)
	s.Within(time.Minute, "it has the maps", func() bool { return s.Status(campFirst).Base && s.Status(campFirst).BaseLacks <= away })
}

func TestWhatIsAwayHoldsUpNoGuestsWork(t *testing.T) {
	t.Parallel()
	const work, away = 200, 1000
	sc, base := campOf(1, 100e6)
	for n := range work + away {
		it := scenario.Item{Owner: campFirst, Name: fmt.Sprint("work/", n), Bytes: 100, Exists: true, Edited: time.Hour}
		if n >= work { // newer, so they come first
			it.Owner, it.Edited = sc.Devices(), 0
		}
		sc.Items = append(sc.Items, it)
	}
	addSite(sc, 3, 2, 1)
	s := begin(t, sc)
	s.plug(base, campFirst)
	s.Within(time.Minute, "the base has the guest's work", func() bool { return s.Status(base).Base && s.Status(base).BaseLacks <= away })
}

func TestACrewIsAGroupSoonAfterItsRadiosAreSwitchedOn(t *testing.T) {
	t.Parallel()
	sc := crew(0)
	members := addCrew(sc, 6, camp)
	for _, device := range members {
		sc.Faults = append(sc.Faults, scenario.Fault{Kind: scenario.Mute, Device: device})
	}
	s := begin(t, sc)
	s.RunFor(5 * time.Minute)
	for _, device := range members {
		s.Play(device, scenario.Unmute)
	}
	s.Within(40*time.Second, "they are one group", func() bool {
		return !slices.ContainsFunc(members, func(device int) bool { return len(s.Status(device).Group) < len(members) })
	})
}
