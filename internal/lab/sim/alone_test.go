package sim

import (
	"testing"

	"example.com/cairn/internal/lab/machine"
)

func TestOnlyALoneRunPolls(t *testing.T) {
	var s solitude
	var busy machine.CPU
	for _, lately := range []struct {
		own, others int64
		runs        int32
		alone       bool
	}{{800, 10, 1, true}, {400, 400, 1, false}, {100, 0, 1, true}, {800, 0, 2, false}} {
		busy.Own, busy.All = busy.Own+lately.own, busy.All+lately.own+lately.others
		if s.judge(busy, lately.runs); s.alone.Load() != lately.alone {
			t.Errorf("%+v: the run thinks otherwise", lately)
		}
	}
}
