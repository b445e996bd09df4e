package stories

import (
	"flag"
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

var large = flag.Bool("large", false, "also play the three hard cases on 640 devices")

func TestTheHardCasesAtFullSize(t *testing.T) {
	t.Parallel()
	if !*large {
		t.Skip("takes about 40 minutes on 8 cores; add -large -timeout 0")
	}
	for _, name := range []string{"leavers", "forks", "storms"} {
		t.Run(name, func(t *testing.T) { playWhole(t, name, scenario.Overrides{}) })
	}
	t.Run("storms with a device over its budget", func(t *testing.T) {
		playWhole(t, "storms", scenario.Overrides{Seed: new(uint64(7101))})
	})
}

func playWhole(t testing.TB, name string, overrides scenario.Overrides) {
	sc, err := overrides.Load(name)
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
}
