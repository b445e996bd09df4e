package cache_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/cache"
	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

// fixedRanks is a policy that ranks each item as it is told to.
type fixedRanks []float32

func (r fixedRanks) Hold(i store.Index) float32   { return r[i] }
func (fixedRanks) Gain(store.Index, bool) float32 { return 0 }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// stocked returns a cache of items of these sizes, of which it holds the first few.
func stocked(t *testing.T, view *policy.View, sizes []int, ranks fixedRanks, held store.Index) *cache.Cache {
	t.Helper()
	random := rand.NewChaCha8([32]byte{})
	incident := must(identity.NewIncident("test", random))
	owner := must(incident.Enroll("owner", random))
	catalog := must(store.Open(fake.NewPool().NewDisk(1), must(incident.Enroll("reader", random)), time.Unix(1e9, 0), 1))
	view.Self, view.Catalog = 1, catalog
	c := cache.New(view, ranks)
	c.Evicting = func(store.Body) {}
	for i := range store.Index(len(sizes)) {
		s := owner.Seal(item.Commit{Name: fmt.Sprint(i), Version: 1}, noise.Bytes(sizes[i]))
		if must(catalog.Learn(store.ListingOf(s, 0))); i < held {
			if err := catalog.Put(store.Body{Index: i, Version: 1, Role: store.Copy}, s); err != nil {
				t.Fatal(err)
			}
			c.Stored(i)
		}
	}
	return c
}

func TestANewcomerIsMeasuredAgainstAllThatItWouldDisplace(t *testing.T) {
	const held, worseMap, betterMap, worseScrap = 3, 3, 4, 5
	sizes, ranks := []int{1000, 100_000, 100_000, 100_000, 100_000, 100}, fixedRanks{1, 10, 20, 5, 13, 5}
	c := stocked(t, &policy.View{BudgetBytes: 205_000}, sizes, ranks, held)
	for i, want := range map[store.Index]bool{worseMap: false, betterMap: true, worseScrap: false} {
		if c.Welcomes(i) != want {
			t.Errorf("item %d of rank %g: welcome is %t", i, ranks[i], !want)
		}
	}
}

func TestKeptCopiesGiveWayToALoweredBudgetAfterAllOthers(t *testing.T) {
	view := &policy.View{BudgetBytes: 250_000}
	c := stocked(t, view, slices.Repeat([]int{100_000}, 4), fixedRanks{2, 1, 3, 9}, 4)
	for i := range store.Index(3) {
		c.SetKept(i, true)
	}
	c.MakeRoom(0, -1)
	for i, want := range []bool{true, false, true, false} {
		if _, held := view.Catalog.Held(store.Index(i)); held != want {
			t.Errorf("item %d is held: %t", i, held)
		}
	}
}
