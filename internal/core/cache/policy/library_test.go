package policy

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/cache/demand"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

func TestSharesDivideTheLibraryAndOnlyALeaversShareMoves(t *testing.T) {
	const items = 400
	v, members := viewOf(1e6, slices.Repeat([]int{1000}, items)...), []item.DeviceID{1, 2, 3, 4}
	shares := map[item.DeviceID]int{}
	for i := range store.Index(items) {
		key := v.Catalog.Entry(i).Key
		steward := Steward(key, members)
		if shares[steward]++; steward != 4 && Steward(key, members[:3]) != steward {
			t.Errorf("item %d has left %d", i, steward)
		}
	}
	for _, id := range members {
		if shares[id] < items/6 {
			t.Errorf("shares: %v", shares)
		}
	}
}

// bits are the holdings of a member, among the first 64 items.
type bits uint64

func (b bits) Word(w int) uint64 { return uint64(b) >> (64 * w) }

// librarian returns device 1's policy in a group of four that reads all items but the first few, unevenly.
func librarian(budget int64, told map[item.DeviceID]bits, unread int, sizes ...int) cairn {
	c := cairn{viewOf(budget, sizes...)}
	c.Demand, c.Members = demand.New(), []item.DeviceID{1, 2, 3, 4}
	c.Inventory = func(id item.DeviceID) Holdings { return told[id] }
	for i := range sizes {
		c.Demand.Add(i, c.Catalog.Name(store.Index(i)), item.Place{})
	}
	for range 300 {
		for i := unread; i < len(sizes); i++ {
			for range 1 + i%3 {
				c.Demand.Observe(i, demand.Own)
			}
		}
		c.Now += time.Second
		c.Demand.Tick(c.Now)
	}
	c.Plan()
	return c
}

func (c cairn) stewardOf(i store.Index) item.DeviceID {
	return Steward(c.Catalog.Entry(i).Key, c.Members)
}

func TestAShareIsAmongTheBestThatFitOnlyIfTheLibraryDoes(t *testing.T) {
	const items, bytes = 60, 10_000
	for budget, fits := range map[int64]bool{items * bytes / 2: true, items*bytes/2 - 1: false} {
		c := librarian(budget, nil, 20, slices.Repeat([]int{bytes}, items)...)
		lowest := float32(1)
		for i := range store.Index(items) {
			if c.stewardOf(i) == c.Self {
				lowest = min(lowest, c.Hold(i))
			}
		}
		var ahead int64
		for i := range store.Index(items) {
			if c.Hold(i) >= lowest {
				ahead += bytes
			}
		}
		if ahead <= budget != fits {
			t.Errorf("with a budget of %d, %d bytes rank as high as the last of the share", budget, ahead)
		}
	}
}

func TestAFullCacheStillWantsWhatItsLibraryLacks(t *testing.T) {
	const lacked, held, large = 0, 1, 2
	c := librarian(1e6, map[item.DeviceID]bits{3: 1 << held}, 0, 10_000, 10_000, 3_000_000)
	c.Displaced = 1
	if c.Gain(lacked, false) == 0 || c.Gain(lacked, true) > 0 || c.Gain(held, false) > 0 || c.Gain(large, false) > 0 {
		t.Errorf("a first copy gains %g, a later one %g or %g, and a large body %g", c.Gain(lacked, false), c.Gain(lacked, true), c.Gain(held, false), c.Gain(large, false))
	}
}

func TestOneHolderStandsInForAStewardThatLacksItsShare(t *testing.T) {
	told := map[item.DeviceID]bits{}
	c := librarian(1e6, told, 0, slices.Repeat([]int{10_000}, 60)...)
	i := store.Index(0)
	for c.stewardOf(i) != 2 {
		i++
	}
	spare := c.Hold(i)
	if keep(c.View, newEpidemic(c.View), i); c.Hold(i) != spare {
		t.Error("it stands in for a steward that it cannot hear")
	}
	if meet(c.View, 20*time.Second, 0); c.Hold(i) < 4*spare {
		t.Errorf("the only copy ranks %g, and a spare one %g", c.Hold(i), spare)
	}
	if told[2] = 1 << i; c.Hold(i) != spare {
		t.Error("it stands in for a steward that has the item")
	}
}

func TestASpareCopyOfASmallItemIsWorthLittleMoreThanItsAir(t *testing.T) {
	const unread = 40
	c := librarian(1e6, nil, unread, slices.Repeat([]int{1000, 40_000}, 30)...)
	for i := store.Index(unread); i < 60; i++ {
		share := c.Hold(i) * c.Bytes(i) / c.rate(i)
		if small := i%2 == 0; c.stewardOf(i) != c.Self && (small && share > 0.2 || !small && share < 0.99) {
			t.Errorf("a copy of %g bytes counts for %g of its reads", c.Bytes(i), share)
		}
	}
}

func TestOnlyAStockedGroupLooksFurtherAheadForItsSpareCopies(t *testing.T) {
	gain := func(told bits) float32 {
		return librarian(1e6, map[item.DeviceID]bits{3: told}, 0, slices.Repeat([]int{10_000}, 60)...).Gain(0, true)
	}
	if empty, half, stocked := gain(1), gain(1<<30-1), gain(1<<50-1); half != empty || stocked < 2*empty {
		t.Errorf("a copy gains %g in an empty group, %g with half of the library, and %g with most", empty, half, stocked)
	}
}
