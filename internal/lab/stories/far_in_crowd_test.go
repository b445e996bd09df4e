package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

// This is the black box's audit, on half of its crowd. The notes that have to travel need about 7 s of the air.
func TestEverybodyInACrowdGetsANoteFromTwoHopsAway(t *testing.T) {
	t.Parallel()
	left := readAcrossCrowd(t, 12)
	if judge := knownbug.Expect(t, 161, `^[1-3] readers`); left > 0 { // on about one seed in seven
		judge.Errorf("%d readers were refused four times", left)
	}
}

// No neighbour of the reader knows a holder, so the search has no direction.
func TestEverybodyInACrowdGetsANoteFromThreeHopsAway(t *testing.T) {
	t.Parallel()
	left := readAcrossCrowd(t, 8)
	if judge := knownbug.Expect(t, 161, `^[1-5]?\d readers`); left > 0 {
		judge.Errorf("%d readers were refused four times", left)
	}
}

// readAcrossCrowd has each device read a note from half the crowd's length away, and returns how many four tries leave without it.
func readAcrossCrowd(t *testing.T, columns int) int {
	longtest.Only(t, "it plays 312 devices")
	const devices, spacingM, tries = 312, 15, 4
	sc := crew(0)
	var notes []int
	for device := range devices {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: float64(device % columns * spacingM), Y: float64(device / columns * spacingM)})...)
		notes = append(notes, addItems(sc, device, "notes/", 1, 100+device*997%3900)...)
		addItems(sc, device, "maps/", 4, 60_000)
	}
	s, readers := begin(t, sc), upTo(0, devices)
	s.RunFor(15 * time.Second)
	for range tries {
		var reads [devices]*sim.Call
		for _, device := range readers {
			reads[device] = s.Read(device, device, notes[(device+devices/2)%devices])
		}
		s.RunFor(5 * time.Second)
		readers = slices.DeleteFunc(readers, func(device int) bool { return s.Await(reads[device]).Outcome == record.OK })
	}
	s.End()
	return len(readers)
}

// Bug 1475. Each reader misses seldom, and all of them take a fifth of the air.
func TestSteadyReadingInACrowdLeavesAKeepItsAir(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const devices, keeper = 76, 40
	sc := crew(0)
	var notes []int
	for device := range devices {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: float64(device % 9 * 5), Y: float64(device / 9 * 5)})...)
		notes = append(notes, addItems(sc, device, "notes/", 10, 2000)...)
	}
	photos := addItems(sc, owner, "photos/", 5, 100_000)
	s := beginUnder(t, "lru", sc) // so that reads miss
	s.RunFor(20 * time.Second)
	for n := range 500 {
		if n == 100 {
			if _, err := s.Node(keeper).Keep(s.Clock(keeper), core.Selection{Prefix: "photos/"}); err != nil {
				t.Fatal(err)
			}
		}
		s.Read(n%devices, n%devices, notes[n*97%len(notes)])
		s.RunFor(60 * time.Millisecond)
	}
	if held := s.holding([]int{keeper}, photos...); held < len(photos) {
		t.Errorf("after 24 s, %d of %d kept photos have come", held, len(photos))
	}
}
