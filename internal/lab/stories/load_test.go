package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/testing/longtest"
)

// In each of these, retries and repeats once took the air from everything else.
func TestControlTrafficDoesNotJamTheAir(t *testing.T) {
	t.Parallel()
	longtest.Only(t, "plays a large district")
	for name, changes := range map[string]scenario.Overrides{
		"edits": {Crews: new(12), WritesPerS: new(15.0), Seconds: new(160)},
		"crowd": {Crews: new(24), Seconds: new(150)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc, err := changes.Load(name)
			if err != nil {
				t.Fatal(err)
			}
			r, err := sim.Run(t.Context(), sc, sim.Options{}, func(time.Duration, sim.Tally) {})
			if err != nil {
				t.Fatal(err)
			}
			if r.Failed() || r.SavedWithin5S < 0.9 || r.ConvergeS > 30 || r.Airtime["data"] < 0.75 {
				t.Error(r.Summary())
			}
		})
	}
}
