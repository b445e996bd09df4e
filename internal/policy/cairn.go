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
	// stewardShare is how much of a local hit it is worth that a member can supply an item.
	stewardShare = 0.2
	// strangerLikeness is the share of its reads in which a neighbour outside the group is taken to be like this device.
	strangerLikeness = 0.3
)

// cairn values a copy by the reads that it saves per byte. What every member
// reads often ranks high on all of them. Beyond that each item has one steward
// in the group, who holds it for everyone.
type cairn struct{ *View }

func newCairn(v *View) Policy { return cairn{v} }

func (c cairn) Hold(i store.Index) float32 {
	rate := c.Demand.LongRate(int(i))
	if c.steward(c.Catalog.Entry(i).Key) {
		rate *= 1 + stewardShare*float32(len(c.Members)-1)
	}
	return rate / c.Bytes(i)
}

func (c cairn) Gain(i store.Index, near bool) float32 {
	rate := c.Demand.LongRate(int(i)) * float32(len(c.Members))
	if near {
		return rate * nearHorizon
	}
	return rate * farHorizon
}

func (c cairn) HoldElsewhere(i store.Index, member bool) float32 {
	rate := c.Demand.LongRate(int(i))
	if !member {
		rate = strangerLikeness*rate + (1-strangerLikeness)*c.Demand.CommonRate(int(i))
	}
	return rate / c.Bytes(i)
}

// steward reports whether this device wins the item by rendezvous hashing, under
// which a change of members moves only the items of those who came or went.
func (c cairn) steward(key item.Key) bool {
	mine := rendezvous(key, c.Self)
	for _, member := range c.Members {
		if rendezvous(key, member) > mine {
			return false
		}
	}
	return true
}

func rendezvous(key item.Key, device item.DeviceID) uint64 {
	h := (uint64(key) ^ uint64(device)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	return (h ^ h>>31) * 0x94d049bb133111eb
}

// ungrouped is cairn without its groups, to show what they are worth.
type ungrouped struct{ Policy }

func (ungrouped) Ungrouped() {}
