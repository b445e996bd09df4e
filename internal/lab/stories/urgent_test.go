package stories

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/longtest"
)

func addHazards(sc *scenario.Scenario, device, count, bytes int) []int {
	hazards := addItems(sc, device, "hazards/", count, bytes)
	for _, n := range hazards {
		sc.Items[n].Exists, sc.Items[n].Urgent = false, true
	}
	return hazards
}

// Three crews, of which only the nearest members hear each other, write 3 MB of hazards in 50 s, on air that reads keep full.
func TestABurstOfHazardsSilencesNoReads(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const hazardsEach, hazardBytes = 10, 10_000
	sc := crew(0)
	var all []int
	for _, x := range []float64{0, 115, 230} {
		all = append(all, addCrew(sc, 10, mobility.Point{X: x})...)
	}
	var maps, hazards []int
	for _, device := range all {
		maps = append(maps, addItems(sc, device, "maps/", 25, 40_000)...)
		hazards = append(hazards, addHazards(sc, device, hazardsEach, hazardBytes)...)
	}
	s, random := begin(t, sc), rand.New(rand.NewPCG(seed, 0))
	random.Shuffle(len(hazards), func(a, b int) { hazards[a], hazards[b] = hazards[b], hazards[a] })
	asked := 0
	s.OnSend = func(_ int, frame core.Frame) {
		if frame.Purpose == "request" {
			asked += len(frame.Bytes)
		}
	}
	var reads []*sim.Call
	for step := range 6 * 180 {
		if step < len(hazards) {
			by := sc.Items[hazards[step]].Owner
			s.Write(by, by, hazards[step], hazardBytes)
		}
		if reader := all[random.IntN(len(all))]; step%6 == 0 {
			reads = append(reads, s.Read(reader, reader, maps[random.IntN(len(maps))]))
		}
		s.RunFor(time.Second / 6)
	}
	missed := 0
	for _, read := range reads[60:] {
		if s.Await(read).Outcome != record.OK {
			missed++
		}
	}
	share := float64(8*asked) / s.Now().Seconds() / float64(sc.Radio.BitsPerS)
	if t.Logf("wants took %.1f%% of the channel, and %d of %d reads missed after the burst", 100*share, missed, len(reads[60:])); share > 0.1 || missed > len(reads[60:])/5 {
		t.Fail()
	}
	s.timed(2*time.Minute, "all have every hazard", func() bool { return s.holding(all, hazards...) == len(all)*len(hazards) })
	s.End()
}

func TestAHazardPassesRelaysThatCannotStoreIt(t *testing.T) {
	t.Parallel()
	for name, full := range map[string][]int{"one": {2}, "two in a row": {2, 3}} {
		for _, hazardBytes := range []int{200, 10_000} {
			t.Run(name, func(t *testing.T) {
				sc := crew(6)
				hazard := addHazards(sc, owner, 1, hazardBytes)[0]
				s := story{simtest.Start(t, sc, sim.Options{})}
				s.Drop = func(frame medium.Delivery, to int) bool { return max(frame.From-to, to-frame.From) > 1 } // one crew, along a corridor
				s.RunFor(time.Minute)
				for _, device := range full {
					s.Play(device, scenario.DiskFull)
				}
				for range 2 { // the relays find out with the first
					saved := s.Expect(s.Write(owner, owner, hazard, hazardBytes), record.Saved)
					s.timed(30*time.Second, "it is beyond the relays", func() bool { return s.holdingVersion([]int{4, 5}, saved) == 2 })
					s.RunFor(20 * time.Second)
				}
				s.End()
			})
		}
	}
}

// Bug 1469. Four crews stand in a row, and their photos need more air than there is.
func TestAHazardPassesPhotosThatFillTheAir(t *testing.T) {
	t.Parallel()
	sc := crew(0)
	var all, photos []int
	for hop := range 4 {
		all = append(all, addCrew(sc, 6, mobility.Point{X: float64(hop * simtest.Hop)})...)
	}
	for range 2 {
		for member := range all {
			photos = append(photos, addItems(sc, all[member%4*6+member/4], "photos/", 1, 200_000)...)
			sc.Items[len(sc.Items)-1].Exists = false
		}
	}
	hazard := addHazards(sc, owner, 1, 200)[0]
	s := begin(t, sc)
	s.RunFor(10 * time.Second)
	for n, photo := range photos {
		if n == len(photos)-20 { // 5 s before the end
			s.Write(owner, owner, hazard, 200)
		}
		by := sc.Items[photo].Owner
		s.Write(by, by, photo, 200_000)
		s.RunFor(time.Second / 4)
	}
	if holders := s.holding(all, hazard); holders < len(all) {
		t.Errorf("after 5 s, %d of %d devices have the hazard", holders, len(all))
	}
}
