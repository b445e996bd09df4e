package custody

import (
	"slices"
	"time"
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

// Results returns the answers since the last call.
func (k *Keeper) Results() []Result {
	results := k.results
	k.results = nil
	return results
}

// expireWaiters answers the requests whose time is up. That is soon for a lone owner, whatever else their write waits for.
func (k *Keeper) expireWaiters(now time.Duration, w *write) {
	if len(w.waiters) == 0 {
		return
	}
	k.wakeBy(now + pollEvery)
	if p := k.writing(w.key).placement; !k.host.Alone() || w.sealed != nil || p != nil && p.ticket != 0 {
		w.hopedAt = now
	}
	w.waiters = slices.DeleteFunc(w.waiters, func(waiting waiter) bool {
		k.wakeBy(max(waiting.deadline, now))
		if now < min(waiting.deadline, w.hopedAt+callOutFor) {
			return false
		}
		k.report(w, waiting.id, Result{Outcome: NotSaved, Reason: k.obstacle(w)})
		return true
	})
	if len(w.waiters) == 0 && !w.escaped {
		k.finish(now, w, Result{})
	}
}

// obstacle names what has kept a write from being saved so far.
func (k *Keeper) obstacle(w *write) string {
	switch p := k.writing(w.key).placement; {
	case k.host.Twin():
		return Twin
	case k.host.Alone():
		return Alone
	case !k.host.Level() || p == nil || p.ticket != 0:
		return CatchingUp
	case p.refused:
		return NoRoom
	case p.silences == 0 && p.peer != anyone: // its time ran out before a neighbour's did
		return CatchingUp
	}
	return Alone
}

func (k *Keeper) answer(w *write, result Result) {
	for _, waiting := range w.waiters {
		k.report(w, waiting.id, result)
	}
	w.waiters = nil
}

// report gives one waiter its answer. It never says that nothing changed once a commit exists, or may.
func (k *Keeper) report(w *write, id uint64, result Result) {
	if w.escaped && result.Outcome != Saved || result.Outcome == NotSaved && (k.toldOf(w) || k.predatesRun(w)) {
		if result = (Result{Outcome: Unconfirmed, Reason: result.Reason}); result.Reason == "" || result.Reason == CatchingUp {
			result.Reason = InProgress
		}
	}
	result.ID = id
	k.results = append(k.results, result)
}
