package fetch

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

const (
	// How far under the price of the air a transfer may be and still be asked for.
	pullMargin = 4
	seekMargin = 2
	// A seek gets a frame of its own only far above the price, unless a member is known to hold the item.
	hurryMargin = -20
	// seekAgain is the pause after a fruitless seek. It grows while the neighbours stay the same.
	seekAgain = 8 * time.Second
	// pullAgain is how often a pull is repeated on a busy channel.
	pullAgain = 4 * time.Second
	// deltaFirst is how long an outdated copy looks for deltas before it considers the whole version.
	deltaFirst = 15 * time.Second

	// flowingFor is how long after a piece a transfer is taken to be still running.
	flowingFor = 500 * time.Millisecond
	// hurriedRetry is the first pause before a waiting read asks again.
	hurriedRetry = 400 * time.Millisecond
	// A holder that has ignored this many pulls while the air was idle is given up.
	maxIgnored = 3
)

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
		w.endWait()
	}
	if now >= max(w.until, w.deadline) || f.upToDate(w.index) || w.relayed && f.Transfers.Offer(ref, w.base) > 0 {
		return wire.Never
	}
	progress, partial := f.Transfers.Progress(ref)
	if partial && now < progress.At+flowingFor && !w.stalled {
		w.ignored = 0
		return progress.At + flowingFor
	}
	w.stalled = false
	if !w.relayed && w.pulled == 0 {
		f.lookUp(now, w.index, 0)
	}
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

// base returns the older version that this device could apply deltas to.
func (f *Fetcher) base(i store.Index, wanted item.Version) transfer.Base {
	if held, ok := f.Store.Held(i); ok && held.Version < wanted {
		return transfer.BaseOf(held.Version)
	}
	return 0
}

func (f *Fetcher) seekAll(now time.Duration, w *want, ways []*trail, reads float32) time.Duration {
	eager, due := f.quiet(now) || w.purpose == transfer.BeforeWrite, now+seekAgain/2
	if w.waiting > 0 {
		due = now + hurriedRetry*time.Duration(1+w.seeks)
	} else if len(ways) == 1 && ways[0].base != 0 {
		due = now + deltaFirst/5
	}
	for _, tr := range ways {
		again := f.seekPause(tr)
		if w.waiting > 0 && eager {
			again = hurriedRetry * time.Duration(min(tr.fruitless, 4))
		} else if tr.base != 0 && now < w.since+deltaFirst {
			again = deltaFirst / 5
		}
		grade := w.grade(reads, tr.bytes)
		// A frame of its own is spent only where the read stands a fair chance.
		outstanding := f.Transfers.Price(now) > 0 && f.affordable(now, grade, hurryMargin)
		atHand := f.memory(w.index).spread > 0 && f.affordable(now, grade, seekMargin)
		hurried := w.waiting > 0 && (eager || tr.fruitless < 2 && (outstanding || atHand))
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
	return seekAgain * time.Duration(min(tr.fruitless, 2))
}

// pullPause is how long a pull is given before it is repeated, unless it is watched.
func (f *Fetcher) pullPause(now time.Duration, w *want, tr *trail) time.Duration {
	pause, idle := pullAgain, f.Transfers.Price(now) == 0
	if w.waiting > 0 && idle {
		pause = hurriedRetry
	} else if w.waiting > 0 || idle {
		pause = pullAgain / 2
	}
	piecesBeyond := tr.beyond * tr.bytes / hopCost / transfer.PieceBytes
	return time.Duration(float64(pause)*f.Links.Quality(now, tr.via)) + time.Duration(piecesBeyond)*f.Transfers.PieceTime
}

// pullAlong asks the trail's next hop, unless a neighbour's pull will serve this device too.
func (f *Fetcher) pullAlong(now time.Duration, w *want, tr *trail, reads float32, airBytes int) time.Duration {
	worth, pause := reads+w.waiting, f.pullPause(now, w, tr)
	if now < tr.pulledAt+pause && int(tr.pulledGrade)+transfer.Octave/2 >= int(transfer.Scale(worth)) && w.pulled == 0 && !w.relayed {
		return tr.pulledAt + pause + wire.Between(f.Rand, 0, gatherFor/2)
	}
	watched := f.watched(now, w, tr)
	if watched {
		pause = quickPull
	}
	due := w.pulledAt + pause
	if watched && w.atWork(tr) {
		due = w.pulledAt + calmPull
	}
	if w.pulled == tr.via && now < due {
		return due
	}
	// A relay asks whatever the price, since the air that the other hops take would be wasted otherwise.
	if !w.relayed && !f.affordable(now, w.grade(reads, airBytes), pullMargin) {
		return now + time.Second
	}
	if f.givesUp(now, w, tr, worth) {
		f.Inventory.Lacks(tr.via, w.index)
		tr.via, w.pulled = 0, 0
		return now + tick
	}
	if w.pulled != tr.via {
		f.withdraw(now, w)
	}
	base := tr.base // relays know only this trail
	if !w.relayed && tr.beyond == 0 {
		base = f.base(w.index, w.version)
	}
	request := transfer.Request{Ref: f.ref(w.index), Purpose: w.purpose, Base: base, Reads: reads, Waiting: w.waiting, Deadline: w.deadline}
	f.sendPull(now, pull{request, tr.via, w.hops})
	f.Count("pulls", 1)
	if w.pulled, w.pulledAt = tr.via, now; watched {
		tr.heldUntil = now + pullAgain
	}
	return now + pause
}

// givesUp counts the pulls that the next hop has ignored on idle air, and reports whether they are too many.
func (f *Fetcher) givesUp(now time.Duration, w *want, tr *trail, worth float32) bool {
	switch {
	case w.pulled != tr.via, w.atWork(tr):
		w.ignored = 0
	case f.watched(now, w, tr):
		return f.noteSilence(w, tr, worth)
	case tr.beyond == 0 && f.Transfers.Price(now) == 0:
		w.ignored++
		return float64(w.ignored)*f.Links.Quality(now, tr.via) > maxIgnored
	}
	return false
}

func (f *Fetcher) withdraw(now time.Duration, w *want) {
	// A want that has simply run out is left to lapse at the other end too.
	standing := now < w.pulledAt+transfer.RequestLife && now < max(w.until, w.deadline)
	if w.pulled != 0 && (standing || w.until == wire.LongAgo) {
		f.sendPull(now, pull{Request: transfer.Request{Ref: transfer.Ref{Key: f.Store.Entry(w.index).Key, Version: w.version}}, to: w.pulled})
		f.Count("pulls_withdrawn", 1)
	}
	w.pulled = 0
}
