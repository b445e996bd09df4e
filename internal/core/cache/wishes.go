package cache

import (
	"math"
	"math/bits"
	"slices"

	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/storage/store"
)

const (
	maxWishes = 600
	// refreshReads is what it is worth, in reads, that a copy stays current even if it is not read. At 5 or more, a read of a large item starved on a slow channel.
	refreshReads = 1
	// What would save fewer than idleReads is fetched only for free room, or for that of a far worse copy.
	idleReads = 0.05
	// passingShare is the part of its gain that an item keeps if this device would not hold it, since a member may.
	passingShare = 0.2

	// keptReads is the claim on the air of what the user asked to keep. A note then outranks most fetching ahead from a few hops away.
	keptReads = 800
	// unhurriedReads is that claim while nobody waits. At keptReads a forecast cost as many reads as it saved (journal/crew.md).
	unhurriedReads = 30
	// ownReads is that of an item of this device's own. It is less than a repair's, since others see to its safety.
	ownReads = 30_000
)

// Worth returns the future reads that an item's current version would save: on each member once the group has it,
// in the whole group if it has not, and for this device's own reasons.
func (c *Cache) Worth(i store.Index) (each, group, own float32) {
	_, held := c.store.Held(i)
	welcome := c.Welcomes(i)
	switch {
	case c.own(i) && c.store.RoomSoon() >= c.need(i):
		return 0, 0, ownReads
	case !c.fits(i), !welcome && c.declined.Has(int(i)), c.idleSwap(i, welcome):
		return 0, 0, 0
	case c.Kept(i) && c.Unhurried(i):
		own = unhurriedReads
	case c.Kept(i):
		own = keptReads
	case c.Duty(i) == Urgent && welcome:
		return dutyReads[Urgent], dutyReads[Urgent] * float32(len(c.view.Members)), 0
	case held:
		own = refreshReads
	case c.dutiful(i):
		own = dutyReads[c.Duty(i)]
	}
	// Reads that were expected and have stopped coming should not keep the air from what somebody is waiting for.
	liveliness := c.view.Demand.Liveliness()
	switch group = c.policy.Gain(i, false) * liveliness; {
	case c.view.Plain && welcome:
		return 0, 0, own + group
	case c.view.Plain:
		return 0, 0, own
	case !welcome && group < idleReads && !c.view.Demand.Expected(int(i)):
		return 0, 0, own // what only fills free room is for those who have some to ask for
	case !welcome:
		return 0, group * passingShare, own
	}
	return c.policy.Gain(i, true) * liveliness / float32(len(c.view.Members)), group, own
}

// idleSwap reports whether an item would save next to nothing, and only take back the room that it has just left or that of a like copy.
func (c *Cache) idleSwap(i store.Index, welcome bool) bool {
	swap := c.evictedLately(i) || welcome && c.need(i) > c.free() && !c.outranks(i, returnGain)
	return swap && !c.Expects(i) && c.policy.Gain(i, true) < idleReads && !c.view.Demand.Expected(int(i))
}

// WorthElsewhere guesses the reads that an item would save on a member or another neighbour, and its rank there.
func (c *Cache) WorthElsewhere(i store.Index, member bool) (reads, rank float32) {
	if reads = c.view.ReadsElsewhere(i, member); c.sharer != nil {
		return reads, c.sharer.HoldElsewhere(i, member)
	}
	return reads, c.policy.Hold(i)
}

// Declined notes that an item came by and was not stored. Any member that wanted
// it has heard it too, so it is not fetched for their sake again for a while.
func (c *Cache) Declined(i store.Index) { c.declined.Put(int(i), true) }

// Wishes lists the items that are most worth fetching, best first.
func (c *Cache) Wishes() []store.Index { return c.wishes }

// WishSet has the same items. The caller must not change it.
func (c *Cache) WishSet() sparse.Set { return c.wished }

// Wished reports whether an item is among the Wishes.
func (c *Cache) Wished(i store.Index) bool { return c.wished.Has(int(i)) }

// wishesRunOut reports whether half of a full list has come, as it does within a second over a LAN.
func (c *Cache) wishesRunOut() bool {
	if len(c.wishes) < maxWishes {
		return false
	}
	middle := c.wishes[maxWishes/2]
	held, _ := c.store.Held(middle)
	return held.Version >= c.store.Entry(middle).Version
}

// wishRank returns an item's gain per byte, less for a poor prospect, or 0 if that is plainly no more than a bar.
func (c *Cache) wishRank(i store.Index, bar float32) float32 {
	e := c.store.Entry(i)
	held, holds := c.store.Held(i)
	if held.Version >= e.Version || e.Deleted || !c.store.IsNews(i) {
		return 0
	}
	// Most items have no worth but the policy's gain, which is far quicker to find than all of Worth.
	bytes, most := float32(transfer.WholeBytes(e)), float32(math.MaxFloat32)
	if !holds && !c.Kept(i) && c.Duty(i) == NoDuty && e.OwnerID != c.view.Self {
		gain := c.policy.Gain(i, false)
		if most = gain / bytes; gain < c.cutoff*bytes || most <= bar {
			return 0
		}
	}
	prospect := c.Prospect(i)
	if most*prospect <= bar {
		return 0
	}
	_, group, own := c.Worth(i)
	return (group + own) / bytes * prospect
}

// contenders has a bit for each of the 64 items from 64*w on whose wishRank may be above a bar.
func (c *Cache) contenders(w int, bar float32) uint64 {
	gains := c.gains[:min(c.store.Len()-64*w, len(c.gains))]
	screener, screens := c.policy.(policy.Screener)
	if !screens {
		return 1<<len(gains) - 1
	}
	screener.MostGains(w, gains)
	may := c.kept.Word(w) | c.duties.Word(w)
	for k, gain := range gains {
		i := store.Index(64*w + k)
		e := c.store.Entry(i)
		if _, holds := c.store.Held(i); holds || e.OwnerID == c.view.Self || gain > bar*float32(transfer.WholeBytes(e)) {
			may |= 1 << k
		}
	}
	return may
}

func (c *Cache) rankWishes() {
	best, bar := c.scratch[:0], c.cutoff
	for w := range (c.store.Len() + 63) / 64 {
		for may := c.contenders(w, bar); may != 0; may &= may - 1 {
			i := store.Index(64*w + bits.TrailingZeros64(may))
			if rank := c.wishRank(i, bar); rank > bar {
				best = append(best, ranked{i, rank})
			}
			if len(best) == 2*maxWishes { // what follows must now beat the first that is no wish
				slices.SortFunc(best, byFallingRank)
				best, bar = best[:maxWishes+1], best[maxWishes].rank
			}
		}
	}
	slices.SortFunc(best, byFallingRank)
	if c.scratch, c.cutoff = best, c.cutoff/2; len(best) > maxWishes {
		best, c.cutoff = best[:maxWishes], best[maxWishes].rank*0.7
	}
	for _, i := range c.wishes {
		c.wished.Put(int(i), false)
	}
	c.wishes = c.wishes[:0]
	for _, r := range best {
		c.wishes = append(c.wishes, r.index)
		c.wished.Put(int(r.index), true)
	}
}
