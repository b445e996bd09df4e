package cache

import (
	"slices"

	"example.com/cairn/internal/store"
	"example.com/cairn/internal/transfer"
)

const (
	// minGain keeps the radio quiet when nothing is likely to be read.
	minGain   = 0.05
	maxWishes = 400
	// refreshReads is what it is worth, in reads, that a copy stays current even if it is not read.
	refreshReads = 5
	// passingShare is the part of its gain that an item keeps if this device would not hold it, since a member may.
	passingShare = 0.2

	// keptReads is the claim on the air of what the user asked to keep. A note then outranks most fetching ahead from a few hops away.
	keptReads = 800
	// ownReads is that of an item of this device's own. It is less than a repair's, since others see to its safety.
	ownReads = 30_000
)

// Gain returns the future reads that fetching an item's current version would save.
func (c *Cache) Gain(i store.Index, near bool) float32 {
	expected := c.policy.Gain(i, near)
	// Reads that were expected and have stopped coming should not keep the air from what somebody is waiting for.
	gain := expected * c.view.Demand.Liveliness()
	_, held := c.store.Held(i)
	switch {
	case c.own(i):
		return ownReads
	case !c.fits(i), !held && flag(c.declined, i) && !c.Welcomes(i):
		return 0
	case c.Kept(i):
		return gain + keptReads
	case held, c.toArchive(i):
		return gain + refreshReads
	case expected < minGain:
		return 0
	case !c.Welcomes(i):
		if near {
			return 0
		}
		return gain * passingShare
	}
	return gain
}

// Declined notes that an item came by and was not stored. Any member that wanted
// it has heard it too, so it is not fetched for their sake again for a while.
func (c *Cache) Declined(i store.Index) { setFlag(&c.declined, i, true) }

// Wishes lists the items that are most worth fetching, best first.
func (c *Cache) Wishes() (wishes []store.Index, round int) { return c.wishes, c.round }

// Wished reports whether an item is among the Wishes.
func (c *Cache) Wished(i store.Index) bool { return flag(c.wished, i) }

func (c *Cache) rankWishes() {
	best := c.scratch[:0]
	for i := range store.Index(c.store.Len()) {
		e := c.store.Entry(i)
		bytes := float32(transfer.WholeBytes(e.Size))
		if c.policy.Gain(i, false) < c.cutoff*bytes && !c.Kept(i) && e.OwnerID != c.view.Self || e.Deleted {
			continue
		}
		if held, _ := c.store.Held(i); held.Version >= e.Version {
			continue
		}
		if rank := c.Gain(i, false) / bytes * c.Prospect(i); rank > c.cutoff {
			best = append(best, ranked{i, rank})
		}
	}
	slices.SortFunc(best, byFallingRank)
	if c.scratch, c.cutoff = best, c.cutoff/2; len(best) > maxWishes {
		best, c.cutoff = best[:maxWishes], best[maxWishes].rank*0.7
	}
	if cap(c.scratch) > 8*maxWishes {
		c.scratch = nil
	}
	for _, i := range c.wishes {
		c.wished[i] = false
	}
	c.wishes, c.round = c.wishes[:0], c.round+1
	for _, r := range best {
		c.wishes = append(c.wishes, r.index)
		setFlag(&c.wished, r.index, true)
	}
}
