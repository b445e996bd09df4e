package exchange

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/model/prefetch"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Some wants cannot wait for the next list: those of waiting reads and hazards, and the word that an item has arrived.

// prompt is when to tell an entry's want without waiting for the next list. It is kept apart, so that finding those that are due visits no others.
type prompt struct {
	*entry
	item store.Index
	at   time.Duration // or 0 if it is over
}

// prompt has an entry looked at by some time.
func (x *Exchange) prompt(e *entry, at time.Duration) {
	t := &x.telling
	if at = max(at, 1); e.prompted {
		p := &t.prompts[slices.IndexFunc(t.prompts, func(p prompt) bool { return p.entry == e && p.at != 0 })]
		p.at = min(p.at, at)
		at = p.at
	} else {
		e.prompted, t.prompts = true, append(t.prompts, prompt{e, e.index, at})
	}
	t.due = min(t.due, at)
}

// turnToSpeak spreads out the neighbours who have heard the same frame.
func (x *Exchange) turnToSpeak() time.Duration {
	return wire.Between(x.Rand, 0, 2*time.Duration(len(x.audience.listeners))*x.Air.FrameTime())
}

func (x *Exchange) stepPrompts(now time.Duration) time.Duration {
	t := &x.telling
	if now < t.due {
		return t.due
	}
	t.due = wire.Never
	x.prefetchPrompts(now)
	for n := range len(t.prompts) { // looking at one may prompt another
		if p := t.prompts[n]; now >= p.at {
			again := x.tellNow(now, p.entry)
			t.prompts[n].at, p.prompted = again, again != 0
		}
		if at := t.prompts[n].at; at != 0 {
			t.due = min(t.due, at)
		}
	}
	t.prompts = slices.DeleteFunc(t.prompts, func(p prompt) bool { return p.at == 0 })
	x.flush()
	return t.due
}

func (x *Exchange) prefetchPrompts(now time.Duration) {
	for _, p := range x.telling.prompts {
		if now >= p.at {
			prefetch.Value(p.entry)
			x.prefetch(p.item)
		}
	}
	for _, p := range x.telling.prompts {
		if now >= p.at {
			prefetch.Slice(p.wants)
		}
	}
}

// mayBorrow reports whether the allowance is not yet a frame in debt.
func (x *Exchange) mayBorrow(now time.Duration) bool {
	return x.Air.Allowance(now) > -wire.MaxFrameBytes
}

// tellNow tells an entry's want if that is of use, and returns when to look at it again, or 0.
func (x *Exchange) tellNow(now time.Duration, e *entry) time.Duration {
	if now < e.deadline && x.Transfers.Passing(x.ref(e.index)) {
		x.Transfers.Retry(now, x.ref(e.index))
	}
	if x.NoRadio && now < e.deadline {
		return now + x.Air.Period()
	} else if x.NoRadio {
		return 0
	}
	x.handOn(now, e)
	from := x.source(now, e.index)
	w := x.ownWant(now, e, from)
	spare := x.Air.Spare(now) || w.patient(now)
	starving := e.hunger.starving(now) && from.usable()
	if w.empty() || !w.waits(now) && !x.pressing(now, e) && !starving {
		stillAsked := e.told.stands(now) && (e.told.waits(now) || e.told.is(forGroup) && x.audience.frontier >= worstLink)
		if (w.met() && x.owesWord(now, e) || w.empty() && stillAsked && (spare || x.Air.Allowance(now) > 0)) && x.mayBorrow(now) {
			x.tell(now, e, w)
		}
		if now < e.deadline && x.Transfers.TooLarge(now, x.ref(e.index)) {
			return now + x.Air.Period() // room may be made while the read waits
		}
		return 0
	}
	if w.inRush {
		return x.tellPlea(now, e, w, from)
	}
	if x.isGuided(now, e) {
		return x.tellGuided(now, e, w, from)
	}
	grade, pause := x.grade(now, e, &w, from), x.Air.Period()/2
	if !w.waits(now) && !starving && !x.Host.Urgent(e.index) && !x.lost(e) && x.Air.WritesFollow(now) {
		return now + pause // its frame would only collide with theirs
	}
	spare = spare || w.waits(now) && x.interruptsChunk(now, grade)
	// On busy air a want has a frame of its own only once, and only if a holder is known. But while few
	// reads miss and the lists leave their allowance unspent, none is missed for a want that was lost or never told.
	unspent := w.waits(now) && x.waits.count < fewWaits && x.Air.Allowance(now) >= worthAFrame
	if !spare && grade != air.Urgent {
		if pause = 2 * x.Air.Period(); unspent {
			pause = x.Air.Period()
		}
	}
	allowed := (grade >= air.Urgent || unspent) && x.Air.MaySayAt(now, wire.OfWants) == now || spare && x.mayBorrow(now) || w.is(sourced) && x.Air.Allowance(now) > 0
	same := e.told.stands(now) && e.told.waits(now) == w.waits(now) && e.told.is(sourced) == w.is(sourced)
	if starving { // other reads can keep the allowance spent for good, and a worth that has grown counts only once it is told
		allowed = allowed || x.Air.Allowance(now) > -overdueDebt
		same = same && w.size() <= e.told.size()+sameWorth
	}
	quick := x.mayAskQuickly(now, e, from)
	switch again := e.toldAt + pause*(1+time.Duration(e.inVain))/2; {
	case e.onAir > 0, same && !spare && !unspent && grade < air.Urgent:
	case quick && same && now < min(again, e.toldAt+quickPause):
		return min(again, e.toldAt+quickPause)
	case quick && (!allowed || same && now < again):
		x.askQuickly(now, e, w)
	case same && now < again:
		return again
	case allowed && x.affordable(now, e, &w, from) && (x.prospect(now, e, &w, from) > 0 || x.worthRetrying(now, e, &w)):
		if x.tell(now, e, w); grade == air.Write {
			x.noteRecall(now, e)
		}
	}
	if !w.waits(now) && !x.justLost(now, e) && (e.inVain > 3 || !x.Host.Urgent(e.index) && (!spare || e.toldAt != now)) {
		return 0 // the lists take over
	} else if quick {
		return now + quickPause
	}
	return now + pause
}

// worthRetrying reports whether to tell a want that others seem to have told already. On idle air it costs
// nothing, and the neighbours' lists of their links can be wrong.
func (x *Exchange) worthRetrying(now time.Duration, e *entry, w *want) bool {
	const relays = 3
	drawn := func() bool { return x.Rand.IntN(len(x.audience.listeners)+1) < relays }
	switch {
	case x.Host.Urgent(e.index) && !w.waits(now):
		return x.mayBorrow(now) && drawn()
	case !w.waits(now) || !x.Air.Spare(now) && w.alone(now) < leastVital && !w.patient(now):
		return false
	case !w.is(passed) || w.is(sourced):
		return true
	}
	// Tries for earlier reads say nothing of a new one, and this device may be its only way.
	return (e.inVain < 2 || !e.told.waits(now) || w.patient(now)) && x.Air.Allowance(now) > 0 && x.leadsOn(now, e) && drawn()
}

// leadsOn reports whether this device hears another group, or a member that no waiting neighbour does. A group can be strung out in a row.
func (x *Exchange) leadsOn(now time.Duration, e *entry) bool {
	return x.audience.frontier >= worstLink || !x.unreached(now, e).Empty()
}

// unreached returns the good neighbours that no waiting one reaches.
func (x *Exchange) unreached(now time.Duration, e *entry) link.Mask {
	unreached := x.Links.Good()
	for at := range e.wants {
		if w := &e.wants[at]; w.waits(now) {
			unreached = unreached.Without(x.Links.Covered(w.from))
		}
	}
	return unreached
}

// owesWord reports whether members are still asking other groups for an item that has arrived here.
func (x *Exchange) owesWord(now time.Duration, e *entry) bool {
	if now < e.inGroupAt+wantLife || x.audience.oneVoice || x.audience.frontier < worstLink {
		return false
	}
	asks := func(w want) bool { return w.is(forGroup) && now < w.until }
	return asks(e.told) || slices.ContainsFunc(e.wants, func(w want) bool { return asks(w) && x.audience.member(w.from) })
}
