package cache_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/cache"
	"example.com/cairn/internal/core/cache/demand"
	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// With more outdated copies than wishes, the next ranking passes over what is worth little.
func TestAnOutdatedCopyThatNobodyReadsStaysWished(t *testing.T) {
	const copies = 700
	view := &policy.View{BudgetBytes: 50_000_000, Members: []item.DeviceID{1}, Demand: demand.New(), Links: link.New(1, rand.New(rand.NewPCG(1, 1)))}
	view.Links.Heard(0, 2, 1)
	c := stocked(t, view, slices.Repeat([]int{100}, copies), make(fixedRanks, copies), copies)
	c.Prospect = func(store.Index) float32 { return 1 }
	for i := range store.Index(copies) {
		view.Demand.Add(int(i), view.Catalog.Name(i), item.Place{})
		view.Catalog.Raise(i, 2, 0, 100, 0)
	}
	for _, now := range []time.Duration{time.Minute, 2 * time.Minute} {
		if c.Tick(now); len(c.Wishes()) == 0 {
			t.Errorf("at %v no outdated copy is wished", now)
		}
	}
}

// counted is a policy that screens nothing, and counts how often it is asked for a gain.
type counted struct {
	policy.Policy
	gains *int
}

func (c counted) Gain(i store.Index, near bool) float32 {
	*c.gains++
	return c.Policy.Gain(i, near)
}

type screening struct {
	counted
	policy.Screener
}

func TestScreeningALargeCatalogChangesNoWishAndSparesMostLooks(t *testing.T) {
	const items, held = 20_000, 50
	for seed, budget := range []int64{50_000_000, 60_000} { // with room, and full
		random := rand.New(rand.NewPCG(uint64(seed), 1))
		view := &policy.View{BudgetBytes: budget, BitsPerSecond: 2_000_000, Members: []item.DeviceID{1, 2, 3}, Demand: demand.New(), Links: link.New(1, random), Place: item.PlaceAt(1, 1)}
		view.Links.Heard(0, 2, 1)
		stocked(t, view, slices.Repeat([]int{1000}, held), make(fixedRanks, held), held)
		for i := range items {
			if i >= held {
				place := item.PlaceAt(1+random.Float64()/50, 1+random.Float64()/50)
				must(view.Catalog.Learn(store.Listing{Owner: "owner", Name: fmt.Sprint(i%40, "/", i), Place: place, Version: 1 << 30, Size: 100 << random.IntN(9)}))
			}
			view.Demand.Add(i, view.Catalog.Name(store.Index(i)), view.Catalog.Place(store.Index(i)))
		}
		var looks [2]int
		cairn := must(policy.New(policy.Default, view))
		caches := [2]*cache.Cache{cache.New(view, counted{cairn, &looks[0]}), cache.New(view, screening{counted{cairn, &looks[1]}, cairn.(policy.Screener)})}
		for range 20 {
			view.Now += 10 * time.Second
			for range 300 {
				i := random.IntN(1 + random.IntN(1+random.IntN(items)))
				view.Demand.Observe(i, demand.Who(random.IntN(3)))
				view.Demand.Missed(i % 100 * 150)
			}
			some := func() store.Index { return store.Index(random.IntN(items)) }
			kept, dutiful := some(), some()
			view.Demand.Expect(int(some()), true)
			view.Catalog.Raise(some()%held, item.Version(view.Now), 0, 1000, 0)
			view.Demand.Tick(view.Now)
			for _, c := range caches {
				c.Prospect = func(i store.Index) float32 { return 1 / float32(1+i%3) }
				c.SetKept(kept, true)
				c.SetDuty(dutiful, cache.Urgent)
				c.Tick(view.Now)
			}
			if all, screened := caches[0].Wishes(), caches[1].Wishes(); len(all) == 0 || !slices.Equal(all, screened) {
				t.Fatalf("seed %d at %v: %d wishes with screening, and %d others without", seed, view.Now, len(screened), len(all))
			}
		}
		if looks[1] > looks[0]/2 {
			t.Errorf("seed %d: %d looks with screening, and %d without", seed, looks[1], looks[0])
		}
		t.Log(looks)
	}
}
