package cache_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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
