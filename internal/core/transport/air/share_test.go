package air

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestCopiesThatKeepOthersWaitingGetTheAirByTheirWorth(t *testing.T) {
	const usual, periods = 100, 2000
	for _, c := range []struct {
		name        string
		grade       Grade
		waits, busy bool
		want        float64
	}{
		{"the usual worth", usual, true, true, 1},
		{"half of it", usual - Octave, true, true, 1},
		{"a quarter", usual - 2*Octave, true, true, 0.5},
		{"an eighth", usual - 3*Octave, true, true, 0.25},
		{"a scrap", Idle, true, true, leastShare},
		{"a scrap on free air", Idle, false, true, 1},
		{"a scrap in a short rush", Idle, true, false, 1},
		{"a hazard", Urgent, true, true, 1},
	} {
		s := New(0, 1, 2_000_000, false, rand.New(rand.NewPCG(1, 2)))
		for piece := range 3000 { // the first is far off, and a third of the rest
			s.carried(0, Label{Grade: []Grade{Urgent - 1, usual, usual}[piece%3]})
		}
		taken := 0
		for period := range periods {
			now := time.Duration(period+1) * s.Period()
			if c.busy {
				s.load.active(now, s.Period())
			}
			if s.queue.movedAt = now; c.waits {
				s.queue.pace = 2 * s.frameTime
			}
			if !s.leavesAir(now, c.grade) {
				taken++
			}
		}
		if got := float64(taken) / periods; math.Abs(got-c.want) > 0.04 {
			t.Errorf("%s took %.2f of the periods, want %.2f", c.name, got, c.want)
		}
	}
}
