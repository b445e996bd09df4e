package writing

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

const (
	// A queued write is tried as if its client waited for tryFor, and came back after retryAfter.
	tryFor     = 5 * time.Second
	retryAfter = time.Second
)

// drain tries the queued writes one at a time.
type drain struct {
	trying  *write
	retryAt time.Duration
	stuck   Result // of the last try, if what held that up holds up all
	changed bool   // the queues have, or what holds one up
}

func (wr *Writer) stepQueued() {
	if wr.changed {
		wr.changed = false
		wr.refuseHopeless()
		// A try that is cut short loses nothing: what is signed goes on, and the rest is tried again.
		if next := wr.nextQueued(); next != wr.trying {
			if was := wr.trying; was != nil && was.queued && !was.ended {
				wr.dropWaiters(was, func(by waiter) bool { return by.drains })
			}
			if wr.trying, wr.stuck = next, (Result{}); next != nil && next.heldUpAt == 0 {
				wr.retryAt = wr.Now
			}
		}
	}
	switch w := wr.trying; {
	case w == nil || w.ended || !w.queued || slices.ContainsFunc(w.waiters, func(by waiter) bool { return by.drains }):
	case wr.Now < wr.retryAt:
		wr.WakeBy(wr.retryAt)
	default:
		wr.await(w, waiter{drains: true, since: wr.Now, deadline: wr.Now + tryFor})
	}
}

// tried takes the result of a try.
func (wr *Writer) tried(w *write, result Result) {
	w.last, w.heldUpAt, wr.stuck = result, 0, Result{Outcome: NotSaved, Reason: result.Reason}
	if result.Outcome != NotSaved && result.Reason != Alone && result.Reason != Twin {
		wr.stuck.Reason = NoTime
	}
	isSlow := w.LargeBytes > 0 && (wr.stuck.Reason == NoTime || wr.stuck.Reason == ChannelBusy) // it may take minutes, in which the others go
	byCard := result.Outcome == DiskFull || wr.lacksReplaced(w)                                 // which may still take or give another item
	if result.Reason == NoRoom || isSlow || byCard || wr.queues[w.key][0] == w && wr.Host.LevelIn(w.key) && !wr.Host.Alone() && wr.mayLearn(wr.turnOf(w.key)) {
		w.heldUpAt, wr.stuck = max(wr.Now, 1), Result{}
	}
	wr.retryAt, wr.changed = wr.Now+retryAfter, true
	wr.WakeBy(wr.Now)
}

// nextQueued returns the write to try, or nil. A contact may last only seconds, so an urgent one goes first, then one that an
// urgent one waits for, then the oldest. Items that are held up for reasons of their own come last, and take turns.
func (wr *Writer) nextQueued() *write {
	hurried := map[item.Key]bool{}
	for _, w := range slices.Backward(wr.writes) {
		if w.queued && (hurried[w.key] || item.IsUrgent(w.Type)) {
			if hurried[w.key] = true; wr.byName[w.about] != nil {
				hurried[wr.byName[w.about].key] = true
			}
		}
	}
	var urgent, awaited, oldest, heldUp *write
	for _, first := range wr.writes {
		if wr.queues[first.key][0] != first || wr.lastQueued(first.key) == nil {
			continue
		}
		t := turn{write: first}
		if len(wr.queues[t.key]) > 1 {
			t = wr.turnOf(t.key)
		}
		switch w := t.write; {
		case !w.queued || w.held || wr.awaitsSubject(t):
		case w.heldUpAt != 0:
			if heldUp == nil || w.heldUpAt < heldUp.heldUpAt {
				heldUp = w
			}
		case item.IsUrgent(w.Type):
			urgent = cmp.Or(urgent, w)
		case hurried[w.key]:
			awaited = cmp.Or(awaited, w)
		default:
			oldest = cmp.Or(oldest, w)
		}
	}
	return cmp.Or(urgent, awaited, oldest, heldUp)
}

// refuseHopeless ends the queued writes whose conditions are bound to fail, so that none passes for waiting.
func (wr *Writer) refuseHopeless() {
	for _, w := range wr.writes {
		if !w.queued || w.held || w.escaped {
			continue
		}
		if !w.mayHaveLeft() && (w.After != "" && wr.hasFallen(hashKey(w.After)) || wr.hasFallen(w.about)) || wr.missesAnEdit(w) {
			wr.finish(w, Result{Outcome: ConditionFailed})
		}
	}
}

// hasFallen reports whether a write has been refused or taken back, and no disk can have saved it.
func (wr *Writer) hasFallen(name keyHash) bool {
	r := wr.receiptOf(name)
	return r != nil && (r.ending == refused || r.ending == takenBack) && !r.mayHaveLeft()
}

// missesAnEdit reports whether a deletion was not made over the queued write ahead of it. It fails as it would with a neighbour in reach.
func (wr *Writer) missesAnEdit(w *write) bool {
	if !w.Delete || w.IfMatch == 0 && w.After == "" {
		return false
	}
	ahead := wr.ahead(w)
	if len(ahead) == 0 {
		return false
	}
	last := ahead[len(ahead)-1]
	holds, _ := wr.meets(w, last.asTip())
	return !holds && last.queued && !last.held && !last.Delete
}
