package newsmodel

import "slices"

const (
	// tellAfter leaves the flood its time, so that news in flight causes no claim to be told.
	tellAfter seconds = 5
	// claimEvery bounds the claims on a neighbour whose state keeps changing, and on news that stays late.
	claimEvery seconds = 8
	// An owner is in doubt while one claim on it is doubtAfter old, and one has been seen within lately.
	doubtAfter, lately seconds = 40, 30
	// claimLasts after it was last seen. By then a later one is old enough, if the news is still lacking.
	claimLasts seconds = 60
)

// claimID names a catalog's state, or one of a book's bundles.
type claimID struct {
	state uint64 // or the bundle's number
	book  source
}

// claim is word that a state has been in the island.
type claim struct {
	id          claimID
	first, last seconds // when a device that lacked it saw it
	// lacking is an upper bound of where it has what this catalog has not. It only shrinks.
	lacking keySet
	told    bool

	// These do not travel.
	seenAt   source // the neighbour that had it, if it was seen here
	greeting bool   // that was just after this device's start
}

type claims []*claim

func (cs claims) find(id claimID) *claim {
	if at := slices.IndexFunc(cs, func(c *claim) bool { return c.id == id }); at >= 0 {
		return cs[at]
	}
	return nil
}

// merge takes what is known of a claim from one more side. Every change of a claim comes through here.
func (cs *claims) merge(from claim) *claim {
	c := cs.find(from.id)
	if c == nil {
		c = &claim{id: from.id, first: from.first, last: from.last, lacking: allKeys}
		*cs = append(*cs, c)
	}
	c.first, c.last = min(c.first, from.first), max(c.last, from.last)
	c.lacking, c.told = c.lacking&from.lacking, c.told || from.told
	return c
}

// isPaced reports whether it is too soon for another claim on a neighbour.
func (cs claims) isPaced(now seconds, on source) bool {
	return slices.ContainsFunc(cs, func(c *claim) bool { return c.seenAt == on && c.lacking != 0 && now < c.first+claimEvery })
}

// doubted returns the keys of which a newer version may have been in the island for too long.
func (cs claims) doubted(now seconds) keySet {
	var old, recent keySet
	for _, c := range cs {
		if now >= c.first+doubtAfter {
			old |= c.lacking
		}
		if c.told && now <= c.last+lately { // or news in flight would revive a claim whose holder has left
			recent |= c.lacking
		}
	}
	return old & recent
}

// awaited returns the keys in which a device is not yet level with the neighbours that it met at its start.
func (cs claims) awaited() (lacking keySet) {
	for _, c := range cs {
		if c.greeting {
			lacking |= c.lacking
		}
	}
	return lacking
}
