package exchange

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/storage/store"
)

const (
	// guessedDeltaBytes is what an outdated copy is expected to need.
	guessedDeltaBytes = 2 * transfer.PieceBytes
	// A want's way is counted in these: a good hop between groups, and one within a group, which the members gain by too.
	goodHop, memberHop = 4, 2
	// An outdated copy is due to be current within refreshWithin. Most are by refreshLateAfter, at their usual worth.
	// The rest count for lateRefreshReads (journal/talk.md), and as much again for each further such time, so that no price keeps one out for good.
	refreshLateAfter, refreshWithin, lateRefreshReads = 10 * time.Second, time.Minute, 8
	// vitalReads is the worth of a version that a write waits for. Passed on a dozen times, it still outranks any reads.
	vitalReads, leastVital = 1e10, 1e6
)

// Pursue wants an item's current version until it is here.
func (x *Exchange) Pursue(now time.Duration, i store.Index) {
	e := x.pursue(now, i)
	if e.relayed = false; x.pressing(now, e) {
		x.prompt(e, now+x.turnToSpeak())
	}
}

func (x *Exchange) pursue(now time.Duration, i store.Index) *entry {
	e := x.table.entry(i)
	if !e.pursued {
		e.pursued, e.pursuedAt, e.inVain = true, now, 0 // tries at a lower worth say nothing of this one
	}
	x.pursuesOwn = x.pursuesOwn || x.isOwn(i)
	return e
}

func (x *Exchange) isOwn(i store.Index) bool { return x.Store.Entry(i).OwnerID == x.Self }

// pressing reports whether an item is asked for at once though no read waits: a hazard, a lost own item, a fresh one, or a body that costs no more than its notice.
func (x *Exchange) pressing(now time.Duration, e *entry) bool {
	return x.Host.Urgent(e.index) || x.lost(e) || x.isFresh(now, e) || e.pursued && x.wholeBytes(e.index) <= transfer.PieceBytes
}

// Wanted reports whether this device has a use for an item beyond its cache.
func (x *Exchange) Wanted(now time.Duration, i store.Index) bool {
	e := x.table.find(i)
	return e != nil && (e.pursued || now < e.deadline || e.hunger.starving(now) || !e.told.empty() && now < e.told.until ||
		slices.ContainsFunc(e.wants, func(w want) bool { return w.stands(now) && w.once|w.waiting != 0 }))
}

// ownWant works out what this device would say of an item now.
func (x *Exchange) ownWant(now time.Duration, e *entry, from source) want {
	ref, w := x.ref(e.index), want{until: now + wantLife}
	if x.Transfers.Passing(ref) || x.upToDate(e.index) {
		w.flags = sourced
		return w
	} else if x.Transfers.TooLarge(now, ref) || x.leftToPull(now, e, from) || x.leftToBase(now, e) {
		return w
	}
	worth := x.Host.Worth(e.index)
	once := worth.Own
	if once > 0 {
		once = max(once, x.lateReads(now, e, from))
	}
	if !from.inGroup && worth.Group > once {
		once, w.flags = once+worth.Group, forGroup
	}
	if e.hunger.starving(now) && from.usable() {
		once, w.flags = starvedReads, 0 // a copy on another member would not do
	}
	w.each, w.once, w.base = air.Scale(worth.Each), air.Scale(once), x.base(e.index, ref.Version)
	if now < e.deadline {
		w.waiting, w.deadline = air.Scale(e.waiting), e.deadline
	}
	x.passOn(now, e, &w, from)
	if x.followPlea(now, e, &w); w.empty() {
		w = want{until: now + wantLife}
	}
	if x.isGuided(now, e) || from.usable() && (!e.found || e.inVain < 2) || x.wayFound(now, e, &w) || x.justLost(now, e) || w.waits(now) && x.comesFromAfar(e.index) {
		if from.inGroup {
			w.flags |= sourced
		} else if !w.empty() {
			w.flags, w.once = w.flags|sourced, max(w.once, 1) // or it would seem met
		}
	}
	// Pieces of a delta are no part of the whole version.
	if progress, ok := x.Transfers.ProgressOf(ref, w.base != 0); ok && !w.empty() {
		if w.missing = uint8(progress.Missing); !progress.Delta {
			w.base = 0
		}
	}
	return w
}

// lateReads is what an outdated copy's wait has made its refresh worth. Once it is overdue, that is spent only on a holder in reach.
func (x *Exchange) lateReads(now time.Duration, e *entry, from source) float32 {
	_, outdated := x.Store.Held(e.index)
	waited := now - e.pursuedAt
	if !outdated || !e.pursued || waited <= refreshLateAfter || waited >= refreshWithin && !from.usable() {
		return 0
	}
	return min(lateRefreshReads*float32(1+waited/refreshWithin), starvedReads/2)
}

// passOn raises this device's want to what it could do for a neighbour.
func (x *Exchange) passOn(now time.Duration, e *entry, w *want, from source) {
	theirs, way := x.neediest(now, e)
	if theirs == nil {
		return
	}
	share := remains(theirs.way, way)
	// With a worth of its own, a relay would pass for the reader, and draw a route to itself.
	if theirs.alone(now)*share > w.alone(now) || x.farReaching(now, theirs) && !w.waits(now) {
		if (w.empty() || w.base == 0) && theirs.base != 0 && !x.Transfers.NeedsWhole(x.ref(e.index)) { // otherwise deltas to its own base let it send the whole
			w.base = theirs.base
		}
		if w.flags = passed; !from.inGroup {
			w.flags |= forGroup
		}
		w.once, w.until, w.way = max(w.once, air.Scale(theirs.once.Amount()*share)), theirs.until, way
	}
	// It must be lower than theirs, since that tells which of the two is nearer to the read.
	if waiting := min(air.Scale(theirs.waiting.Amount()*share), theirs.waiting-1); theirs.waits(now) && waiting > w.waiting {
		w.waiting, w.deadline = waiting, theirs.deadline
	}
}

// neediest returns the neighbour's want that most needs this device's help, and the way from here to its origin.
func (x *Exchange) neediest(now time.Duration, e *entry) (best *want, bestWay uint8) {
	var most, echo float32
	for at := range e.wants {
		if w := &e.wants[at]; w.spent && now < w.until {
			echo = max(echo, w.alone(now))
		}
	}
	// A neighbour that has found a way may have found it through this device.
	onTheWay := e.told.is(passed) && e.told.is(sourced) && now < e.told.until
	for at := range e.wants {
		w := &e.wants[at]
		if w.once|w.waiting == 0 || !w.stands(now) || w.is(passed) && w.alone(now) < echo || w.is(sourced) && !(onTheWay && w.waits(now)) {
			continue
		}
		l := x.audience.byID.Get(w.from)
		if l == nil || l.quality < worstLink {
			continue
		}
		hop := float32(memberHop)
		if l.group != x.audience.group || x.farReaching(now, w) {
			hop = hopAir(l)
		} else if w.is(forGroup) && !w.is(passed) && !w.waits(now) && w.base == 0 && !x.Host.Urgent(e.index) {
			continue // this device has its own opinion of what its group needs
		}
		way := uint8(min(float32(w.way)+hop, math.MaxUint8))
		reads := w.alone(now) * remains(w.way, way)
		better := reads > most || x.farReaching(now, w)
		if best != nil && x.farReaching(now, best) {
			better = w.waits(now) && way < bestWay // worths are too coarse to tell ways apart
		}
		if better && way < math.MaxUint8 && !l.holds(e.index) && (w.base == 0 || x.Transfers.DeltaBytes(x.ref(e.index), w.base) == 0) {
			best, bestWay, most = w, way, reads
		}
	}
	return best, bestWay
}

// remains returns the share of a want's worth that is left as its way grows. Each hop on the way earns a part,
// and this one more than an equal part, since the others also serve those who overhear them.
func remains(before, after uint8) float32 {
	const thisHop = 1.4 * goodHop
	return (thisHop + float32(before)) / (thisHop + float32(after))
}

// wayFound reports whether a neighbour that is further from the waiting read knows where the item will come from.
func (x *Exchange) wayFound(now time.Duration, e *entry, own *want) bool {
	return own.waits(now) && slices.ContainsFunc(e.wants, func(w want) bool {
		return w.waits(now) && !w.spent && w.is(sourced) && w.is(passed) && w.waiting < own.waiting
	})
}

// grade guesses how a sender would grade a want.
func (x *Exchange) grade(now time.Duration, e *entry, w *want, from source) air.Grade {
	reads, bytes, lacking := w.alone(now), x.wholeBytes(e.index), 1
	if reads > leastVital {
		return air.Write
	} else if w.starves() {
		return air.Starved
	} else if x.Host.Urgent(e.index) {
		return hazardGrade(x.mayHurry(now), air.CopyGrade(reads-w.once.Amount(), bytes))
	}
	if from.inGroup && now > e.spreadAt+spreadFor {
		lacking = max(x.audience.members-from.holders, 1)
	}
	if w.base != 0 {
		bytes = min(bytes, guessedDeltaBytes)
	} else if w.missing > 0 {
		bytes = min(bytes, max(int(w.missing)*transfer.PieceBytes, bytes/4))
	}
	return air.CopyGrade(reads+w.each.Amount()*float32(lacking), bytes)
}
