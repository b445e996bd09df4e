package fetch

import (
	"time"

	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

const (
	// pullMargin is how far under the price of the air a transfer may be and still be asked for.
	pullMargin = 4
	// pullAgain is how often a pull is repeated on a busy channel.
	pullAgain = 4 * time.Second
	// A holder that has ignored this many pulls while the air was idle is given up.
	maxIgnored = 3
	// On busy air it is given up only for a waiting read that is so far above the price that it should have had its turn.
	deafMargin = -2 * transfer.Octave
)

// pullPause is how long a pull is given before it is repeated, unless it is watched.
func (f *Fetcher) pullPause(now time.Duration, w *want, tr *trail) time.Duration {
	pause, idle := pullAgain, f.idle(now)
	if f.keeps(w) {
		pause = keptPull
	} else if w.waiting > 0 && idle {
		pause = hurriedRetry
	} else if w.waiting > 0 || idle {
		pause = pullAgain / 2
	}
	piecesBeyond := tr.beyond * tr.bytes / hopCost / transfer.PieceBytes
	return time.Duration(float64(pause)*f.Links.Quality(tr.via)) + time.Duration(piecesBeyond)*f.Transfers.PieceTime
}

// pullAlong asks the trail's next hop, unless a neighbour's pull will serve this device too.
func (f *Fetcher) pullAlong(now time.Duration, w *want, tr *trail, reads float32, airBytes int) time.Duration {
	worth, pause, watched := reads+w.waiting, f.pullPause(now, w, tr), f.watched(now, w, tr)
	served := now < tr.pulledAt+pause && int(tr.pulledGrade)+transfer.Octave/2 >= int(transfer.Scale(worth))
	if served && w.pulled == 0 && !w.relayed && !watched { // the relays might not watch the neighbour's
		return tr.pulledAt + pause + wire.Between(f.Rand, 0, gatherFor/2)
	}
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
	// So does an owner of its neighbour, who sends it above all fetching.
	regains := f.Store.Entry(w.index).OwnerID == f.Self && tr.beyond == 0
	if !w.relayed && !regains && !f.affordable(now, w.grade(reads, airBytes), pullMargin+f.leeway(now, w)) {
		return now + time.Second
	}
	if f.keeps(w) && !f.keeping.admit(now, w, tr.via, time.Duration(airBytes+transfer.PieceBytes)*f.Transfers.PieceTime/transfer.PieceBytes) {
		return now.Truncate(turnEvery) + turnEvery
	}
	if w.pulled == tr.via && !watched && f.doubtful(tr, worth) {
		f.seekDetour(tr, worth)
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

// doubtful reports whether a pull that has to be repeated is worth a detour. In a crowd, a
// link at the edge of range is judged by a few lucky frames, and there is nearly always a way round it.
func (f *Fetcher) doubtful(tr *trail, worth float32) bool {
	return f.crowded() && f.Links.Quality(tr.via) < costKnee && worth >= insistentReads/2
}

// givesUp counts the pulls that the next hop has ignored though there was air for them, and reports whether they are too many.
func (f *Fetcher) givesUp(now time.Duration, w *want, tr *trail, worth float32) bool {
	switch {
	case w.pulled != tr.via, w.atWork(tr):
		w.ignored = 0
	case f.watched(now, w, tr):
		return f.noteSilence(w, tr, worth)
	case tr.beyond == 0 && f.idle(now):
		w.ignored++
		return float64(w.ignored)*f.Links.Quality(tr.via) > maxIgnored
	case f.keeps(w) && len(f.Links.Neighbours()) > fewNeighbours:
		w.ignored++
		return w.ignored > keptPulls+tr.beyond/(2*hopCost)
	case tr.beyond == 0 && w.waiting > 0 && f.affordable(now, transfer.GradeOf(worth, tr.bytes), deafMargin):
		if w.ignored++; w.ignored == 1 && !w.relayed && f.linkCost(tr.via) > 2*hopCost {
			f.seek(now, tr, worth, true) // two good hops would do better
		}
		return w.ignored > maxIgnored // on busy air, pulls are too far apart to allow for a poor link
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
