package policy

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/cache/demand"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// crewOfFour returns device 1's policy in a group that has read every item alike for five minutes.
func crewOfFour(sizes ...int) cairn {
	c := cairn{viewOf(1e6, sizes...)}
	c.Demand, c.Members = demand.New(), []item.DeviceID{1, 2, 3, 4}
	c.Demand.SetMembers(len(c.Members))
	for i := range store.Index(len(sizes)) {
		c.Demand.Add(int(i), c.Catalog.Name(i), item.Place{})
	}
	c.pass(300)
	return c
}

// pass lets time go by, in which each item is read once a second here and once by a stranger.
func (c cairn) pass(seconds int) {
	for range seconds {
		for i := range c.Catalog.Len() {
			c.Demand.Observe(i, demand.Own)
			c.Demand.Observe(i, demand.Stranger)
		}
		c.Now += time.Second
		c.Demand.Tick(c.Now)
	}
}

func TestOneMemberHoldsAnItemForAllButIsReliedOnOnlyForASmallOne(t *testing.T) {
	const small, large = 0, 1
	c := crewOfFour(5000, 200_000)
	above := [2]int{}
	for _, c.Self = range c.Members {
		for i := range store.Index(2) {
			switch alone := c.rate(i) / c.Bytes(i); {
			case c.Hold(i) > alone:
				above[i]++
			case (c.Hold(i) < alone) != (i == small):
				t.Errorf("device %d ranks item %d at %g, and at %g alone", c.Self, i, c.Hold(i), alone)
			}
		}
	}
	if above != [2]int{small: 1, large: 1} {
		t.Errorf("stewards of the small and the large item: %v", above)
	}
}

func TestAFetchIsWorthOnlyWhatItAddsToAFullCache(t *testing.T) {
	c := crewOfFour(100_000)
	roomy := c.Gain(0, false)
	c.Displaced = c.Hold(0) / 2
	if gain := c.Gain(0, false); gain < 0.49*roomy || gain > 0.51*roomy {
		t.Errorf("in place of a copy half as good: %g, and %g with room", gain, roomy)
	}
	c.Displaced = 2 * c.Hold(0)
	if gain := c.Gain(0, false); gain != 0 {
		t.Errorf("in place of a better copy: %g", gain)
	}
}

func TestAFirstCopyCountsForAllWhoAreMissingItInEarshot(t *testing.T) {
	const missed, held = 0, 1
	c := crewOfFour(200_000, 200_000)
	for range 400 {
		c.Demand.Missed(missed)
	}
	if c.Gain(missed, false) <= c.Gain(held, false) || c.Gain(missed, true) != c.Gain(held, true) {
		t.Errorf("from outside: %g against %g; from a member: %g against %g", c.Gain(missed, false), c.Gain(held, false), c.Gain(missed, true), c.Gain(held, true))
	}
	if c.pass(120); c.Gain(missed, false) != c.Gain(held, false) {
		t.Error("the gain outlasts the misses")
	}
}
