package writing

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// PollEvery is how often a write looks whether what holds it up has passed.
	PollEvery = 40 * time.Millisecond
	// ampleTime is enough for a neighbour to answer, unless the air is busy.
	ampleTime = 1500 * time.Millisecond
	// callOutFor is how long a lone owner gives somebody who has just arrived to answer.
	callOutFor = holding.AskRetries * holding.UrgentRetry
)

type waiter struct {
	id              uint64
	since, deadline time.Duration
	drains          bool // it is no client, but a try of a queued write
}

func (wr *Writer) await(w *write, by waiter) {
	w.waiters, w.hopedAt = append(w.waiters, by), wr.Now
	w.awaitTipFrom(wr.Now)
	wr.WakeBy(wr.Now)
}

// Idle only answers the requests whose time is up, and returns when to do so again.
func (wr *Writer) Idle() (wake time.Duration) {
	wake = wire.Never
	for _, w := range wr.writes {
		if wr.expireWaiters(w); len(w.waiters) > 0 {
			wake = wr.Now + PollEvery
		}
	}
	return wake
}

// expireWaiters answers the requests whose time is up. That is soon for a lone owner, whatever else their write waits for.
func (wr *Writer) expireWaiters(w *write) {
	if len(w.waiters) == 0 {
		return
	}
	wr.WakeBy(wr.Now + PollEvery)
	if p := cmp.Or(wr.underWay(w.key), w).placement; !wr.Host.Alone() || w.sealed != nil || p != nil && p.Ticket != 0 {
		w.hopedAt = wr.Now
	}
	wr.dropWaiters(w, func(waiting waiter) bool {
		wr.WakeBy(max(waiting.deadline, wr.Now))
		if wr.Now < min(waiting.deadline, w.hopedAt+callOutFor) {
			return false
		}
		result := Result{Outcome: NotSaved, Reason: wr.obstacle(w, wr.Now-waiting.since)}
		if result.Reason == CatchingUp && wr.cardWithholdsTip(w) && !wr.mayExist(w) {
			result = Result{Outcome: DiskFull}
		}
		wr.report(w, waiting, result)
		return true
	})
}

func (wr *Writer) dropWaiters(w *write, drops func(waiter) bool) {
	switch w.waiters = slices.DeleteFunc(w.waiters, drops); {
	case len(w.waiters) > 0 || w.sealed != nil:
	case w.queued:
		wr.stopPlacing(w)
	case !w.escaped:
		wr.finish(w, Result{})
	}
}

// putOff answers an unsigned write that cannot be saved now. Only a queued one stays.
func (wr *Writer) putOff(w *write, result Result) {
	wr.answer(w, result)
	if wr.stopPlacing(w); !w.queued {
		wr.finish(w, result)
	}
}

// Cancel drops a request, which then gets no Result. It reports whether its write will never appear.
func (wr *Writer) Cancel(id uint64) (neverSigned bool) {
	cancelled := func(waiting waiter) bool { return waiting.id == id && !waiting.drains }
	w := holding.First(wr.writes, func(w *write) bool { return slices.ContainsFunc(w.waiters, cancelled) })
	if w == nil {
		return false
	}
	wr.dropWaiters(w, cancelled)
	return w.ended && !w.escaped && !wr.isPassed(w)
}

// obstacle names what has kept a write from being saved so far.
func (wr *Writer) obstacle(w *write, waited time.Duration) string {
	ahead := cmp.Or(wr.underWay(w.key), w)
	switch p := ahead.placement; {
	case wr.Host.Twin():
		return Twin
	case wr.Host.Alone(), wr.callsInVain():
		return Alone
	case !wr.Host.LevelIn(w.key):
		return CatchingUp
	case p == nil && wr.placing() >= maxPlacedAtOnce:
		return ChannelBusy
	case p != nil && p.Refused && p.Ticket == 0:
		return NoRoom
	case ahead.sealed != nil: // an earlier write of the item is on its way
		return NoTime
	case ahead.behindAt != 0 && wr.Now < ahead.behindAt+ampleTime:
		return CatchingUp
	case p != nil && p.Unanswered, ahead == w && waited >= ampleTime:
		return ChannelBusy
	}
	return NoTime
}

// callsInVain reports whether some write has asked for long enough to be answered, and no neighbour has been heard since.
// Links outlast their device by many seconds, in which stranded writes must not pass for a busy channel.
func (wr *Writer) callsInVain() bool {
	began := wr.Now
	for _, w := range wr.writes {
		if p := w.placement; p != nil && (p.Ticket == 0 || p.Staged != nil) && !wr.placer.WaitsForAir(p) {
			began = min(began, p.Began)
		}
	}
	since := max(began, wr.Now-holding.SlowestRetry-holding.UrgentRetry)
	return wr.Now-since >= callOutFor && !slices.ContainsFunc(wr.Host.Peers(), func(peer holding.Peer) bool { return wr.heardSince(peer.ID, since) })
}

func (wr *Writer) heardSince(id item.DeviceID, since time.Duration) bool {
	last, _, _, _ := wr.Host.Word(id)
	return last > since
}

func (wr *Writer) answer(w *write, result Result) {
	for _, waiting := range w.waiters {
		wr.report(w, waiting, result)
	}
	w.waiters = nil
}

// report gives one waiter its answer. It never says that nothing changed once a commit exists, or may.
func (wr *Writer) report(w *write, to waiter, result Result) {
	if result.Outcome != Unconfirmed && (w.escaped && result.Outcome != Saved || result.Outcome == NotSaved && wr.mayExist(w)) {
		// Only a write that exists is in progress. Any other needs its client to repeat it.
		if result = (Result{Outcome: Unconfirmed, Reason: result.Reason}); result.Reason == "" || Delayed(result.Reason) && w.escaped {
			result.Reason = InProgress
		}
	}
	if to.drains {
		wr.tried(w, result)
		return
	}
	result.ID = to.id
	wr.results = append(wr.results, result)
}

// mayExist reports whether an unsigned write may have been saved all the same, by a disk that is gone.
// No news can rule that out, since the only holder may be elsewhere. It must have been first sent during this run.
func (wr *Writer) mayExist(w *write) bool {
	if w.ticket.Kind == order.Undated && w.ticket.Run == wr.run {
		return !wr.namesThisRun(w)
	}
	return !w.ticket.IsNewIn(wr.run)
}

// namesThisRun reports whether a write was made over one that no client can have known of before this run.
func (wr *Writer) namesThisRun(w *write) bool {
	if w.After != "" {
		base := wr.receiptOf(hashKey(w.After))
		return base != nil && base.ticket.IsNewIn(wr.run)
	}
	base := wr.receipts.byVersion[holding.VersionID{Key: w.key, Version: max(w.IfMatch, w.SentOver)}]
	return base != nil && base.ticket.Run == wr.run
}
