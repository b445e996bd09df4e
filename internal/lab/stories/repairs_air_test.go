package stories

import (
	"math"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/testing/longtest"
)

// Each second the crowd writes four times what the channel carries.
func TestWritesBeyondTheAirAreRefusedSoThatTheRestAreSaved(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const devices, perSecond, seconds, bytes = 60, 20, 30, 40_000
	sc := crew(0)
	for _, device := range addCrew(sc, devices, camp) {
		for _, photo := range addItems(sc, device, "photos/", perSecond*seconds/devices, bytes) {
			sc.Items[photo].Exists = false
		}
	}
	s := begin(t, sc)
	s.RunFor(10 * time.Second)
	var writes []*sim.Call
	for n := range len(sc.Items) {
		photo := n%devices*len(sc.Items)/devices + n/devices
		writes = append(writes, s.Write(1000+n, sc.Items[photo].Owner, photo, bytes))
		s.RunFor(time.Second / perSecond)
	}
	s.RunFor(10 * time.Second)
	outcomes := map[record.Outcome]int{}
	for _, write := range writes {
		outcomes[write.Outcome]++
	}
	if t.Log(outcomes); outcomes[record.Saved] < 2*seconds || outcomes[record.Unconfirmed] > outcomes[record.Saved]/10 {
		t.Errorf("the air has room for %d, and few should be left unconfirmed", 4*seconds)
	}
	s.EndTogether()
}

func TestAFewOfACrowdSayThatTheyHaveACopy(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const devices = 150
	sc := crew(2, 3000)
	readers := addCrew(sc, devices, beside(camp, 6))
	s := beginUnder(t, "lru", sc)
	s.RunFor(30 * time.Second)
	for _, reader := range readers {
		s.Get(reader, note)
	}
	frames := 0
	s.OnSend = func(_ int, frame core.Frame) {
		if frame.Purpose == "custody" {
			frames++
		}
	}
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(time.Minute, "the note has a backup again", func() bool { return s.Status(owner).Counters["backups_made"] > 0 })
	if t.Log(frames, "frames"); frames > devices {
		t.Errorf("one repair took %d frames", frames)
	}
	s.EndTogether()
}

// The owner is off while its maps get new backups, and comes back to a crowd that reads keenly.
func TestAWipedOwnerGetsItsItemsBackBeforeACrowdGetsCopies(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	sc := crew(2)
	maps, readers := addItems(sc, owner, "maps/", 10, mapBytes), addCrew(sc, 40, beside(camp, 6))
	var photos []int
	for _, reader := range readers {
		photos = append(photos, addItems(sc, reader, "photos/", 100, 2000)...)
	}
	s := begin(t, sc)
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(2 * time.Second)
	s.Play(owner, scenario.Kill)
	s.RunFor(40 * time.Second)
	s.Play(owner, scenario.Start)
	lacked := func(item int) bool { return len(s.Holds(owner, item)) == 0 }
	for second := 0; slices.ContainsFunc(maps, lacked); second++ {
		if second == 17 {
			t.Fatal("after 17 s, the owner lacks maps that need 10 s of the channel")
		}
		for n := range 20 * len(readers) {
			s.Read(1000+n, readers[n%len(readers)], photos[(second*997+n/8*83)%len(photos)])
		}
		s.RunFor(time.Second)
	}
	s.EndTogether()
}

// Three pairs read flat out where the crew senses them but cannot be understood by them, so no report makes room.
func TestACrewsRepairsTakeTheirTurnsFromStrangersOutOfEarshot(t *testing.T) {
	t.Parallel()
	const survivors, mapsEach, mapsPerPair = 4, 7, 60
	sc := crew(0)
	for device := range survivors + 1 { // the first has every backup
		sin, cos := math.Sincos(2 * math.Pi * float64(device) / survivors)
		radius := 10 * float64(min(device, 1))
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: radius * cos, Y: radius * sin})...)
		addItems(sc, device, "maps/", mapsEach*min(device, 1), mapBytes)
	}
	var readers, firsts []int
	for n := range 3 {
		holder := len(sc.Movement)
		for _, metres := range []float64{200, 203, 210} { // a holder, its backup and a reader
			sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: metres, Y: 15 * float64(n)})...)
		}
		readers, firsts = append(readers, holder+2), append(firsts, addMaps(sc, holder, mapsPerPair))
	}
	s := beginUnder(t, "lru", sc)
	s.Play(0, scenario.Kill, scenario.Wipe, scenario.Start)
	repaired := func() (count uint64) {
		for device := range survivors + 1 {
			count += s.Status(device).Counters["backups_made"]
		}
		return count
	}
	for second := 0; repaired() < survivors*mapsEach; second++ {
		if second == 52 {
			t.Fatal("after 52 s, repairs that need 28 s of the channel have not ended")
		}
		for n, reader := range readers {
			s.ReadPatiently(reader, firsts[n]+second%mapsPerPair)
		}
		s.RunFor(time.Second)
	}
	s.EndTogether()
}
