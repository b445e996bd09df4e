package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/longtest"
)

// Two devices have missed the same edit, and stand side by side 100 m from its holders.
func TestAStartingDeviceLooksBeyondAMateThatIsAsStale(t *testing.T) {
	t.Parallel()
	const mate = newcomer
	rounds := uint64(60)
	if longtest.Wanted() {
		rounds = 1000
	}
	for name, mateStarts := range map[string]bool{"it starts too": true, "it comes back": false} {
		t.Run(name, func(t *testing.T) {
			for round := range rounds {
				sc := crew(4, 3000)
				sc.Seed, sc.Movement = seed*rounds+round, mobility.Still(camp, mobility.Point{Y: 3}, mobility.Point{X: 100}, mobility.Point{X: 100, Y: 3})
				s := story{simtest.Start(t, sc, sim.Options{Workers: 1})}
				s.RunFor(10 * time.Second)
				s.Expect(s.ReadPatiently(colleague, note), record.OK)
				s.RunFor(12 * time.Second) // until the copy is on the disk
				s.Play(colleague, scenario.Kill)
				if s.Place(mate, hill); mateStarts {
					s.Play(mate, scenario.Kill)
				}
				edit := s.Save(owner, note)
				s.RunFor(20 * time.Second)
				s.Place(mate, mobility.Point{X: 100, Y: 3})
				s.Play(mate, scenario.Start)
				s.Play(colleague, scenario.Start)
				read := s.ReadPatiently(colleague, note)
				read.ReadRequest.HasFloor, read.Unrecorded = false, true
				if s.Await(read); read.Version != edit.Version {
					t.Errorf("seed %d: a read without a floor ended %v, with version %d", sc.Seed, read.Outcome, read.Version)
				}
				s.Close()
			}
		})
	}
}
