package stories

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/longtest"
)

// Every device writes and reads, the base too, while any may be stopped, paused or wiped, links fail, and devices change sites.
func TestLinkedSitesKeepThePromisesUnderRandomFaults(t *testing.T) { playLinkedSites(t, false) }

// Besides, connections are reset, paths have queues in one direction, and two devices dial each other.
func TestLinkedSitesKeepThePromisesOverRoughPaths(t *testing.T) { playLinkedSites(t, true) }

func playLinkedSites(t *testing.T, rough bool) {
	longtest.Slow(t)
	t.Parallel()
	const sites, perSite, length = 3, 4, 5 * time.Minute
	random := rand.New(rand.NewPCG(seed, 0))
	sc := &scenario.Scenario{Settings: scenario.DefaultSettings("story", int(length.Seconds()))}
	sc.Seed, sc.CopyBudgetBytes = seed, []int64{1_000_000, 50_000_000}[random.IntN(2)]
	for site := range sites {
		addSite(sc, site, perSite, []float64{simtest.Together, 45}[random.IntN(2)])
	}
	base := addBase(sc, 0, perSite)
	sc.Links = append(sc.Links, satellite(perSite+random.IntN(perSite), 2*perSite))
	if random.IntN(2) == 0 { // a ring
		sc.Links = append(sc.Links, satellite(2*perSite+1, 1))
	}
	if rough {
		l := sc.Links[random.IntN(len(sc.Links))]
		sc.Links = append(sc.Links, satellite(l.B, l.A))
	}
	for n := range sc.Links {
		sc.Links[n].BitsPerS = []int{32_000, 256_000, 2_000_000}[random.IntN(3)]
	}
	for n := range 5 * sc.Devices() {
		owner := n % sc.Devices()
		sc.Items = append(sc.Items, scenario.Item{Owner: owner, Name: fmt.Sprint("notes/", n), Bytes: 200 << random.IntN(9), Exists: owner != base})
	}
	var ops []scenario.Op
	for at := time.Duration(0); at < length; at += 200 * time.Millisecond {
		op := scenario.Op{At: at, Client: random.IntN(sc.Devices()), Device: random.IntN(sc.Devices()), Item: random.IntN(len(sc.Items))}
		if random.IntN(5) == 0 {
			op.Kind, op.Client, op.Device, op.Changed = scenario.Write, sc.Items[op.Item].Owner, sc.Items[op.Item].Owner, 100
		}
		ops = append(ops, op)
	}
	sc.Source = scenario.OpList(ops...)
	if err := sc.AddRandomFaults(25 * time.Second); err != nil {
		t.Fatal(err)
	}
	for at := 20 * time.Second; at < length; at += time.Duration(20+random.IntN(60)) * time.Second {
		device := sc.Links[random.IntN(len(sc.Links))].A
		sc.Faults = append(sc.Faults, scenario.Fault{At: at, Kind: scenario.Unlink, Device: device})
		at += time.Duration(1+random.IntN(60)) * time.Second
		sc.Faults = append(sc.Faults, scenario.Fault{At: min(at, length), Kind: scenario.Relink, Device: device})
	}
	slices.SortStableFunc(sc.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })

	s := story{simtest.Start(t, sc, sim.Options{})}
	for site := range sites {
		for end := s.Now() + length/sites; s.Now() < end; {
			s.RunFor(5 * time.Second)
			if path := s.Paths[random.IntN(len(s.Paths))]; rough && random.IntN(2) == 0 {
				s.Reset(path)
			} else if rough {
				path.Queued = [2]time.Duration{}
				path.Queued[random.IntN(2)] = time.Duration(random.IntN(500)) * time.Millisecond // so that the ages of a chain need no mark
			}
		}
		if courier := site*perSite + perSite - 1; site < sites-1 {
			s.Place(courier, beside(siteAt(site+1), 1))
		}
	}
	s.End()
}
