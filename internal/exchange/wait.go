package exchange

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/air"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/tune"
	"example.com/cairn/internal/wire"
)

const (
	// A device's waiting reads are worth at most fairWaits a second between them, judged over waitMemory.
	fairWaits  = 2
	waitMemory = 10 * time.Second
	// Where more than fewWaits miss in that time, the air only seems free: their searches would fill it.
	fewWaits = 3
	// A read that is made again within waitMemory of a miss counts againFactor times the last, up to mostReads.
	againFactor, mostReads = 16, 4096
)

var (
	waitReads   = float32(tune.F("waitreads", 4))
	retract     = tune.F("retract", 0) > 0
	dearMargin  = int(tune.F("dear", 100))
	promptFloor = int(tune.F("pfloor", 0))
	repeats     = tune.F("repeats", 0)
	again       = float32(tune.F("again", 1))
	waitMargin  = int(tune.F("wmargin", -4))
)

// waits counts this device's latest reads that could not be answered at once.
type waits struct {
	count float64
	at    time.Duration
}

// Await fetches an item for a read that waits until the deadline.
func (x *Exchange) Await(now time.Duration, i store.Index, deadline time.Duration) {
	ws := &x.waits
	ws.count, ws.at = ws.count*math.Exp(-float64(now-ws.at)/float64(waitMemory))+1, now
	share := float32(min(fairWaits*waitMemory.Seconds()/ws.count, 1))
	e, reads := x.table.entry(i), waitReads*share*share
	if now < e.deadline+waitMemory && now > e.toldAt+x.Air.Period() && share == 1 && again > 1 {
		reads = min(max(e.waiting, 1)*again, mostReads)
	} else if now < e.deadline {
		reads += e.waiting
	}
	x.await(now, e, reads, deadline)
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
	if progress, ok := x.Transfers.Progress(x.ref(i)); e.onAir > 0 || ok && now < progress.At+2*x.Air.Period() {
		return Arriving
	}
	w := x.ownWant(now, i, e, from)
	passedOn := slices.ContainsFunc(e.wants, func(w want) bool { return w.waits(now) && w.is(passed) })
	closed, few := x.audience.frontier < worstLink && x.Inventory.Complete() && !passedOn, x.waits.count < fewWaits
	found := w.is(sourced) || from.usable()
	switch {
	case x.Plain && !found:
		return Searching // it has no inventories to go by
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

// affordable reports whether a want stands a chance of getting the air soon.
func (x *Exchange) affordable(now time.Duration, e *entry, w *want, from source) bool {
	grade := int(x.grade(now, e, e.index, w, from)) + waitMargin
	if !w.is(sourced) && grade < int(air.Urgent) {
		grade -= 2 * air.Octave // it would have to come over several hops
	}
	return x.Plain || max(grade, 1) >= int(x.Air.Price(now))
}

// dear reports whether a want is worth so much more than what has the air that it should not wait for a list.
func (x *Exchange) dear(now time.Duration, grade air.Grade) bool {
	return !x.Air.Spare(now) && int(grade) >= int(x.Air.Price(now))+dearMargin
}

// prompt has an entry looked at by some time, without waiting for the next list.
func (x *Exchange) prompt(e *entry, at time.Duration) {
	t := &x.telling
	if e.promptAt == 0 {
		e.promptAt, t.prompts = wire.Never, append(t.prompts, e)
	}
	e.promptAt = max(min(e.promptAt, at), 1)
	t.due = min(t.due, e.promptAt)
}

// turnToSpeak spreads out the neighbours who have heard the same frame.
func (x *Exchange) turnToSpeak() time.Duration {
	return wire.Between(x.Rand, 0, 2*time.Duration(len(x.audience.listeners))*x.Air.FrameTime())
}

// tellPrompt tells the wants that somebody is waiting for, and withdraws those that have been met.
func (x *Exchange) tellPrompt(now time.Duration) time.Duration {
	t := &x.telling
	if now < t.due {
		return t.due
	}
	t.due = wire.Never
	t.prompts = slices.DeleteFunc(t.prompts, func(e *entry) bool {
		if now >= e.promptAt {
			e.promptAt = x.tellNow(now, e)
		}
		if e.promptAt != 0 {
			t.due = min(t.due, e.promptAt)
		}
		return e.promptAt == 0
	})
	x.flush()
	return t.due
}

// tellNow tells an entry's want if that is of use, and returns when to look at it again, or 0.
func (x *Exchange) tellNow(now time.Duration, e *entry) time.Duration {
	if now < e.deadline && x.Transfers.Passing(x.ref(e.index)) {
		x.Transfers.Retry(now, x.ref(e.index))
	}
	from := x.source(now, e.index)
	w := x.ownWant(now, e.index, e, from)
	grade := x.grade(now, e, e.index, &w, from)
	// Lists leave half of the allowance's debt to these, and what a write waits for is never held back.
	allowed := (x.Air.Allowance(now) > promptFloor && (w.empty() || w.is(sourced) || x.dear(now, grade)) || x.Air.Spare(now) && x.Air.Allowance(now) > -wire.MaxFrameBytes) || grade >= air.Urgent
	if !w.waits(now) && w.once != 0 && x.dear(now, grade) && grade < air.Urgent {
		if e.onAir == 0 && x.Air.Allowance(now) > -wire.MaxFrameBytes && x.due(now, e, &w) && x.prospect(now, e.index, e, &w, from) > 0 {
			tune.Add("want_dear", 1)
			x.tell(now, e, w)
		}
		return 0
	}
	if w.empty() || !w.waits(now) && grade < air.Urgent {
		if w.met() && x.owesWord(now, e) && x.Air.Allowance(now) > -wire.MaxFrameBytes || (w.empty() || w.met() && retract) && e.told.stands(now) && allowed && (e.told.is(forGroup) && x.audience.frontier >= worstLink || e.told.waits(now)) {
			tune.Add("want_word", 1)
			x.tell(now, e, w)
		}
		return 0
	}
	pause := x.Air.Period() / 2
	if !x.Air.Spare(now) {
		pause = 2 * x.Air.Period()
	}
	news := !e.told.stands(now) || e.told.waits(now) != w.waits(now) || e.told.flags&sourced != w.flags&sourced
	next := e.toldAt + pause*time.Duration(1+min(e.inVain, 30))/2
	switch {
	case e.onAir > 0: // it may end without a piece having been of use here
	case !news && !x.Air.Spare(now) && grade < air.Urgent && repeats == 0: // the air may be free again before its deadline
	case !news && now < next:
		return next
	case !allowed || !x.affordable(now, e, &w, from):
	case x.prospect(now, e.index, e, &w, from) > 0 || x.worthRetrying(now, e, &w):
		x.tell(now, e, w)
		tune.Add("want_prompt", 1)
		if grade == air.Write {
			x.Air.Short(now, air.Write)
		}
	}
	if !w.waits(now) && e.inVain > 3 {
		return 0
	}
	return now + pause
}

// worthRetrying reports whether to tell a want that others seem to have told already. On idle air it costs
// nothing, and the neighbours' lists of their links can be wrong.
func (x *Exchange) worthRetrying(now time.Duration, e *entry, w *want) bool {
	if !x.Air.Spare(now) && w.alone(now) < leastVital {
		return false
	}
	return !w.is(passed) || w.is(sourced) || e.inVain < 2 && x.Air.Allowance(now) > 0 && x.audience.frontier >= worstLink && x.Rand.IntN(len(x.audience.listeners)+1) < 3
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
