package exchange

import (
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/storage/store"
)

const (
	// blindChance is about how often a want is met when no holder is known.
	blindChance = 0.08
	// Wants that differ by less than sameWorth are taken for the same.
	sameWorth = air.Octave
)

// Prospect discounts an item that is unlikely to come, so that it does not crowd the wishes.
func (x *Exchange) Prospect(i store.Index) float32 {
	e := x.table.find(i)
	chance, near := float32(blindChance), x.Inventory.Near(i) || e != nil && x.audience.surveyedAt < e.inGroupAt+spreadFor
	if near {
		chance = 1
	} else if x.audience.frontier < worstLink && x.Inventory.Covers(i) {
		return 0
	}
	if e != nil && e.inVain > 1 && (e.found || !near && x.audience.changedAt < e.toldAt) {
		chance /= float32(int(1) << min(e.inVain-1, 8))
	}
	return chance
}

// prospect is the chance that telling a want brings the item, given who else has told it.
func (x *Exchange) prospect(now time.Duration, e *entry, w *want, from source) float32 {
	a := &x.audience
	unreached, tellers := x.Links.Good(), 0
	if !w.is(passed) && !w.waits(now) && w.base == 0 && x.Inventory.Covers(e.index) {
		unreached = a.strangers // the members have said what they hold, and know what the group wants
	}
	for at := range e.wants {
		other := &e.wants[at]
		// A teller that has the item by now asks for nothing, though the frame that said so may be lost.
		if l := a.byID.Get(other.from); l != nil && l.holds(e.index) || !x.speaksFor(now, e, other, w) || from.inGroup && x.repeatsFor(now, e, other) {
			continue
		}
		unreached = unreached.Without(x.Links.Covered(other.from))
		if a.member(other.from) || other.once <= w.once+sameWorth {
			if tellers++; from.best != nil && x.reaches(other.from, from.best.id) {
				return 0
			}
		}
	}
	hope := 1 / (1 + float32(e.inVain)/2)
	if now > a.changedAt+wantLife/3 { // nobody new has come
		hope = 1 / float32(int(1)<<min(e.inVain, 8))
	}
	switch n := unreached.Count(); {
	case from.usable():
		return max(hope, 0.5)
	case from.best != nil && tellers < 2 && a.atFrontier(now):
		door := a.crew(from.best.group).listeners[0].quality
		return max(door*door*door, blindChance) * hope
	case w.is(sourced) || n > min(tellers, 1):
		return blindChance * hope * 2 * float32(n+1) / float32(n+4)
	case tellers < 2 && a.atFrontier(now):
		return blindChance * hope / 2
	}
	return 0
}

// speaksFor reports whether a neighbour's want would bring this device what its own asks for.
// None does for a read on this device. One that only waits elsewhere needs a single teller.
func (x *Exchange) speaksFor(now time.Duration, e *entry, other, w *want) bool {
	switch {
	case !w.is(passed) && (now < e.deadline || x.Plain || !x.audience.member(other.from)):
		return false
	case !other.stands(now) || other.until < min(now+wantLife/6, w.until) || w.waits(now) && !other.waits(now):
		return false
	}
	return (other.base == w.base || other.base == 0) && other.needs(maxPieces) >= w.needs(maxPieces) && other.size()+sameWorth >= w.size()
}

// repeatsFor reports whether it falls to this device to ask again, after it and a neighbour have asked at the same moment
// and idle air has brought nothing. Each would otherwise leave that to the other until both wants lapse.
func (x *Exchange) repeatsFor(now time.Duration, e *entry, other *want) bool {
	crossed := e.told.stands(now) && !e.told.is(passed) && !other.is(passed) && (other.until-e.told.until).Abs() <= crossTime
	return crossed && x.Self < other.from && now >= e.toldAt+2*x.Air.Period() && x.idle(now)
}
