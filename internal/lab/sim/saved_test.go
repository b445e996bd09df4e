package sim

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

func play(t *testing.T, sc *scenario.Scenario, options Options) (*Result, error) {
	return Run(t.Context(), sc, options, func(time.Duration, Tally) {})
}

func TestARunGoesOnFromSavedDisks(t *testing.T) {
	t.Parallel()
	saved := t.TempDir()
	var fetched []uint64
	for _, from := range []string{"", saved, saved} {
		sc, dir := crowd(12, 70), t.TempDir()
		// One device is left with outdated copies, and with writes that nobody has confirmed.
		sc.Faults = []scenario.Fault{{At: 30 * time.Second, Kind: scenario.Mute, Device: 3}, {At: 60 * time.Second, Kind: scenario.Kill, Device: 4}}
		result, err := play(t, sc, Options{Dir: dir, From: from, SaveTo: saved})
		if err != nil || result.Failed() {
			t.Fatalf("from %q: %v, %+v", from, err, result)
		}
		run, err := record.Load(t.Context(), dir)
		if err != nil {
			t.Fatal(err)
		}
		if broken := check.Run(run).Details; len(broken) > 0 {
			t.Errorf("its records show %v", broken)
		}
		s, err := New(sc, Options{From: from})
		if err != nil {
			t.Fatal(err)
		}
		fetched = append(fetched, uint64(len(s.Holds(7, 0))+len(s.Holds(7, 1))+len(s.Holds(7, 2))))
		s.Close()
	}
	if fetched[0] >= 3 || fetched[1] < 3 {
		t.Errorf("at time 0 a device has %v of three items", fetched)
	}
}

func TestDisksOfAnotherDistrictOrATornFileAreRefused(t *testing.T) {
	t.Parallel()
	saved := t.TempDir()
	if _, err := play(t, crowd(3, 5), Options{SaveTo: saved}); err != nil {
		t.Fatal(err)
	}
	reseeded, skewed := crowd(3, 5), crowd(3, 5)
	reseeded.Seed++
	skewed.Faults = []scenario.Fault{{Kind: scenario.Skew, Skew: time.Hour}}
	refused := func(name string, sc *scenario.Scenario) {
		if _, err := play(t, sc, Options{From: saved}); !errors.Is(err, ErrCannotGoOn) {
			t.Errorf("%s: %v", name, err)
		}
	}
	refused("more devices", crowd(4, 5))
	refused("another seed", reseeded)
	refused("a wrong clock", skewed)
	if err := os.Truncate(filepath.Join(saved, savedName), 9000); err != nil {
		t.Fatal(err)
	}
	refused("torn", crowd(3, 5))
}
