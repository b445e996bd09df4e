package exchange

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// In a crowd a hundred devices hear each want, and as many overhear each answer. So many help that eight far reads a second fill the air.
// A note that a seldom missing device waits for there is a plea, and pleas that come faster are a rush. In a rush only the
// best placed neighbour fetches a note and hands it on. Others step in one by one, while nobody is heard to do so. See journal/bugs/161.

const (
	// crowdListeners is as many as a beacon can list. Beyond that nobody can tell whom a teller has reached.
	crowdListeners = 72
	// A plea says what it is by its worth, which also puts it before the copies that its own misses make worthy.
	// After twenty good hops leastPlea is left.
	pleaReads, leastPlea = 1024, 64
	// Lists keep a crowd's allowances in debt, so pleas borrow further. Searching must leave some to those who know where to ask.
	pleaDebt, blindDebt = 2 * overdueDebt, overdueDebt
	// Each good hop in its way delays a helper by framesPerHop, in which a better placed one can be heard.
	framesPerHop = 40
	// A helper that knows of no holder takes it to be blindHops away, and helps only if blindShare of its neighbours have yet to be reached.
	blindHops, blindShare = 4, 1.0 / 3
	// A rush begins with rushPleas in rushWithin. It lasts until those who are refused have had another try.
	rushPleas, rushWithin, rushLasts = 16, 2 * time.Second, 2 * patientWait
	// Its pleas hold other copies back for firstFor in each rushCycle.
	firstFor, rushCycle = 20 * time.Second, time.Minute
)

// crowd is what a device knows of all pleas around it.
type crowd struct {
	began                [rushPleas]time.Duration // the latest, in a ring
	count                int
	rushSince, rushUntil time.Duration
	helpedUntil          time.Duration // when a run of helpers has ended
	helpers              int           // heard in that run
	firstUntil           time.Duration // while a plea of the rush has found a holder, and goes before all other copies
	quietUntil           time.Duration // the latest of any plea's
}

// plea is this device's part in one.
type plea struct {
	since, until time.Duration
	luck         float32
	helped       bool          // a neighbour knows where the item will come from, and the reader has not asked anew since
	passedAt     time.Duration // when a neighbour last passed it on
	bystander    bool          // the item has come here, though this device did not pass the plea on
	quietUntil   time.Duration // when a bystander may send it
}

// mayPlead reports whether a waiting read of an item can be a plea here.
func (x *Exchange) mayPlead(i store.Index) bool {
	return len(x.audience.listeners) > crowdListeners && !x.Plain && isNote(x.wholeBytes(i)) && !x.Store.IsChunk(i) && !x.Host.Urgent(i)
}

// followPlea takes any want, this device's too. It counts each plea, and marks it if there is a rush.
func (x *Exchange) followPlea(now time.Duration, e *entry, w *want) {
	if w.waiting < air.Scale(leastPlea) || w.waiting >= air.Scale(leastVital) || !x.mayPlead(e.index) {
		return
	}
	if e.plea == nil {
		e.plea = &plea{}
	}
	p, c := e.plea, &x.crowd
	if now >= p.until {
		p.since, p.until, p.luck, p.helped = now, w.deadline, x.Rand.Float32(), false
		c.began[c.count%rushPleas] = now
		if c.count++; c.count >= rushPleas && now < c.began[c.count%rushPleas]+rushWithin {
			if now >= c.rushUntil {
				c.rushSince = now
			}
			c.rushUntil = now + rushLasts
			x.Air.Rush(c.rushUntil)
		}
	}
	w.inRush = now < c.rushUntil
}

// hearPlea takes any want, before it is put in its entry.
func (x *Exchange) hearPlea(now time.Duration, e *entry, w *want) {
	if e.plea != nil && now < x.crowd.rushUntil && !e.unmet(now) {
		x.standBy(now, e.plea)
	}
	if x.followPlea(now, e, w); !w.inRush {
		return
	}
	p, c := e.plea, &x.crowd
	if w.is(sourced) && w.is(passed) {
		if now >= c.helpedUntil {
			c.helpers = 0
		}
		c.helpers, c.helpedUntil = c.helpers+1, now+rushWithin
	}
	// Pleas that holders answer by themselves need no room. However long a rush lasts, it leaves other copies their turns.
	if w.is(sourced) && now < c.helpedUntil && c.helpers >= rushPleas && (now-c.rushSince)%rushCycle < firstFor {
		c.firstUntil = max(c.firstUntil, min(w.deadline, now+patientWait))
		x.patientUntil = max(x.patientUntil, c.firstUntil)
	}
	if w.is(passed) {
		p.passedAt = now
	}
	if w.is(sourced) {
		p.helped = true
	} else if p.helped && !w.is(passed) {
		p.helped, p.since = false, now
	}
}

// tellPlea is tellNow for a plea in a rush.
func (x *Exchange) tellPlea(now time.Duration, e *entry, w want, from source) time.Duration {
	at, debt := x.pleaDue(now, e, &w, from), pleaDebt
	if w.is(passed) && !w.is(sourced) {
		debt = blindDebt
	}
	switch {
	case at >= w.deadline:
		return 0
	case now < at:
		return at
	case e.onAir == 0 && x.Air.Allowance(now) > -debt && x.affordable(now, e, &w, from):
		if !w.is(passed) && !from.usable() && e.told.waits(now) && e.told.is(sourced) && !x.comesFromAfar(e.index) {
			w.flags &^= sourced // its helper may not reach the holder after all
		}
		x.tell(now, e, w)
	}
	return now + x.Air.Period()/2
}

// pleaDue returns when to tell a plea, or wire.Never.
func (x *Exchange) pleaDue(now time.Duration, e *entry, w *want, from source) time.Duration {
	p, own, told := e.plea, now < e.deadline, e.told.waits(now)
	switch {
	case !own && !told:
		return x.turnToHelp(now, e, w, from)
	case !own && !from.usable():
		return wire.Never
	case !told || !e.told.stands(now):
		return now
	case e.toldAt == p.since: // readers that begin together drown each other
		return max(e.toldAt, e.airedAt) + scaled(x.Air.Period(), 0.5+2*p.luck)
	}
	return max(e.toldAt, e.airedAt) + scaled(x.Air.Period(), 2+2*p.luck)
}

// turnToHelp returns when to pass a plea on, or wire.Never. The shortest way to a holder comes first, and then whoever reaches most new devices.
func (x *Exchange) turnToHelp(now time.Duration, e *entry, w *want, from source) time.Duration {
	p, hopTime := e.plea, framesPerHop*x.Air.FrameTime()
	withWay := func(onward float32) time.Duration {
		return max(p.since, e.airedAt+2*x.Air.Period()) + scaled(hopTime, (max(float32(w.way)+onward-2*goodHop, 0)+p.luck)/goodHop)
	}
	unreached := float32(x.unreached(now, e).Count()) / float32(x.Links.Good().Count()+1)
	switch {
	case p.helped:
	case from.best != nil && from.best.quality >= usableLink:
		return withWay(hopAir(from.best))
	case from.usable() || x.comesFromAfar(e.index):
		return withWay(goodHop)
	case !w.is(sourced) && unreached > blindShare:
		return max(withWay(blindHops*goodHop), p.passedAt) + scaled(hopTime, (0.5+p.luck)/unreached)
	}
	return wire.Never
}

// answerPlea follows an item's arrival. A helper hands it on towards the reader, and to no other helper. The reader calls them all off.
func (x *Exchange) answerPlea(now time.Duration, e *entry) {
	if e.plea == nil || now >= x.crowd.rushUntil {
		return
	}
	told := e.told.waits(now)
	if e.plea.bystander = !told || !e.told.is(passed); e.plea.bystander {
		e.dropHelpers(now, 0)
	} else {
		e.dropHelpers(now, e.told.way)
	}
	if x.standBy(now, e.plea); told && !e.told.is(passed) && now >= e.deadline {
		x.tell(now, e, want{flags: sourced})
		x.flush()
	}
}

// endPlea takes a neighbour's word that it wants an item no longer.
func (e *entry) endPlea(now time.Duration, from item.DeviceID) {
	if slices.ContainsFunc(e.wants, func(w want) bool { return w.from == from && w.inRush && !w.is(passed) }) {
		e.dropHelpers(now, 0)
	}
}

// dropHelpers spends the wants that were passed on, but for those that wait and have less than this way left.
func (e *entry) dropHelpers(now time.Duration, way uint8) {
	for at := range e.wants {
		if w := &e.wants[at]; w.is(passed) && (w.way >= way || !w.waits(now)) {
			w.spend(now)
		}
	}
}

// standBy spreads out those who have overheard an item. Their inventories do not show yet how many they are.
func (x *Exchange) standBy(now time.Duration, p *plea) {
	if p.bystander && now >= p.quietUntil {
		p.quietUntil = now + framesPerHop/goodHop*x.Air.FrameTime() + x.turnToSpeak()
		x.crowd.quietUntil = max(x.crowd.quietUntil, p.quietUntil)
	}
}

// PleasGoFirst reports whether a rush holds back other copies now, and the placing of versions that are at no risk.
func (x *Exchange) PleasGoFirst(now time.Duration) bool { return now < x.crowd.firstUntil }

// yieldsToPleas reports whether sending an item at this grade must wait for a helper, or for other pleas.
func (x *Exchange) yieldsToPleas(now time.Duration, e *entry, grade air.Grade) bool {
	return grade < air.Urgent && (e.plea != nil && now < e.plea.quietUntil || x.PleasGoFirst(now) && !e.unmet(now) && !x.Air.Floor(now))
}

// unmet reports whether a neighbour still waits for the item.
func (e *entry) unmet(now time.Duration) bool {
	return slices.ContainsFunc(e.wants, func(w want) bool { return w.stands(now) && w.waits(now) })
}

func scaled(d time.Duration, by float32) time.Duration { return time.Duration(float32(d) * by) }
