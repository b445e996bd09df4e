package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/longtest"
)

// holding counts the pairs of one of the devices and one of the items whose body lies on it.
func (s story) holding(devices []int, items ...int) (count int) {
	for _, device := range devices {
		for _, n := range items {
			count += min(len(s.Holds(device, n)), 1)
		}
	}
	return count
}

// holdingVersion counts the devices that have what a write saved.
func (s story) holdingVersion(devices []int, write *sim.Call) int {
	return len(slices.DeleteFunc(s.Holders(int(write.Item), write.Version), func(device int) bool { return !slices.Contains(devices, device) }))
}

// settle gives devices that stand together the time to become a group.
func (s story) settle(crews ...[]int) {
	s.T.Helper()
	s.Within(5*time.Minute, "each crew is a group", func() bool {
		return !slices.ContainsFunc(crews, func(members []int) bool {
			return slices.ContainsFunc(members, func(device int) bool { return len(s.Status(device).Group) != len(members) })
		})
	})
}

// drive moves a crew, as it stands, by an offset from where it began.
func (s story) drive(members []int, by mobility.Point) {
	for _, device := range members {
		s.Place(device, s.Movement[device][0].Point.Add(by))
	}
}

func TestTwentyDevicesThatStandTogetherSoonHoldEverythingAndFallQuiet(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	sc := crew(0)
	all := addCrew(sc, 20, camp)
	for _, device := range all { // 600 KB each
		for bytes, count := range slices.All([]int{20, 5, 2, 2}) {
			addItems(sc, device, "files/", count, []int{500, 10_000, 70_000, 200_000}[bytes])
		}
	}
	s := story{simtest.Start(t, sc, sim.Options{})}
	s.timed(2*time.Minute, "all hold all", func() bool {
		return !slices.ContainsFunc(all, func(device int) bool { return s.Status(device).Copies < len(sc.Items) })
	})
	s.RunFor(30 * time.Second)
	sent := s.airOver(5 * time.Minute)
	if t.Log("in five more minutes they sent", sent); sent["data"]+sent["request"] > 0 {
		t.Fail()
	}
	s.End()
}

func addHazard(sc *scenario.Scenario) (hazard int) {
	sc.Items = append(sc.Items, scenario.Item{Owner: owner, Name: "hazards/gas", Bytes: 10_000, Urgent: true})
	return len(sc.Items) - 1
}

func TestAnUrgentItemCrossesEightBusyHopsInFiveSeconds(t *testing.T) {
	t.Parallel()
	const hops = 8
	sc := crew(0)
	var all []int
	for hop := range hops + 1 {
		members := addCrew(sc, 4, mobility.Point{X: 90 * float64(hop)})
		addMaps(sc, members[0], 20) // which keep the air full for minutes
		all = append(all, members...)
	}
	hazard := addHazard(sc)
	s := begin(t, sc)
	if sent := s.airOver(30 * time.Second); sent["data"] < 10_000_000 {
		t.Fatalf("the story needs busy air, and this had %d bytes", sent["data"])
	}
	saved := s.Expect(s.Write(owner, owner, hazard, 10_000), record.Saved)
	s.timed(5*time.Second, "all have the hazard", func() bool { return s.holdingVersion(all, saved) == len(all) })
	s.End()
}

func TestAnUrgentItemGoesFirstAtTheNextContact(t *testing.T) {
	t.Parallel()
	sc := crew(0)
	addCrew(sc, 4, camp)
	others := addCrew(sc, 4, hill)
	notes, hazard := addItems(sc, owner, "notes/", 200, 5000), addHazard(sc)
	s := begin(t, sc)
	saved := s.Expect(s.Write(owner, owner, hazard, 10_000), record.Saved)
	for _, n := range notes { // so that the others are eager for them
		s.Read(others[0], others[0], n)
	}
	s.RunFor(time.Minute)
	s.drive(others, mobility.Point{X: 90, Y: -hill.Y})
	s.timed(20*time.Second, "the other crew has the hazard", func() bool { return s.holdingVersion(others, saved) == len(others) })
	if before := s.holding(others[:1], notes...); before > 20 { // one look's worth of the air
		t.Errorf("%d notes came before it", before)
	}
	s.End()
}

func TestAnUrgentItemOutlastsWhatIsReadForTenMinutes(t *testing.T) {
	t.Parallel()
	const reader = 4
	for _, name := range []string{policy.Default, "lru"} {
		sc := crew(0)
		sc.CopyBudgetBytes = 300_000
		for _, x := range []float64{0, 2, 20, 22, 60} {
			sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: x})...)
		}
		notes, hazard := append(addItems(sc, owner, "notes/", 20, 9000), addItems(sc, colleague, "notes/", 20, 9000)...), addHazard(sc)
		s := beginUnder(t, name, sc)
		s.walk(hill, reader) // or it might get the backup
		s.Expect(s.Write(owner, owner, hazard, 10_000), record.Saved)
		began, held := s.Now(), func() bool { return s.holding([]int{reader}, hazard) == 1 }
		s.Drop = func(frame medium.Delivery, to int) bool { return to == reader && s.carries(frame.Bytes, opAsk) } // or be a third holder
		s.Place(reader, beside(camp, reader))
		s.Within(20*time.Second, "the reader has the hazard", held)
		for n := 0; held() && s.Now() < began+11*time.Minute; n++ {
			s.Read(reader, reader, notes[n%len(notes)])
			s.RunFor(time.Second / 2)
		}
		// Afterwards lru has no reason to hold it, which shows that the cache was pressed.
		if lasted := s.Now() - began; lasted < 10*time.Minute-time.Second || name == "lru" && held() {
			t.Errorf("under %s, among more notes than fit, the unread hazard lasted %v", name, lasted)
		}
		s.End()
	}
}

func TestAVehicleCollectsWhatItLacksFromEachCrewThatItMeets(t *testing.T) {
	t.Parallel()
	const handheld, large = 3_000_000, 100_000_000
	sc := crew(0)
	sc.CopyBudgetBytes = handheld
	stops := []mobility.Point{camp, harbour, hill}
	var theirs [][]int
	for _, stop := range stops {
		var items []int
		for _, device := range addCrew(sc, 6, stop) {
			items = slices.Concat(items, addItems(sc, device, "notes/", 10, 2000), addItems(sc, device, "photos/", 5, 120_000))
		}
		theirs = append(theirs, items)
	}
	vehicle := addCrew(sc, 1, mobility.Point{X: -2000})[0]
	sc.Specials = []scenario.Special{{Device: vehicle, CopyBudgetBytes: large}}
	s := begin(t, sc)
	s.RunFor(2 * time.Minute)
	collected := 0
	for n, stop := range stops {
		s.Place(vehicle, stop.Add(mobility.Point{Y: 50}))
		collected += len(theirs[n])
		s.timed(time.Minute, "the vehicle has this crew's 3.7 MB", func() bool { return s.Status(vehicle).Copies == collected })
	}
}

// twoBlocks has a crew beside a depot, which has three times the maps that fit on a device. Every third is of the harbour.
func twoBlocks() (sc *scenario.Scenario, members, ofHarbour []int) {
	sc = crew(0)
	sc.CopyBudgetBytes = 3_000_000
	members = addCrew(sc, 6, camp)
	for _, device := range addCrew(sc, 12, mobility.Point{X: 90}) {
		for at, n := range addItems(sc, device, "maps/", 12, 50_000) {
			if sc.Items[n].At, sc.Items[n].Placed = hill, true; at%4 == 0 {
				sc.Items[n].At, ofHarbour = harbour, append(ofHarbour, n)
			}
		}
	}
	return sc, members, ofHarbour
}

func TestOneForecastMakesTheWholeCrewFetch(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	sc, members, ofHarbour := twoBlocks()
	s := begin(t, sc)
	s.RunFor(3 * time.Minute)
	all := len(members) * len(ofHarbour)
	if held := s.holding(members, ofHarbour...); held > all*2/3 {
		t.Fatalf("the story needs a crew that is not ready, and this one has %d of %d copies", held, all)
	}
	area := core.Selection{Near: scenario.Place(harbour.X, harbour.Y), WithinM: 200}
	s.nameCrew(members)
	s.goingNext(owner, area)
	s.timed(2*time.Minute, "every member has the harbour's maps", func() bool { return s.holding(members, ofHarbour...) == all })
	s.End()
}

func TestAKeepTakesWhatIsNextDoorBeforeWhatIsFarAway(t *testing.T) {
	t.Parallel()
	const keeper, maps = 0, 15
	sc := simtest.Row(6, simtest.Hop)
	sc.Seed = seed
	far := addItems(sc, 5, "maps/", maps, 100_000)
	near := addItems(sc, addCrew(sc, 2, mobility.Point{X: -60})[0], "maps/", maps, 100_000)
	s := beginUnder(t, "lru", sc)
	s.RunFor(time.Minute)
	lacks := s.keep(keeper, "maps/")
	// They take 8 s of the channel.
	s.timed(20*time.Second, "the near maps are here", func() bool { return s.holding([]int{keeper}, near...) == maps })
	if early := s.holding([]int{keeper}, far...); early > maps/5 {
		t.Errorf("%d far maps came first", early)
	}
	s.timed(2*time.Minute, "all are here", func() bool { return lacks() == 0 })
	s.End()
}

// Each member hears a different part of the transfer, and then its sender leaves.
func TestMembersPutTogetherWhatNoneOfThemHeardWhole(t *testing.T) {
	t.Parallel()
	t.Run("at once", func(t *testing.T) { putTogether(t, 0) })
	t.Run("though their first requests are lost", func(t *testing.T) { putTogether(t, 8*time.Second) })
}

func putTogether(t *testing.T, deafFor time.Duration) {
	sc := crew(2, 100_000)
	sc.Movement[owner], sc.Movement[backup] = mobility.Still(hill)[0], mobility.Still(beside(hill, backup))[0]
	members := addCrew(sc, 4, camp)
	s := begin(t, sc)
	s.settle(members)
	// Pieces are numbered as they are sent. Counted as they are heard, the halves would drift together with each loss.
	sent, numbers := 0, map[string]int{}
	s.Drop = func(frame medium.Delivery, to int) bool {
		number, isPiece := numbers[string(frame.Bytes)]
		return isPiece && to > backup && (number+to)%4 < 2
	}
	s.OnSend = func(from int, frame core.Frame) {
		if from <= backup && frame.Purpose == "data" && len(frame.Bytes) > wire.MaxFrameBytes/2 {
			sent, numbers[string(frame.Bytes)] = sent+len(frame.Bytes), len(numbers)
		}
	}
	s.Place(owner, mobility.Point{X: 80})
	s.Read(members[0], members[0], theMap)
	if !s.RunUntil(time.Minute, func() bool { return sent > 125_000 }) {
		t.Fatalf("the owner sent only %d bytes", sent)
	}
	s.Place(owner, hill)
	if s.RunFor(100 * time.Millisecond); s.holding(members, theMap) > 0 {
		t.Fatal("the story needs members that have heard too little")
	}
	s.Drop = func(medium.Delivery, int) bool { return true }
	s.RunFor(deafFor)
	s.Drop = nil
	s.timed(time.Minute, "every member has the map", func() bool { return s.holding(members, theMap) == len(members) })
	s.End()
}
