package policy

import (
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

const (
	// farHorizon is how many seconds of reads a fetch from outside the group is credited with.
	farHorizon = 160
	// nearHorizon is the same from a member, who will still be there when the air is quieter.
	nearHorizon = 120
	// fullShare is what remains of either in a full cache, whose next choices are close calls that are often undone.
	fullShare = 0.5
	// A read that a member answers is worth a local hit less its air, and nothing if that takes this many seconds.
	dearSeconds = 0.2
	// stewardTrust is the chance that an item's steward has it and answers in time.
	stewardTrust = 0.5

	// An item with wideShare of the reads, here and in other groups, spreads onwards from each
	// group that gets it, so its misses count spreadWorth times. Few items can have such a share.
	wideShare, spreadWorth = 0.005, 10
	// Beside its owner less will do, and it counts for more: this may be the only way out, and the owner may leave.
	originShare, originWorth = 0.003, 50
	// mostMisses, a second, keeps those claims far below a repair's.
	mostMisses = 1

	// strangerLikeness is the share of its reads in which a neighbour outside the group is taken to be like this device.
	strangerLikeness = 0.3
)

// cairn values a copy by the reads that it saves per byte. What every member
// reads often ranks high on all of them. Beyond that each item
// has one steward in the group, who holds it for everyone.
type cairn struct{ *View }

func newCairn(v *View) Policy { return cairn{v} }

func (c cairn) Hold(i store.Index) float32 {
	bytes := c.Bytes(i)
	rank := c.Demand.LongRate(int(i)) / bytes
	byAir := max(1-8*bytes/(dearSeconds*float32(c.BitsPerSecond)), 0)
	if !c.steward(c.Catalog.Entry(i).Key) {
		return rank * (1 - byAir*stewardTrust)
	}
	// When the group's interest turns to an item of any size, one copy at hand saves fetching it from others.
	others := float32(len(c.Members) - 1)
	return max(rank*(1+byAir*others), others*c.Demand.CommonRate(int(i))/bytes)
}

func (c cairn) Gain(i store.Index, near bool) float32 {
	rate, horizon := c.Demand.LongRate(int(i)), float32(farHorizon)
	if near {
		horizon = nearHorizon
	}
	if c.Displaced > 0 {
		if _, held := c.Catalog.Held(i); !held {
			rate, horizon = rate-c.Displaced*c.Bytes(i), horizon*fullShare
		}
	}
	return max(rate*float32(len(c.Members))*horizon, c.spreading(i, near))
}

// spreading returns the claim of an item that several groups are missing at once, or 0.
func (c cairn) spreading(i store.Index, near bool) float32 {
	misses, share := c.Demand.Clamour(int(i))
	if share < originShare {
		return 0
	}
	if _, held := c.Catalog.Held(i); held {
		return 0 // an outdated copy is brought up to date anyway
	}
	reads := min(misses, mostMisses) * farHorizon
	switch {
	case !near && c.Links.Link(c.Catalog.Entry(i).OwnerID) != nil:
		return reads * originWorth
	case share >= wideShare:
		return reads * spreadWorth
	}
	return 0
}

func (c cairn) HoldElsewhere(i store.Index, member bool) float32 {
	rate := c.Demand.LongRate(int(i))
	if !member {
		rate = strangerLikeness*rate + (1-strangerLikeness)*c.Demand.CommonRate(int(i))
	}
	return rate / c.Bytes(i)
}

// steward reports whether this device wins the item by rendezvous hashing.
func (c cairn) steward(key item.Key) bool {
	mine := item.Rendezvous(key, c.Self)
	for _, member := range c.Members {
		if item.Rendezvous(key, member) > mine {
			return false
		}
	}
	return true
}

// ungrouped is cairn without its groups, to show what they are worth.
type ungrouped struct{ Policy }

func (ungrouped) Ungrouped() {}
