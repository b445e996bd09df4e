package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/testing/longtest"
)

// Links flap and the air is always busy, but news gets everywhere in seconds. One false alarm in an island is enough to fail.
func TestADistrictRefusesNextToNoReadAsCatchingUp(t *testing.T) {
	t.Parallel()
	longtest.Only(t, "it plays 256 devices")
	for _, name := range []string{"harbor", "waypoint"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			drawn, crews, seconds, from := uint64(11), 16, 400, 100
			sc, err := scenario.Overrides{Seed: &drawn, Crews: &crews, Seconds: &seconds, MeasureFromS: &from}.Load(name)
			if err != nil {
				t.Fatal(err)
			}
			result, err := sim.Run(t.Context(), sc, sim.Options{}, func(time.Duration, sim.Tally) {})
			if err != nil {
				t.Fatal(err)
			}
			for _, finding := range result.Details {
				t.Error(finding)
			}
			if refused := result.MissByReason[core.CatchingUp]; refused > 0.001 {
				t.Errorf("%.2f%% of reads were refused as catching-up", 100*refused)
			}
			if result.MissToldP90Ms > 1000 {
				t.Errorf("nine misses in ten were told only within %v ms", result.MissToldP90Ms)
			}
		})
	}
}
