package stories

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
)

// Three crews part and meet while owners edit and devices crash. Then they stand in a row, so that the ends do not hear each other.
func TestKeepsAreWholeSoonAfterSplitsEditsAndCrashes(t *testing.T) {
	t.Parallel()
	const crews, each = 3, 6
	sc, random := crew(0), rand.New(rand.NewPCG(seed, 36))
	var members [crews][]int
	for n := range members {
		members[n] = addCrew(sc, each, camp)
	}
	for device := range sc.Movement {
		for _, bytes := range []int{300, 5000, 30_000} {
			addItems(sc, device, "kept/", 1, bytes)
		}
	}
	s := begin(t, sc)
	var lacks []func() int
	for _, crew := range members {
		lacks = append(lacks, s.keep(crew[0], "kept/"))
	}
	for range 12 {
		for _, device := range members[random.IntN(crews)] {
			s.Place(device, beside([]mobility.Point{camp, hill}[random.IntN(2)], device%each))
		}
		for range 6 {
			item := random.IntN(len(sc.Items))
			s.Edit(sc.Items[item].Owner, item)
		}
		s.RunFor(10 * time.Second)
		s.Play(random.IntN(crews*each), scenario.Kill, scenario.Start)
	}
	for n, crew := range members {
		for _, device := range crew {
			s.Place(device, camp.Add(mobility.Point{X: 100 * float64(n), Y: 4 * float64(device%each)}))
		}
	}
	s.RunFor(110 * time.Second)
	for n, lack := range lacks {
		if lack() > 0 {
			t.Errorf("the keep of crew %d lacks %d items", n, lack())
		}
	}
}
