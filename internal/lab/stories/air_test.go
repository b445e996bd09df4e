package stories

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/testing/longtest"
)

// addCrew stands so many more devices in a ring of 10 m around a place, and returns their numbers.
func addCrew(sc *scenario.Scenario, devices int, place mobility.Point) (members []int) {
	for n := range devices {
		sin, cos := math.Sincos(2 * math.Pi * float64(n) / float64(devices))
		members = append(members, len(sc.Movement))
		sc.Movement = append(sc.Movement, mobility.Still(place.Add(mobility.Point{X: 10 * cos, Y: 10 * sin}))...)
	}
	return members
}

// addItems gives a device so many more items of one size in a folder, and returns their numbers.
func addItems(sc *scenario.Scenario, device int, folder string, count, bytes int) (items []int) {
	for range count {
		items = append(items, len(sc.Items))
		sc.Items = append(sc.Items, scenario.Item{Owner: device, Name: fmt.Sprint(folder, len(sc.Items)), Bytes: bytes, Exists: true})
	}
	return items
}

// airOver returns the bytes that all devices send in the next so long, by purpose.
func (s story) airOver(length time.Duration) map[string]int {
	sent := map[string]int{}
	s.OnSend = func(_ int, frame core.Frame) { sent[frame.Purpose] += len(frame.Bytes) }
	s.RunFor(length)
	s.OnSend = nil
	return sent
}

// timed is Within, and logs how long it took.
func (s story) timed(limit time.Duration, what string, happened func() bool) {
	s.T.Helper()
	began := s.Now()
	s.Within(limit, what, happened)
	s.T.Logf("after %v %s", s.Now()-began, what)
}

func took(c *sim.Call) time.Duration { return time.Duration(c.End-c.Start) * time.Millisecond }

// The reader returns to 104 m from the owner. Beyond it five devices, which the owner cannot sense, read each other's maps flat out.
// At the greater distances the reader seldom or never understands them, but they still drown the owner.
func TestAReaderBesideHiddenReadersLearnsOfAnEditWithinAMinute(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const reader, readerX, mapsEach, lanes = colleague, 104, 80, 4
	for _, beyond := range []float64{120, 148, 160} {
		t.Run(fmt.Sprint(beyond, "m"), func(t *testing.T) {
			sc := crew(3, 3000)
			var senders, maps []int
			for range 5 {
				senders = append(senders, len(sc.Movement))
				sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: readerX + beyond})...)
				maps = append(maps, addItems(sc, senders[len(senders)-1], "maps/", mapsEach, mapBytes)...)
			}
			s := begin(t, sc)
			s.Get(reader, note)
			s.walk(hill, reader)
			saved := s.Save(owner, note)

			calls, started, data := make([]*sim.Call, lanes*len(senders)), 0, 0
			s.OnSend = func(from int, frame core.Frame) {
				if from > reader && frame.Purpose == "data" {
					data += len(frame.Bytes)
				}
			}
			jam := func() {
				for client, last := range calls {
					if last == nil || last.Done {
						calls[client], started = s.Read(100+client, senders[client/lanes], maps[started*83%len(maps)]), started+1
					}
				}
				s.RunFor(time.Second / 2)
			}
			for range 40 {
				jam()
			}
			s.Place(reader, mobility.Point{X: readerX})
			joined := s.Now()
			for data = 0; s.knows(reader, note) != saved.Version; jam() {
				if s.Now() > joined+time.Minute {
					t.Fatal("a minute after its return the reader has not heard of the edit")
				}
			}
			share := float64(8*data) / (s.Now() - joined).Seconds() / float64(sc.Radio.BitsPerS)
			if t.Logf("it heard after %v, while the others' data was %.0f%% of the rate", s.Now()-joined, 100*share); share < 0.4 {
				t.Error("the story needs a jam")
			}
			s.End()
		})
	}
}

func TestThePromisesHoldAtTheSlowestRate(t *testing.T) {
	t.Parallel()
	playAtTheSlowestRate(t, seed+2)
}

func TestNoCrewStarvesBehindASlowWrite(t *testing.T) {
	t.Parallel()
	playAtTheSlowestRate(t, 8)
}

func playAtTheSlowestRate(t testing.TB, seed uint64) {
	longtest.Only(t, "plays a district for seven minutes")
	sc, err := scenario.Overrides{Seed: &seed, BitsPerS: new(core.MinBitsPerSecond), Seconds: new(420), MeasureFromS: new(120)}.Load("small")
	if err != nil {
		t.Fatal(err)
	}
	r, err := sim.Run(t.Context(), sc, sim.Options{}, func(time.Duration, sim.Tally) {})
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("news took %.0f s, and %.0f%% of writes were saved in 5 s", r.ConvergeS, 100*r.SavedWithin5S)
	for _, finding := range r.Details {
		t.Error(finding)
	}
	if r.Void {
		t.Error(r.Verdict(10))
	}
}

func TestOneOwnersFolderDoesNotDelayACrewmatesSave(t *testing.T) {
	t.Parallel()
	const crewmate, files, atOnce = 5, 200, 16
	sc := crew(0)
	addCrew(sc, scenario.CrewSize, camp)
	folder, theirs := addItems(sc, owner, "photos/", files, 60_000), addItems(sc, crewmate, "notes/", 1, 20_000)[0]
	for _, file := range folder {
		sc.Items[file].Exists = false
	}
	s := begin(t, sc)
	var puts, saves []*sim.Call
	open := func(calls []*sim.Call) int {
		return len(slices.DeleteFunc(slices.Clone(calls), func(c *sim.Call) bool { return c.Done }))
	}
	for len(puts) < files || open(puts) > 0 {
		for len(puts) < files && open(puts) < atOnce {
			puts = append(puts, s.Write(100+len(puts), owner, folder[len(puts)], 60_000))
			puts[len(puts)-1].WriteRequest.Wait = time.Minute
		}
		if open(saves) == 0 && s.Now()%(3*time.Second) == 0 {
			saves = append(saves, s.Write(crewmate, crewmate, theirs, 20_000))
		}
		s.RunFor(100 * time.Millisecond)
	}
	var slowest time.Duration
	for _, save := range saves {
		slowest = max(slowest, took(s.Expect(save, record.Saved)))
	}
	for _, put := range puts {
		s.Expect(put, record.Saved)
	}
	if t.Logf("the folder was in by %v, and the slowest of %d saves took %v", s.Now(), len(saves), slowest); slowest > 5*time.Second || len(saves) < 10 {
		t.Fail()
	}
	s.End()
}

// The first few reads look further, on air that is still quiet.
func TestAMissIsToldWithinASecondIfNobodyNearHasTheItem(t *testing.T) {
	t.Parallel()
	for name, crews := range map[string]int{"one crew": 1, "two crews": 2} {
		t.Run(name, func(t *testing.T) {
			const reads = 40
			sc := crew(2)
			addItems(sc, owner, "maps/", reads, 20_000)
			sc.Movement[owner], sc.Movement[backup] = mobility.Still(hill)[0], mobility.Still(beside(hill, backup))[0]
			var readers []int
			for n := range crews {
				readers = append(readers, addCrew(sc, 8, mobility.Point{X: 100 * float64(n)})...)
			}
			s := begin(t, sc)
			s.RunFor(time.Minute)
			var calls []*sim.Call
			for n := range reads {
				calls = append(calls, s.Read(n, readers[0], n))
				s.RunFor(time.Second)
			}
			var times []time.Duration
			for _, read := range calls {
				times = append(times, took(s.Expect(read, record.NoHolder)))
			}
			slices.Sort(times)
			if t.Logf("half are told in %v, nine in ten in %v, and all in %v", times[reads/2], times[reads*9/10-1], times[reads-1]); times[reads*9/10-1] > time.Second {
				t.Fail()
			}
			s.End()
		})
	}
}

func TestADeviceWithAFullDiskAsksForNothing(t *testing.T) {
	t.Parallel()
	sc := crew(4)
	addItems(sc, owner, "maps/", 10, 100_000)
	sc.Faults = []scenario.Fault{{At: time.Second, Kind: scenario.DiskFull, Device: newcomer}}
	s := begin(t, sc)
	s.Read(newcomer, newcomer, theMap)
	s.RunFor(time.Minute)
	if sent := s.airOver(5 * time.Minute); sent["data"] > 0 {
		t.Errorf("%d bytes were sent to a device that cannot store them", sent["data"])
	}
	s.Play(newcomer, scenario.DiskOK)
	s.timed(3*time.Minute, "the mended device has everything", func() bool { return s.Status(newcomer).Copies == 10 })
	s.End()
}

func TestAKeepThatHasOutgrownTheBudgetLeavesTheAirQuiet(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"lru", policy.Default} {
		t.Run(name, func(t *testing.T) { outgrowTheBudget(t, name) })
	}
}

func outgrowTheBudget(t *testing.T, policyName string) {
	const keeper = 6
	sc := crew(0)
	sc.CopyBudgetBytes = 1_000_000                          // seven maps, and room for the largest item to arrive
	for _, x := range []float64{0, 2, 20, 22, 40, 42, 70} { // each owner has a backup beside it
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: x})...)
	}
	for _, device := range []int{0, 2, 4} {
		addItems(sc, device, "maps/", 6, 100_000)
	}
	for n := range sc.Items {
		sc.Items[n].Exists = false
	}
	s := beginUnder(t, policyName, sc)
	lacks := s.keep(keeper, "maps/")
	for n, it := range sc.Items {
		s.Expect(s.Write(it.Owner, it.Owner, n, it.Bytes), record.Saved)
	}
	s.RunFor(time.Minute)
	before := s.Counters()["thirds_made"]
	sent := s.airOver(10 * time.Minute)
	if toppedUp := int(s.Counters()["thirds_made"] - before); toppedUp > len(sc.Items) || sent["data"] > toppedUp*125_000 || lacks() == 0 || lacks() > 11 {
		t.Errorf("with %d of the kept maps lacking, %d more bytes were sent", lacks(), sent["data"])
	}
	if sent := s.airOver(10 * time.Minute); sent["data"] > 0 {
		t.Errorf("%d bytes were sent once the top-ups had ended", sent["data"])
	}
	s.End()
}

// It takes 14 s on empty air.
func TestIdleFillingGivesWayToAPatientReadFromADozenHops(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	sc := crew(0)
	var reader int
	for hop := range 13 {
		members := addCrew(sc, 4, mobility.Point{X: 90 * float64(hop)})
		addMaps(sc, members[0], 30)
		reader = members[1]
	}
	s := begin(t, sc)
	s.RunFor(20 * time.Second)
	t.Log("it took", took(s.Expect(s.ReadPatiently(reader, theMap), record.OK)))
	s.End()
}
