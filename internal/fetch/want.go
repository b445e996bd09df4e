package fetch

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/tune"
	"example.com/cairn/internal/wire"
)

var (
	// How far under the price of the air a transfer may be and still be asked for.
	pullMargin  = tune.I("pullMargin", 4)
	hurryMargin = tune.I("hurryMargin", -12)
	seekMargin  = tune.I("seekMargin", 2)
	// seekAgain is the pause after a fruitless seek. It grows while the neighbours stay the same.
	seekAgain = tune.Ms("seekAgain", 8000)
	pullAgain = tune.Ms("pullAgain", 4000)
	// deltaFirst is how long an outdated copy looks for deltas before it considers the whole version.
	deltaFirst = tune.Ms("deltaFirst", 15000)
	// An overheard transfer that lacks no more than this share is finished on the spot.
	topUpShare = tune.F("topUpShare", 0.3)
	relayBoost = tune.S("relayBoost", 1.3)
)

const (
	maxWants = 1024
	// flowingFor is how long after a piece a transfer is taken to be still running.
	flowingFor = 500 * time.Millisecond
	// hurriedRetry is the first pause before a waiting read asks again.
	hurriedRetry = 400 * time.Millisecond
	// A holder that has ignored this many pulls while the air was idle is given up.
	maxIgnored = 3
)

type wantKey struct {
	target
	relayed bool // for a neighbour; otherwise for this device, and the base is 0
}

// want is a reason to bring a version here.
type want struct {
	wantKey
	version item.Version
	since   time.Duration
	until   time.Duration // when the want lapses, unless a read is waiting
	due     time.Duration

	waiting  float32 // reads, each counted by 1 / hops that the version must go on from here
	deadline time.Duration
	reads    float32 // future reads behind a relayed want, counted likewise
	hops     int

	pulled   item.DeviceID
	pulledAt time.Duration
	ignored  int
	stalled  bool // the sender has said that it is done
	seeks    int
}

func (f *Fetcher) want(now time.Duration, key wantKey, until time.Duration) *want {
	w := f.wants[key]
	if w == nil {
		w = &want{wantKey: key, since: now, until: until, due: wire.Never, deadline: wire.LongAgo, pulledAt: wire.LongAgo}
		if len(f.wants) >= maxWants {
			f.Count("wants_refused", 1)
			return w
		}
		f.wants[key], f.wantList = w, append(f.wantList, w)
	}
	w.until = max(w.until, until)
	return w
}

func (f *Fetcher) at(w *want, due time.Duration) {
	w.due = min(w.due, due)
	f.wantDue = min(f.wantDue, due)
}

func own(i store.Index) wantKey { return wantKey{target: target{index: i}} }

// Await fetches an item for a read that waits until the deadline.
func (f *Fetcher) Await(now time.Duration, i store.Index, deadline time.Duration) {
	w := f.want(now, own(i), deadline)
	if now > w.deadline {
		w.waiting, w.seeks, w.pulledAt = 0, 0, wire.LongAgo
	}
	w.waiting, w.deadline = w.waiting+1, max(w.deadline, deadline)
	f.at(w, now)
}

// Pursue fetches an item's current version whenever that is worth the air, for as long as it is worth anything.
func (f *Fetcher) Pursue(now time.Duration, i store.Index) {
	w := f.want(now, own(i), wire.Never)
	w.due = wire.Never
	f.at(w, now+f.within(0, gatherFor))
}

// Wanted reports whether this device has asked for an item, for itself or to pass it on.
func (f *Fetcher) Wanted(i store.Index) bool {
	return f.wants[own(i)] != nil || f.wants[wantKey{target{index: i}, true}] != nil
}

// OnlyRelays reports whether this device has asked for an item just to pass it on.
func (f *Fetcher) OnlyRelays(i store.Index) bool { return f.wants[own(i)] == nil && f.Wanted(i) }

// relay takes on a neighbour's pull of something that is not here.
func (f *Fetcher) relay(now time.Duration, t target, p pull) {
	tr := f.trail(now, t)
	if tr.via == p.From || p.hops >= maxHops {
		tr.via = 0
	}
	if f.cost(now, tr) >= noRoute {
		f.refuse(now, tr)
		return
	}
	w := f.want(now, wantKey{t, true}, now+transfer.RequestLife)
	share := min(relayBoost*float32(p.hops+1)/float32(p.hops+2), 1)
	if reads := p.Reads * share; reads >= w.reads || now > w.pulledAt+pullAgain {
		w.reads, w.hops = reads, p.hops+1
	}
	if p.Waiting > 0 {
		w.waiting, w.deadline, w.hops = p.Waiting*share, p.Deadline, max(w.hops, p.hops+1)
	}
	f.at(w, now)
}

// refuse tells the neighbours that the trail ends here.
func (f *Fetcher) refuse(now time.Duration, tr *trail) {
	tr.haveDue = now
	f.schedule(tr)
	f.Count("pulls_refused", 1)
}

func (f *Fetcher) stopRelaying(now time.Duration, t target) {
	if w := f.wants[wantKey{t, true}]; w != nil {
		w.until, w.deadline = wire.LongAgo, wire.LongAgo
		f.at(w, now)
	}
}

// wake has the wants for a target looked at again.
func (f *Fetcher) wake(now time.Duration, t target) {
	if w := f.wants[wantKey{t, true}]; w != nil {
		f.at(w, now)
	}
	if w := f.wants[own(t.index)]; w != nil && now < w.deadline {
		f.at(w, now)
	} else if w != nil {
		f.at(w, now+f.within(0, gatherFor/2)) // so that one member asks for all
	}
}

// Arrived ends the wants that a version or its deltas have met, and answers those who sought it.
func (f *Fetcher) Arrived(now time.Duration, i store.Index, from item.DeviceID) {
	for _, w := range f.wantList {
		if w.index != i {
			continue
		}
		if from != 0 && (!w.relayed || w.base == 0) {
			w.until, w.deadline = wire.LongAgo, wire.LongAgo // even if it was not stored
		}
		if w.pulled != 0 && !w.relayed {
			f.aheadDue = now + tick
		}
		if w.pulled == from || from == 0 {
			w.pulled = 0
		}
		f.at(w, now)
	}
	for _, t := range []target{{index: i}, {i, f.Transfers.LatestBase(f.ref(i))}} {
		if tr := f.find(t); tr != nil && from != tr.asker && !f.Links.Linked(from, tr.asker) {
			f.answer(now, tr)
		}
	}
}

// Stalled asks for the last pieces of a version whose sender has stopped.
func (f *Fetcher) Stalled(now time.Duration, ref transfer.Ref, from item.DeviceID) {
	if c := f.collection(ref); c != nil {
		c.due = min(c.due, now+2*tick)
		return
	}
	i, known := f.Store.Find(ref.Key)
	progress, _ := f.Transfers.Progress(ref)
	if !known || f.ref(i) != ref {
		return
	}
	if !progress.Delta {
		tr := f.trail(now, target{index: i})
		tr.pulledAt = wire.LongAgo
		f.learn(now, tr, from, 0)
		if float64(progress.MissingBytes) <= topUpShare*float64(progress.TotalBytes) {
			f.want(now, own(i), now+pullAgain)
		}
	}
	for _, w := range f.wantList {
		if w.index == i {
			delay := f.within(3*tick, gatherFor/2)
			if w.pulled == from {
				delay = 2 * tick
			}
			w.stalled, w.pulledAt, w.due = true, wire.LongAgo, wire.Never
			f.at(w, now+delay)
		}
	}
}

func (f *Fetcher) stepWants(now time.Duration) {
	f.wantDue = wire.Never
	f.wantList = slices.DeleteFunc(f.wantList, func(w *want) bool {
		if now >= w.due {
			if w.due = f.advance(now, w); w.due == wire.Never {
				f.withdraw(now, w)
				delete(f.wants, w.wantKey)
				return true
			}
		}
		f.wantDue = min(f.wantDue, w.due)
		return false
	})
}

func (f *Fetcher) withdraw(now time.Duration, w *want) {
	if w.pulled != 0 && now < w.pulledAt+transfer.RequestLife && now < max(w.until, w.deadline) || w.pulled != 0 && w.until == wire.LongAgo {
		f.sendPull(now, pull{Request: transfer.Request{Ref: transfer.Ref{Key: f.Store.Entry(w.index).Key, Version: w.version}}, to: w.pulled})
		f.Count("pulls_withdrawn", 1)
	}
	w.pulled = 0
}

// base returns the older version that this device could apply deltas to.
func (f *Fetcher) base(i store.Index, wanted item.Version) transfer.Base {
	if held, ok := f.Store.Held(i); ok && held.Version < wanted {
		return transfer.BaseOf(held.Version)
	}
	return 0
}

// advance takes a want's next step, and returns when to look at it again, or never if it is over.
func (f *Fetcher) advance(now time.Duration, w *want) time.Duration {
	ref := f.ref(w.index)
	if w.version != ref.Version {
		if w.relayed && w.version != 0 {
			return wire.Never
		}
		w.version, w.since, w.pulled, w.pulledAt, w.seeks = ref.Version, now, 0, wire.LongAgo, 0
	}
	if now >= w.deadline {
		w.waiting = 0
	}
	if now >= max(w.until, w.deadline) || f.current(w.index) || w.relayed && f.Transfers.Offer(ref, w.base) > 0 {
		return wire.Never
	}
	progress, partial := f.Transfers.Progress(ref)
	if partial && now < progress.At+flowingFor && !w.stalled {
		w.ignored = 0
		return progress.At + flowingFor
	}
	w.stalled = false
	ways := f.ways(now, w)
	reads := w.reads
	if !w.relayed {
		reads = f.gain(now, w.index, f.find(target{index: w.index}))
	}
	if reads+w.waiting == 0 {
		return wire.Never
	}
	var best *trail
	bestCost := 0
	for _, tr := range ways {
		bytes := tr.bytes
		if partial && progress.Delta == (tr.base != 0) {
			bytes = max(progress.MissingBytes, bytes/8)
		}
		if cost := f.cost(now, tr); cost < noRoute && (best == nil || cost*bytes/hopCost < bestCost) {
			best, bestCost = tr, cost*bytes/hopCost
		}
	}
	if best != nil {
		return f.pullAlong(now, w, best, reads, bestCost)
	}
	if w.relayed {
		f.refuse(now, ways[0])
		return wire.Never
	}
	return f.seekAll(now, w, ways, reads)
}

// ways returns the trails that could meet a want.
func (f *Fetcher) ways(now time.Duration, w *want) []*trail {
	if w.relayed {
		return []*trail{f.trail(now, w.target)}
	}
	base := f.base(w.index, w.version)
	if base == 0 {
		return []*trail{f.trail(now, w.target)}
	}
	deltas := f.trail(now, target{w.index, base})
	if now < w.since+deltaFirst && (w.waiting == 0 || w.seeks == 0 && deltas.fruitless == 0) {
		return []*trail{deltas}
	}
	return []*trail{deltas, f.trail(now, w.target)}
}

func (f *Fetcher) seekAll(now time.Duration, w *want, ways []*trail, reads float32) time.Duration {
	idle, due := f.Transfers.Price(now) == 0, now+seekAgain/2
	if w.waiting > 0 {
		due = now + hurriedRetry*time.Duration(1+w.seeks)
	} else if len(ways) == 1 && ways[0].base != 0 {
		due = now + deltaFirst/5
	}
	for _, tr := range ways {
		again := f.seekPause(tr)
		if w.waiting > 0 && idle {
			again = hurriedRetry * time.Duration(min(tr.fruitless, 4))
		} else if tr.base != 0 && now < w.since+deltaFirst {
			again = deltaFirst / 5
		}
		grade := transfer.GradeOf(reads+w.waiting, tr.bytes)
		hurried := w.waiting > 0 && f.affordable(now, grade, hurryMargin)
		if now >= tr.soughtAt+again && f.affordable(now, grade, seekMargin) {
			f.seek(now, tr, reads+w.waiting, hurried)
		} else if hurried && tr.seek.hops == 0 && tr.seekDue != wire.Never {
			tr.seekDue, tr.hurried = now, true
			f.schedule(tr)
		}
	}
	w.seeks = min(w.seeks+1, 3)
	return due
}

// seekPause is how long after a seek it is worth repeating.
func (f *Fetcher) seekPause(tr *trail) time.Duration {
	if tr.fruitless == 0 {
		return time.Second
	}
	if f.arrivedAt > tr.soughtAt {
		return seekAgain
	}
	return seekAgain * time.Duration(min(tr.fruitless, 4))
}

// pullAlong asks the trail's next hop, unless a neighbour's pull will serve this device too.
func (f *Fetcher) pullAlong(now time.Duration, w *want, tr *trail, reads float32, airBytes int) time.Duration {
	worth := reads + w.waiting
	idle := f.Transfers.Price(now) == 0
	again := pullAgain
	if w.waiting > 0 && idle {
		again = hurriedRetry
	} else if w.waiting > 0 || idle {
		again = pullAgain / 2
	}
	quality := f.Links.Quality(now, tr.via)
	again = time.Duration(float64(again) * quality)
	again += time.Duration(tr.beyond*tr.bytes/hopCost/transfer.PieceBytes) * f.Transfers.PieceTime
	if now < tr.pulledAt+again && int(tr.pulledGrade)+transfer.Octave/2 >= int(transfer.Scale(worth)) && w.pulled == 0 && !w.relayed {
		return tr.pulledAt + again + f.within(0, gatherFor/2)
	}
	if w.pulled == tr.via && now < w.pulledAt+again {
		return w.pulledAt + again
	}
	// A relay asks whatever the price, since the air that the other hops take would be wasted otherwise.
	if !w.relayed && !f.affordable(now, transfer.GradeOf(worth, airBytes), pullMargin) {
		return now + time.Second
	}
	if w.pulled != tr.via {
		f.withdraw(now, w)
		w.ignored = 0
	} else if idle && tr.beyond == 0 {
		if w.ignored++; float64(w.ignored)*quality > maxIgnored {
			tr.via, w.pulled = 0, 0
			return now + tick
		}
	}
	base := tr.base
	if !w.relayed {
		base = f.base(w.index, w.version)
	}
	if base != tr.base && tr.beyond > 0 {
		base = tr.base // relays know only this trail
	}
	request := transfer.Request{Ref: f.ref(w.index), Base: base, Reads: reads, Waiting: w.waiting, Deadline: w.deadline}
	f.sendPull(now, pull{request, tr.via, f.find(target{index: w.index}).near(now) || f.memory(w.index).spread > 1, w.hops})
	f.Count("pulls", 1)
	w.pulled, w.pulledAt = tr.via, now
	return now + again
}
