package stories

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

// overloadACrowd plays the crowded end of the black box's overload plan, and returns when its load has ended.
// Each second it has 40 writes and 3 restarts, and one of those is on an empty disk.
func overloadACrowd(t *testing.T) story {
	const devices, columns, notesEach, mapsEach, loadSeconds = 256, 16, 60, 6, 40
	sc, notes := crew(0), [][]int{}
	for device := range devices {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: float64(device % columns * 15), Y: float64(device / columns * 15)})...)
		notes = append(notes, addItems(sc, device, "notes/", notesEach, 200))
		addItems(sc, device, "maps/", mapsEach, 60_000)
	}
	s, random := begin(t, sc), rand.New(rand.NewPCG(seed, 42))
	s.RunFor(10 * time.Second)
	struck := random.Perm(devices)
	for second := range loadSeconds {
		s.Play(struck[3*second], scenario.Kill, scenario.Wipe, scenario.Start)
		s.Play(struck[3*second+1], scenario.Kill, scenario.Start)
		s.Play(struck[3*second+2], scenario.Kill, scenario.Start)
		for n := range 40 {
			device := random.IntN(devices)
			if n%8 == 0 {
				device = struck[3*random.IntN(second+1)]
			}
			s.Edit(device, notes[device][random.IntN(notesEach)])
			s.RunFor(time.Second / 50)
		}
		s.RunFor(time.Second / 5)
	}
	return s
}

func TestAJamEndsWithItsLoad(t *testing.T) {
	t.Parallel()
	longtest.Only(t, "it plays 256 devices")
	const measured = 40 * time.Second
	s := overloadACrowd(t)
	s.RunFor(time.Minute - measured)
	var talk time.Duration
	s.OnSend = func(_ int, frame core.Frame) {
		if frame.Purpose == "beacon" || frame.Purpose == "news" {
			talk += medium.FrameTime(s.Radio, len(frame.Bytes))
		}
	}
	s.RunFor(measured)
	if t.Log(talk, "of beacons and news"); talk > measured*3/4 {
		t.Errorf("beacons and news took %v of the last %v, and left repairs under a quarter", talk, measured)
	}
	behind, singles := 0, 0
	for device := range s.Devices() {
		if status := s.Status(device); !status.Level || status.Behind {
			behind++
		}
		singles += s.singles(device)
	}
	if judge := knownbug.Always(t, 42, "^a minute after the load"); behind+singles > 0 {
		judge.Errorf("a minute after the load, %d devices are behind, and %d versions have one holder", behind, singles)
	}
}
