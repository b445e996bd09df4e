package exchange_test

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

// While the crew believes that it has the item, nobody passes its wants on to the backup (bug 730).
func TestACrewStopsBelievingThatItHasWhatWentWithAMember(t *testing.T) {
	const row, crew = 5, 6
	for seed := range uint64(8) {
		sc := simtest.Row(row, simtest.Hop, 10_000)
		camp := mobility.Point{X: (row - 1) * simtest.Hop}
		for n := range crew {
			sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: camp.X, Y: float64(n + 1)})...)
		}
		sc.Seed = seed
		s := onDemand(t, sc)
		s.Place(owner, camp)
		s.RunFor(time.Minute)
		s.Play(owner, scenario.Kill)
		for second := 0; len(s.Holds(row, 0)) == 0; second++ {
			if second == 30 {
				t.Fatalf("on seed %d, the crew still lacks the item", seed)
			}
			s.Read(row+second%crew, row+second%crew, 0)
			s.RunFor(time.Second)
		}
	}
}
