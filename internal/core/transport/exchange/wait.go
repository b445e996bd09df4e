package exchange

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/storage/store"
)

const (
	// A device's waiting reads are worth at most fairWaits a second between them, judged over waitMemory.
	fairWaits  = 2
	waitMemory = 10 * time.Second
	// Where more than fewWaits miss in that time, the air only seems free: their searches would fill it.
	fewWaits = 3
	// Where neighbours have not told what they hold, their silence is a no only after fairTries.
	fairTries = 3
	// blindMargin is how far above the price a want with no known holder must be to get the air in time.
	blindMargin = 2 * air.Octave
	// memberMargin is how far under the price a member is still asked. It hears the first want, and can wait for a lull (journal/a-stocked-shift.md).
	memberMargin = air.Octave
)

// waitReads is what a waiting read counts for. It is certain, where the reads to come are only expected.
const waitReads = 4

// mostReads bounds the reads that wait for one item, so that those of all neighbours together never pass for a write's want.
const mostReads = leastVital / (2 * maxWants)

// waits counts this device's latest reads that could not be answered at once.
type waits struct {
	count float64
	at    time.Duration

	quickTries int // used since the last of them was answered
	last       *entry
	atOnce     bool // the latest began while the one before still waited
}

// Await fetches an item for a read that waits until the deadline.
func (x *Exchange) Await(now time.Duration, i store.Index, deadline time.Duration) {
	ws := &x.waits
	ws.count, ws.at = ws.count*math.Exp(-float64(now-ws.at)/float64(waitMemory))+1, now
	share := float32(min(fairWaits*waitMemory.Seconds()/ws.count, 1))
	e, reads := x.table.entry(i), waitReads*share*share
	ws.last, ws.atOnce = e, ws.last != nil && ws.last != e && now < ws.last.deadline
	if ws.count < fewWaits && x.mayPlead(i) {
		reads = pleaReads
	}
	if x.InReach(i) {
		x.miss(now, e)
	}
	if now < e.deadline {
		reads += e.waiting
	}
	x.await(now, e, min(reads, mostReads), deadline)
	x.guide(now, e, false)
}

// GiveUp says that no read waits for an item any longer.
func (x *Exchange) GiveUp(now time.Duration, i store.Index) {
	if e := x.table.find(i); e != nil && e.waiting < leastVital {
		e.deadline = min(e.deadline, now)
	}
}

// Hurry fetches an item for a write that would otherwise replace it unseen.
func (x *Exchange) Hurry(now time.Duration, i store.Index, deadline time.Duration) {
	x.await(now, x.table.entry(i), vitalReads, deadline)
}

func (x *Exchange) await(now time.Duration, e *entry, reads float32, deadline time.Duration) {
	if g := e.guidance; g != nil && (now >= e.deadline || g.tries >= mostTries && deadline > e.deadline+heardPause) {
		e.guidance = nil // a later read tries a broken way anew
	}
	if now >= e.deadline {
		e.inVain = min(e.inVain, 1)
	} else {
		reads = max(reads, e.waiting)
	}
	e.waiting, e.deadline = reads, max(e.deadline, deadline)
	x.prompt(e, now)
}

// Outlook is what a waiting read can expect.
type Outlook byte

// The outlooks, from the worst.
const (
	NoHolder  Outlook = iota // nobody in reach has the item, and nobody can be asked
	TooBusy                  // the air is taken by what is worth more
	Looking                  // it has been asked for, and no holder is known yet
	Searching                // the same, and there is air to look far
	Queued                   // a holder has been asked
	Arriving
)

// Outlook says how an item's way here stands.
func (x *Exchange) Outlook(now time.Duration, i store.Index) Outlook {
	e, from := x.table.find(i), x.source(now, i)
	if e == nil {
		return NoHolder
	}
	if progress, ok := x.Transfers.Progress(x.ref(i)); e.onAir > 0 || ok && now < progress.At+2*x.Air.Period() || x.Transfers.Passing(x.ref(i)) {
		return Arriving
	}
	w := x.ownWant(now, e, from)
	passedOn := slices.ContainsFunc(e.wants, func(w want) bool { return w.waits(now) && w.is(passed) })
	closed, few := x.audience.frontier < worstLink && x.Inventory.Covers(i) && !passedOn && !x.HearsPart, x.waits.count < fewWaits
	found := w.is(sourced) || from.usable()
	switch {
	case x.Plain && !found:
		return Searching // it has no inventories to go by
	case !found && e.guidance != nil:
		return Searching // and the guided want may still bring it
	case !found && x.Air.Spare(now) && e.inVain < fairTries && x.mayBeNear(i):
		return Searching // the want may still be waiting for its allowance
	case !found && closed && !few:
		return NoHolder
	case !x.affordable(now, e, &w, from):
		return TooBusy
	case found:
		return Queued
	case few && !closed:
		return Searching
	}
	return Looking
}

// mayBeNear reports whether a neighbour with a usable link has yet to tell whether it holds an item.
func (x *Exchange) mayBeNear(i store.Index) bool {
	key := x.Store.Entry(i).Key
	return slices.ContainsFunc(x.Links.Neighbours(), func(l *link.Link) bool {
		return l.Quality() >= usableLink && !x.Inventory.Of(l.ID).Knows(key)
	})
}

// MayBeUntold reports whether busy air may be all that keeps a holder from being known: a neighbour has yet to tell of the item, or owns it.
// Or only a search would reach the devices that a virtual radio has left out, and there was no air for one.
func (x *Exchange) MayBeUntold(now time.Duration, i store.Index) bool {
	return (!x.Air.Spare(now) || x.Air.Busy(now)) && x.mayBeHeldNear(i) || x.HearsPart && x.Outlook(now, i) == Looking
}

func (x *Exchange) mayBeHeldNear(i store.Index) bool {
	return x.mayBeNear(i) || x.Links.Quality(x.Store.Entry(i).OwnerID) >= usableLink
}

// affordable reports whether a want stands a chance of getting the air soon.
func (x *Exchange) affordable(now time.Duration, e *entry, w *want, from source) bool {
	grade := int(x.grade(now, e, w, from))
	if !w.is(sourced) && grade < int(air.Urgent) {
		grade -= blindMargin
	} else if from.inGroup {
		grade += memberMargin
	}
	return x.Plain || max(grade, 1) >= int(x.Air.Price(now))
}

// Missing returns how many more pieces a waiting read needs, as far as is known.
func (x *Exchange) Missing(i store.Index) int {
	if progress, ok := x.Transfers.Progress(x.ref(i)); ok {
		return progress.Missing
	}
	if _, hasBase := x.Store.Held(i); hasBase {
		return 0
	}
	return transfer.Pieces(x.wholeBytes(i))
}
