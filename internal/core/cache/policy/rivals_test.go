package policy

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// expectOrder checks the items' ranks, from the last to be evicted to the first.
func expectOrder(t *testing.T, p Policy, want ...store.Index) {
	t.Helper()
	got := slices.Sorted(slices.Values(want))
	slices.SortFunc(got, func(a, b store.Index) int { return cmp.Compare(p.Hold(b), p.Hold(a)) })
	if !slices.Equal(got, want) {
		t.Errorf("ranked %v, want %v", got, want)
	}
}

func TestFrequencyPoliciesRankByOwnReadsPerByte(t *testing.T) {
	for _, name := range []string{"saf", "lfu"} {
		p := must(New(name, viewOf(1e6, 1000, 1000, 10_000, 1000)))
		read(p, 1, 0, 2)
		read(p, 1, 1, 5)
		read(p, 1, 2, 10)
		read(p, 2, 3, 100) // somebody else's
		expectOrder(t, p, 1, 0, 2, 3)
		if p.Hold(3) <= 0 || p.Gain(3, false) != 0 {
			t.Errorf("%s: an unread item should fill spare room, and claim no air", name)
		}
	}
}

func TestOldReadsFade(t *testing.T) {
	v := viewOf(1e6, 1000, 1000)
	p := newSAF(v)
	read(p, 1, 0, 5)
	v.Now += 3 * readMemory
	p.(Planner).Plan()
	read(p, 1, 1, 1)
	expectOrder(t, p, 1, 0)
}

func TestOnlySAFFetchesLongAfterARead(t *testing.T) {
	for name, want := range map[string]bool{"saf": true, "lfu": false, "lru": false} {
		v := viewOf(1e6, 1000)
		p := must(New(name, v))
		read(p, 1, 0, 3)
		if p.Gain(0, false) == 0 {
			t.Errorf("%s does not fetch what has just been read", name)
		}
		v.Now += demandLasts
		if got := p.Gain(0, false) > 0; got != want {
			t.Errorf("%s fetches later: %v", name, got)
		}
	}
}

func TestLRUEvictsWhatHasGoneUnreadLongest(t *testing.T) {
	v := viewOf(1e6, 1000, 1000, 1000, 1000)
	p := newLRU(v)
	for i := range store.Index(3) {
		v.Now += overheardAge + time.Minute
		read(p, 1, i, 9-4*int(i))
		keep(v, p, i)
	}
	v.Now += time.Second
	read(p, 1, 0, 1)
	keep(v, p, 3) // overheard
	expectOrder(t, p, 0, 2, 3, 1)
}

func TestEpidemicWantsEverythingAndEvictsTheFirstToArrive(t *testing.T) {
	v := viewOf(1e6, 1000, 1000, 1000)
	p := newEpidemic(v)
	keep(v, p, 1)
	v.Now += time.Minute
	keep(v, p, 0)
	v.Now += time.Minute
	expectOrder(t, p, 2, 0, 1)
	if p.Gain(2, false) == 0 {
		t.Error("an item that nobody has read is not fetched")
	}
}

// hostOf returns a host with these counts of reads of items 0, 1 and so on.
func hostOf(id item.DeviceID, counts ...float32) host {
	h := host{id: id}
	for i, count := range counts {
		h.reads = append(h.reads, weighted{store.Index(i), 100 * count})
	}
	return h
}

// expectPlan has each host work out its own part of a plan, with room for two of six equal items.
func expectPlan(t *testing.T, place func(*View) []weighted, want map[item.DeviceID][]store.Index) {
	t.Helper()
	got := map[item.DeviceID][]store.Index{}
	for id := range want {
		v := viewOf(2000, slices.Repeat([]int{1000}, 6)...)
		v.Self, got[id] = id, nil
		for _, w := range place(v) {
			got[id] = append(got[id], w.index)
		}
		slices.Sort(got[id])
	}
	if !maps.EqualFunc(got, want, slices.Equal) {
		t.Errorf("planned %v, want %v", got, want)
	}
}

// links returns a test for the given pairs.
func links(pairs ...[2]item.DeviceID) func(a, b item.DeviceID) bool {
	return func(a, b item.DeviceID) bool { return slices.Contains(pairs, [2]item.DeviceID{min(a, b), max(a, b)}) }
}

func TestDAFNPartsNeighboursOnly(t *testing.T) {
	// On the line 1 - 2 - 3, host 2 reads items 0 and 1 less than 1 does, and takes 2 and 3 instead.
	// It then loses 2 to host 3, and takes 1 back: that is no longer a duplicate within the pair.
	hosts := []host{hostOf(1, 9, 8, 1, 1), hostOf(2, 7, 6, 5, 4, 1), hostOf(3, 9, 1, 8, 1)}
	expectPlan(t, func(v *View) []weighted {
		return newDAFN(v).(*dafn).place(hosts, links([2]item.DeviceID{1, 2}, [2]item.DeviceID{2, 3}))
	}, map[item.DeviceID][]store.Index{1: {0, 1}, 2: {1, 3}, 3: {0, 2}})
}

func TestDCGPlacesEachItemOnceOnItsKeenestReaderWithRoom(t *testing.T) {
	group := []host{hostOf(1, 9, 8, 7, 1, 1, 0.5), hostOf(2, 5, 4, 3, 6, 1, 1), hostOf(3, 1, 1, 1, 1, 3, 1)}
	expectPlan(t, func(v *View) []weighted { return newDCGOver(v, anyLink).place(group) },
		map[item.DeviceID][]store.Index{1: {0, 1}, 2: {2, 3}, 3: {4, 5}})
}

func TestDCGRepeatsItsPassWhileThereIsRoom(t *testing.T) {
	group := []host{hostOf(1, 9, 1, 1), hostOf(2, 5, 6, 2), hostOf(3, 1, 2, 3)}
	expectPlan(t, func(v *View) []weighted { return newDCGOver(v, anyLink).place(group) },
		map[item.DeviceID][]store.Index{1: {0, 2}, 2: {0, 1}, 3: {1, 2}})
}

func TestACopyYieldsToAnOriginal(t *testing.T) {
	hosts := []host{hostOf(1, 9, 8), hostOf(owner.DeviceID, 1, 1)}
	expectPlan(t, func(v *View) []weighted {
		return newDAFN(v).(*dafn).place(hosts, func(_, _ item.DeviceID) bool { return true })
	}, map[item.DeviceID][]store.Index{1: nil})
}

func TestAGroupSurvivesTheLossOfAnyOneDevice(t *testing.T) {
	// Only the device itself joins 2 - 3 to 4 - 5 - 6, and to 7.
	linked := links([2]item.DeviceID{2, 3}, [2]item.DeviceID{4, 6}, [2]item.DeviceID{5, 6})
	got := biconnected([]item.DeviceID{7, 6, 5, 4, 3, 2}, linked)
	if slices.Sort(got); !slices.Equal(got, []item.DeviceID{4, 5, 6}) {
		t.Errorf("grouped with %v", got)
	}
}

// Two devices with room for one item each read item 0 most. It is left to the neighbour only if the two are a group.
func TestPlansFollowWhatIsHeardOverLinksThatCount(t *testing.T) {
	for _, c := range []struct {
		policy  string
		parting float64
		first   store.Index
	}{{"dafn", 5, 1}, {"dcg", 5, 1}, {"dcg-stable", 5, 0}, {"dcg-stable", 0, 1}} {
		t.Run(fmt.Sprintf("%s, parting at %v m/s", c.policy, c.parting), func(t *testing.T) {
			v := viewOf(1000, 1000, 1000)
			p := must(New(c.policy, v))
			meet(v, 20*time.Second, c.parting)
			read(p, 1, 0, 60)
			read(p, 1, 1, 50)
			read(p, 2, 0, 90)
			p.(Planner).Plan()
			expectOrder(t, p, c.first, 1-c.first)
		})
	}
}

func TestLogsOfReadsAreBounded(t *testing.T) {
	d := newDCGOver(viewOf(1000, 1000), anyLink)
	read(d, 1, 0, 2*maxLoggedReads)
	for id := range item.DeviceID(2 * maxReaders) {
		read(d, id+2, 0, 1)
	}
	if len(d.logs) > maxReaders || len(d.logs[1]) > maxLoggedReads {
		t.Errorf("%d readers, and %d reads of one", len(d.logs), len(d.logs[1]))
	}
}

// BenchmarkPlan is one relocation at its largest: as many hosts as count, all in reach of each other, with full logs.
func BenchmarkPlan(b *testing.B) {
	const items = 20_000
	random := rand.New(rand.NewPCG(1, 1))
	sizes := make([]int, items)
	for i := range sizes {
		sizes[i] = int(5000 * math.Pow(40, random.Float64()))
	}
	v, zipf := viewOf(50_000_000, sizes...), rand.NewZipf(random, 1.1, 20, items-1)
	grouped, pairwise := newDCGOver(v, anyLink), newDAFN(v).(*dafn)
	var others []item.DeviceID
	for id := item.DeviceID(1); id <= maxHosts; id++ {
		others = append(others, id)
		for range maxLoggedReads {
			grouped.Observe(store.Index(zipf.Uint64()), id)
		}
	}
	b.Run("dcg", func(b *testing.B) {
		for b.Loop() {
			grouped.place(grouped.hosts(others[1:]))
		}
	})
	b.Run("dafn", func(b *testing.B) {
		for b.Loop() {
			pairwise.place(grouped.hosts(others[1:]), func(_, _ item.DeviceID) bool { return true })
		}
	})
}
