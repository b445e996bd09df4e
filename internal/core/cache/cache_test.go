package cache_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
)

const reader = 2

// library has two devices that own and back up 30 items of 50 KB, and a reader with room for about half of them.
func library(t *testing.T) simtest.Script {
	sc := simtest.Row(3, simtest.Together)
	sc.CopyBudgetBytes = 1_200_000
	for n := range 30 {
		sc.Items = append(sc.Items, scenario.Item{Owner: n % 2, Name: fmt.Sprint("maps/", n), Bytes: 50_000, Exists: true})
	}
	sc.Movement[reader] = mobility.Still(mobility.Point{X: 40})[0] // too far to be given backups
	return simtest.Begin(t, sc)
}

// sweep reads each of the items from first on once, calling between after each.
func sweep(s simtest.Script, first int, between func()) {
	s.T.Helper()
	for n := first; n < len(s.Items); n++ {
		s.Get(reader, n)
		between()
		s.RunFor(time.Second)
	}
}

func TestWhatIsReadOftenOutlastsASweep(t *testing.T) {
	s := library(t)
	sweep(s, 0, func() { s.Get(reader, 0) })
	sweep(s, 1, func() {
		if len(s.Holds(reader, 0)) == 0 {
			t.Fatalf("at %v, the item read most has been evicted", s.Now())
		}
		s.Get(reader, 0)
	})
	s.End()
}

func TestWhatIsKeptOutlastsAnyReads(t *testing.T) {
	s := library(t)
	if _, err := s.Node(reader).Keep(s.Clock(reader), core.Selection{Prefix: s.Items[0].Name}); err != nil {
		t.Fatal(err)
	}
	s.Within(30*time.Second, "the kept item is held", func() bool { return len(s.Holds(reader, 0)) > 0 })
	for range 3 {
		sweep(s, 1, func() {
			if len(s.Holds(reader, 0)) == 0 {
				t.Fatalf("at %v, the kept item has been evicted", s.Now())
			}
		})
	}
	s.End()
}

func TestAFullCacheComesToRest(t *testing.T) {
	s := library(t)
	sweep(s, 0, func() {})
	s.RunFor(10 * time.Minute)
	before := s.Status(0).Airtime["data"] + s.Status(1).Airtime["data"]
	s.RunFor(5 * time.Minute)
	if spent := s.Status(0).Airtime["data"] + s.Status(1).Airtime["data"] - before; spent > 3*time.Second {
		t.Errorf("with nobody reading, transfers still take %v of air in 5 minutes", spent)
	}
	s.End()
}

// The checker sees only bodies, once a second. This also counts partial transfers and deltas, at every tick.
func TestTheBudgetIsNeverExceeded(t *testing.T) {
	for seed, name := range policy.Names() {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			sc := simtest.Row(6, 45)
			sc.CopyBudgetBytes = []int64{1_000_000, 600_000, 300_000}[seed%3]
			for n := range 24 {
				// Large items start unsaved, or their backups alone would overfill the budget.
				size := []int{300, 8000, 20_000, 250_000}[n%4]
				sc.Items = append(sc.Items, scenario.Item{Owner: n / 4, Name: fmt.Sprint("maps/", n), Bytes: size, Exists: size < 100_000})
			}
			s := simtest.Start(t, sc, sim.Options{Policy: name})
			var reads []*sim.Call
			for tick := range 3000 {
				device, n := random.IntN(s.Devices()), random.IntN(len(s.Items))
				if tick%10 == 0 {
					reads = append(reads, s.Read(device, device, n))
				} else if owner := s.Items[n].Owner; tick%50 == 1 {
					s.Write(owner, owner, n, 1<<random.IntN(18))
				}
				s.Step()
				if used, _ := s.Node(device).Copies(s.Clock(device)); used > sc.CopyBudgetBytes {
					t.Fatalf("at %v, device %d uses %d bytes of %d", s.Now(), device, used, sc.CopyBudgetBytes)
				}
			}
			s.End()
			answered := 0
			for _, read := range reads {
				if read.Outcome == record.OK {
					answered++
				}
			}
			if answered < len(reads)/2 {
				t.Errorf("only %d of %d reads were answered", answered, len(reads))
			}
		})
	}
}
