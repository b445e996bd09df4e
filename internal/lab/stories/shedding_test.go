package stories

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
)

func TestBackupsThatAreBeingShedOutliveEveryPowerCut(t *testing.T) {
	t.Parallel()
	sc, random := crew(4), rand.New(rand.NewPCG(seed, 46))
	const fit, bytes = 25, 40_000
	sc.CopyBudgetBytes = fit * bytes
	maps := addItems(sc, owner, "maps/", 2*fit, bytes)
	s := story{simtest.Start(t, sc, sim.Options{Policy: "lru"})} // so that no copy stands in for a backup
	cuts := 0
	for ; s.backupsOn(backup) > fit; cuts++ {
		had := s.backupsOn(backup)
		s.Within(2*time.Minute, "it sheds a backup", func() bool { return s.backupsOn(backup) < had })
		s.RunFor(time.Duration(random.IntN(300)) * time.Millisecond)
		for device := range s.Devices() {
			s.Play(device, scenario.Kill)
		}
		for _, n := range maps {
			if on := s.Holders(n, s.Holds(owner, n)[0]); len(on) < 2 {
				t.Fatalf("at %v, map %d is only on devices %v", s.Now(), n, on)
			}
		}
		for device := range s.Devices() {
			s.Play(device, scenario.Start)
		}
	}
	if cuts == 0 {
		t.Error("the story needs a device that starts over its budget")
	}
	t.Log(cuts, "power cuts")
	s.EndTogether()
}
