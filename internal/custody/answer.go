package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/wire"
)

const (
	// pollEvery is how often a write looks whether what holds it up has passed.
	pollEvery = 40 * time.Millisecond
	// callOutFor is how long a lone owner gives somebody who has just arrived to answer.
	callOutFor = askRetries * urgentRetry
)

type waiter struct {
	id       uint64
	deadline time.Duration
}

// idle only answers the requests whose time is up, and returns when to do so again.
func (wr *writer) idle() (wake time.Duration) {
	wake = wire.Never
	for _, w := range wr.writes {
		if wr.expireWaiters(w); len(w.waiters) > 0 {
			wake = wr.now + pollEvery
		}
	}
	return wake
}

// expireWaiters answers the requests whose time is up. That is soon for a lone owner, whatever else their write waits for.
func (wr *writer) expireWaiters(w *write) {
	if len(w.waiters) == 0 {
		return
	}
	wr.wakeBy(wr.now + pollEvery)
	if p := wr.writing(w.key).placement; !wr.host.Alone() || w.sealed != nil || p != nil && p.ticket != 0 {
		w.hopedAt = wr.now
	}
	wr.dropWaiters(w, func(waiting waiter) bool {
		wr.wakeBy(max(waiting.deadline, wr.now))
		if wr.now < min(waiting.deadline, w.hopedAt+callOutFor) {
			return false
		}
		wr.report(w, waiting.id, Result{Outcome: NotSaved, Reason: wr.obstacle(w)})
		return true
	})
}

func (wr *writer) dropWaiters(w *write, drops func(waiter) bool) {
	if w.waiters = slices.DeleteFunc(w.waiters, drops); len(w.waiters) == 0 && !w.escaped {
		wr.finish(w, Result{})
	}
}

func (wr *writer) cancel(id uint64) (neverSigned bool) {
	cancelled := func(waiting waiter) bool { return waiting.id == id }
	w := first(wr.writes, func(w *write) bool { return slices.ContainsFunc(w.waiters, cancelled) })
	if w == nil {
		return false
	}
	wr.dropWaiters(w, cancelled)
	return len(w.waiters) == 0 && !w.escaped && !wr.listed(w)
}

// obstacle names what has kept a write from being saved so far.
func (wr *writer) obstacle(w *write) string {
	switch p := wr.writing(w.key).placement; {
	case wr.host.Twin():
		return Twin
	case wr.host.Alone():
		return Alone
	case !wr.host.Level() || p == nil || p.ticket != 0:
		return CatchingUp
	case p.refused:
		return NoRoom
	case p.silences == 0 && p.peer != anyone: // its time ran out before a neighbour's did
		return CatchingUp
	}
	return Alone
}

func (wr *writer) answer(w *write, result Result) {
	for _, waiting := range w.waiters {
		wr.report(w, waiting.id, result)
	}
	w.waiters = nil
}

// report gives one waiter its answer. It never says that nothing changed once a commit exists, or may.
func (wr *writer) report(w *write, id uint64, result Result) {
	if w.escaped && result.Outcome != Saved || result.Outcome == NotSaved && (wr.listed(w) || wr.predatesRun(w)) {
		// Only a write that exists is in progress. Any other needs its client to repeat it.
		delayed := (result.Reason == CatchingUp || result.Reason == ChannelBusy) && (w.escaped || wr.listed(w))
		if result = (Result{Outcome: Unconfirmed, Reason: result.Reason}); result.Reason == "" || delayed {
			result.Reason = InProgress
		}
	}
	result.ID = id
	wr.results = append(wr.results, result)
}
