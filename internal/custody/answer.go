package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	// pollEvery is how often a write looks whether what holds it up has passed.
	pollEvery = 40 * time.Millisecond
	// ampleTime is enough for a neighbour to answer, unless the air is busy.
	ampleTime = 1500 * time.Millisecond
	// callOutFor is how long a lone owner gives somebody who has just arrived to answer.
	callOutFor = askRetries * urgentRetry
)

type waiter struct {
	id              uint64
	since, deadline time.Duration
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
		wr.putOff(w)
		wr.report(w, waiting.id, Result{Outcome: NotSaved, Reason: wr.obstacle(w, wr.now-waiting.since)})
		return true
	})
}

func (wr *writer) dropWaiters(w *write, drops func(waiter) bool) {
	if w.waiters = slices.DeleteFunc(w.waiters, drops); len(w.waiters) == 0 && !w.promised() {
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
	return len(w.waiters) == 0 && !w.promised() && !wr.listed(w)
}

// obstacle names what has kept a write from being saved so far.
func (wr *writer) obstacle(w *write, waited time.Duration) string {
	ahead := wr.writing(w.key)
	switch p := ahead.placement; {
	case wr.host.Twin():
		return Twin
	case wr.host.Alone(), wr.callsInVain():
		return Alone
	case !wr.host.Level():
		return CatchingUp
	case p == nil && wr.placing() >= maxPlacedAtOnce:
		return ChannelBusy
	case p != nil && p.refused && p.ticket == 0:
		return NoRoom
	case ahead.sealed != nil: // an earlier write of the item is on its way
		return NoTime
	case ahead.behindAt != 0 && wr.now < ahead.behindAt+ampleTime:
		return CatchingUp
	case p != nil && p.unanswered, ahead == w && waited >= ampleTime:
		return ChannelBusy
	}
	return NoTime
}

// callsInVain reports whether some write has asked for long enough to be answered, and no neighbour has been heard since.
// Links outlast their device by many seconds, in which stranded writes must not pass for a busy channel.
func (wr *writer) callsInVain() bool {
	began := wr.now
	for _, w := range wr.writes {
		if p := w.placement; p != nil && (p.ticket == 0 || p.staged != nil) && !wr.placer.waitsForAir(p) {
			began = min(began, p.began)
		}
	}
	since := max(began, wr.now-slowestRetry-urgentRetry)
	return wr.now-since >= callOutFor && !slices.ContainsFunc(wr.host.Peers(), func(peer Peer) bool { return wr.heardSince(peer.ID, since) })
}

func (d *device) heardSince(id item.DeviceID, since time.Duration) bool {
	last, _, _, _ := d.host.Word(id)
	return last > since
}

func (wr *writer) answer(w *write, result Result) {
	for _, waiting := range w.waiters {
		wr.report(w, waiting.id, result)
	}
	w.waiters = nil
}

// report gives one waiter its answer. It never says that nothing changed once a commit exists, or may.
func (wr *writer) report(w *write, id uint64, result Result) {
	var waitsFor history.Verdict
	if (result.Outcome == NotSaved || result.Outcome == Unconfirmed) && wr.host.Level() && !wr.host.Alone() {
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
