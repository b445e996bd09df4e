package policy

import (
	"math"
	"time"

	"example.com/cairn/internal/storage/store"
)

const (
	// A read that a member answers is worth a local hit less its air, and nothing if that takes this many seconds.
	dearSeconds = 0.2
	// stewardTrust is the chance that an item's steward has it and answers in time.
	stewardTrust = 0.5

	newFor, nearM = time.Hour, 300

	// strangerLikeness is the share of its reads in which a neighbour outside the group is taken to be like this device.
	strangerLikeness = 0.3

	// farHorizon is how many seconds of reads a fetch from outside the group is credited with.
	farHorizon = 190
	// nearHorizon is the same from a member, who will still be there when the air is quieter.
	nearHorizon = 120
	// unreadRate is the reads a second that any item is credited with, so that idle air fills free room.
	// One that is new and near gets mostAppeal times that.
	unreadRate, mostAppeal = 5e-8, 16
	// missHorizon is how many seconds of the misses in earshot a first copy is credited with.
	missHorizon = 170
)

// cairn values a copy by the reads that it saves per byte. What every member
// reads often ranks high on all of them. Beyond that each item
// has one steward in the group, who holds it for everyone.
type cairn struct{ *View }

func newCairn(v *View) Policy { return cairn{v} }

func (cairn) Provident() {}

// rate credits an item that nobody reads with a little, and more if it is new or about a place nearby.
func (c cairn) rate(i store.Index) float32 {
	rate := c.Demand.LongRate(int(i))
	if rate > mostAppeal*unreadRate {
		return rate
	}
	e, appeal := c.Catalog.Entry(i), float32(1)
	if c.Now < e.SavedAt+newFor {
		appeal *= 4
	}
	if place := c.Catalog.Place(i); place.Known && c.Place.Known {
		east, north := place.From(c.Place)
		appeal *= 1 + 3/float32(1+(east*east+north*north)/(nearM*nearM))
	}
	return max(rate, unreadRate*appeal)
}

func (c cairn) Hold(i store.Index) float32 {
	bytes := c.Bytes(i)
	rank := c.rate(i) / bytes
	steward := Steward(c.Catalog.Entry(i).Key, c.Members)
	if c.inLibrary(i) {
		return c.holdInLibrary(i, steward, rank)
	}
	byAir := c.byAir(bytes, dearSeconds)
	if steward != c.Self {
		return rank * (1 - byAir*stewardTrust)
	}
	// When the group's interest turns to an item of any size, one copy at hand saves fetching it from others.
	others := float32(len(c.Members) - 1)
	return max(rank*(1+byAir*others), others*c.Demand.CommonRate(int(i))/bytes)
}

// byAir returns what a read that a member answers is worth beside a local hit, if so many seconds of air make it worth nothing.
func (c cairn) byAir(bytes, dear float32) float32 {
	return max(1-8*bytes/(dear*float32(c.BitsPerSecond)), 0)
}

func (c cairn) Gain(i store.Index, near bool) float32 {
	rate, horizon := c.rate(i), float32(farHorizon)
	if near && c.library.stocked && c.inLibrary(i) {
		horizon = stockedHorizon
	} else if near {
		horizon = nearHorizon
	}
	// A copy on every member displaces one on each. The library's first copy needs only the room of a share.
	if c.Displaced > 0 && (near || !c.missing(i)) {
		if _, held := c.Catalog.Held(i); !held {
			rate -= c.Displaced * c.Bytes(i)
		}
	}
	reads := max(rate*float32(len(c.Members))*horizon, 0)
	if near {
		return reads
	}
	// The first copy also serves all who are missing it around here, and those who will come after them.
	return max(reads, c.Demand.MissRate(int(i))*missHorizon)
}

func (c cairn) MostGains(w int, gains []float32) {
	const rounding = 1.001
	missed, perRate := c.Demand.LongRates(w, gains), float32(len(c.Members))*farHorizon
	displaces := c.Displaced > 0 && c.library.rank == 0
	for k, rate := range gains {
		if rate < mostAppeal*unreadRate {
			rate = mostAppeal * unreadRate
		}
		if rate *= rounding; displaces {
			rate -= c.Displaced * c.Bytes(store.Index(64*w+k))
		}
		if gains[k] = rate * perRate; missed>>k&1 != 0 {
			gains[k] = math.MaxFloat32
		} else if rate < 0 {
			gains[k] = 0
		}
	}
}

func (c cairn) HoldElsewhere(i store.Index, member bool) float32 {
	return c.ReadsElsewhere(i, member) / nearHorizon / c.Bytes(i)
}

// ReadsElsewhere guesses the reads that a copy would save on a member, or on another neighbour.
func (v *View) ReadsElsewhere(i store.Index, member bool) float32 {
	rate := cairn{v}.rate(i)
	if !member {
		rate = strangerLikeness*rate + (1-strangerLikeness)*v.Demand.CommonRate(int(i))
	}
	return rate * nearHorizon
}

// ungrouped is cairn without its groups, to show what they are worth.
type ungrouped struct{ cairn }

func (ungrouped) Ungrouped() {}
