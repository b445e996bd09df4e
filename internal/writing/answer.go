package writing

import (
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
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
}

// Idle only answers the requests whose time is up, and returns when to do so again.
func (wr *Writer) Idle() (wake time.Duration) {
	wake = wire.Never
	for _, w := range wr.Writes {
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
	if p := wr.writing(w.key).Placement; !wr.Host.Alone() || w.sealed != nil || p != nil && p.Ticket != 0 {
		w.hopedAt = wr.Now
	}
	wr.dropWaiters(w, func(waiting waiter) bool {
		wr.WakeBy(max(waiting.deadline, wr.Now))
		if wr.Now < min(waiting.deadline, w.hopedAt+callOutFor) {
			return false
		}
		wr.putOff(w)
		wr.report(w, waiting.id, Result{Outcome: NotSaved, Reason: wr.obstacle(w, wr.Now-waiting.since)})
		return true
	})
}

func (wr *Writer) dropWaiters(w *write, drops func(waiter) bool) {
	if w.waiters = slices.DeleteFunc(w.waiters, drops); len(w.waiters) == 0 && !w.promised() {
		wr.finish(w, Result{})
	}
}

// Cancel drops a request, which then gets no Result. It reports whether its write will never appear.
func (wr *Writer) Cancel(id uint64) (neverSigned bool) {
	cancelled := func(waiting waiter) bool { return waiting.id == id }
	w := holding.First(wr.Writes, func(w *write) bool { return slices.ContainsFunc(w.waiters, cancelled) })
	if w == nil {
		return false
	}
	wr.dropWaiters(w, cancelled)
	return len(w.waiters) == 0 && !w.promised() && !wr.listed(w)
}

// obstacle names what has kept a write from being saved so far.
func (wr *Writer) obstacle(w *write, waited time.Duration) string {
	ahead := wr.writing(w.key)
	switch p := ahead.Placement; {
	case wr.Host.Twin():
		return Twin
	case wr.Host.Alone(), wr.callsInVain():
		return Alone
	case !wr.Host.Level():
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
	for _, w := range wr.Writes {
		if p := w.Placement; p != nil && (p.Ticket == 0 || p.Staged != nil) && !wr.placer.WaitsForAir(p) {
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
		wr.report(w, waiting.id, result)
	}
	w.waiters = nil
}

// report gives one waiter its answer. It never says that nothing changed once a commit exists, or may.
func (wr *Writer) report(w *write, id uint64, result Result) {
	var waitsFor history.Verdict
	if (result.Outcome == NotSaved || result.Outcome == Unconfirmed) && wr.Host.Level() && !wr.Host.Alone() {
		waitsFor = wr.decide(w).Verdict
	}
	if w.escaped && result.Outcome != Saved || result.Outcome == NotSaved && wr.mayExist(w) {
		// Only a write that exists is in progress. Any other needs its client to repeat it.
		delayed := Delayed(result.Reason) && (w.escaped || wr.listed(w))
		if waitsFor == history.Unlisted {
			result.Cause = NoList
		} else if result.Reason != OrderUnknown {
			result.Cause = ""
		}
		if result = (Result{Outcome: Unconfirmed, Reason: result.Reason, Cause: result.Cause}); result.Reason == "" || delayed {
			result.Reason = InProgress
		}
	}
	result.ID, result.Apart = id, w.Retried && (result.Reason == NoRoom || waitsFor.AwaitsHistory())
	wr.results = append(wr.results, result)
}
