package stories

import (
	"testing"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/longtest"
	"time"
)

// This is the hardest minute of `jam`, since all caches are filling. Without echoes a quarter of these writes were late.
func TestWritesAreSavedInTimeOnBusyAirThatLosesHalfOfAllFrames(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	sc, err := scenario.Overrides{Seed: &seed, Seconds: new(90), WritesPerS: new(0.0)}.Load("jam")
	if err != nil {
		t.Fatal(err)
	}
	s := simtest.Start(t, sc, sim.Options{})
	s.RunFor(30 * time.Second)
	var writes []*sim.Call
	for n, it := range sc.Items[:60] {
		writes = append(writes, s.Write(it.Owner, it.Owner, n, 3000))
		s.RunFor(time.Second)
	}
	late := 0
	for _, w := range writes {
		if s.Await(w).Outcome != record.Saved {
			late++
		}
	}
	if t.Logf("%d of %d writes were late", late, len(writes)); late*6 > len(writes) {
		t.Fail()
	}
	s.End()
}
