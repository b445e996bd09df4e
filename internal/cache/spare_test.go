package cache_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/link"
	"example.com/cairn/internal/policy"
	"example.com/cairn/internal/store"
)

func TestSparesAreEvictedLastWithinTheirRoomAndTime(t *testing.T) {
	const budget = 1_000_000 // a quarter of which holds two of the items
	for name, c := range map[string]struct {
		spares []store.Index
		later  time.Duration
		want   []store.Index
	}{
		"two fit":                {[]store.Index{0, 1}, time.Minute, []store.Index{2, 3, 4, 5, 6, 7, 8, 0, 1}},
		"a third ends the first": {[]store.Index{0, 1, 2}, time.Minute, []store.Index{0, 3, 4, 5, 6, 7, 8, 1, 2}},
		"their time is up":       {[]store.Index{0, 1}, 11 * time.Minute, []store.Index{0, 1, 2, 3, 4, 5, 6, 7, 8}},
	} {
		view := &policy.View{BudgetBytes: budget, Links: link.New(1, rand.New(rand.NewPCG(1, 1)))}
		cache := stocked(t, view, slices.Repeat([]int{100_000}, 9), fixedRanks{1, 2, 3, 4, 5, 6, 7, 8, 9}, 9)
		for _, i := range c.spares {
			cache.Spare(i)
		}
		view.Now = c.later
		cache.Tick(c.later)
		var evicted []store.Index
		cache.Evicting = func(b store.Body) { evicted = append(evicted, b.Index) }
		cache.MakeRoom(budget, -1)
		slices.Sort(evicted[max(len(evicted)-2, 0):])
		if !slices.Equal(evicted, c.want) {
			t.Errorf("%s: evicted %v, want %v", name, evicted, c.want)
		}
	}
}
