package writing

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/store"
)

// An unsigned write waits here for its item's history, and ends here if that or its condition rules it out.

const (
	// recoverFirst is how long a write waits for the version that it will replace.
	recoverFirst = 3 * time.Second
	// neighboursFirst is how long they have to send its list of writes before the whole island is asked.
	neighboursFirst = 500 * time.Millisecond
	// BacklogReadIn is how long the requests from a pause may take to be read.
	BacklogReadIn = time.Second
)

// awaitHistoryFrom starts the wait for the version that a write will replace, and leaves time to save it.
func (w *write) awaitHistoryFrom(now time.Duration) {
	w.soughtAt = now
	for _, waiting := range w.waiters {
		w.recoverBy = max(w.recoverBy, now+min(recoverFirst, (waiting.deadline-now)*3/5))
	}
}

// holdsUpAnother reports whether a write waits for its item's history, while one behind it need not, or is not asked about meanwhile.
func (wr *Writer) holdsUpAnother(w *write) bool {
	return slices.ContainsFunc(wr.Writes, func(other *write) bool {
		if other == w || other.key != w.key {
			return false
		}
		verdict := wr.decide(w).Verdict
		return verdict == history.Unlisted || verdict.AwaitsHistory() && (other.sending() != history.Undated || other.IfMatch != 0)
	})
}

// awaitsCard holds an unsigned write back while the version that it replaces is here, but the card does not give it. It would be written over unseen.
func (wr *Writer) awaitsCard(w *write) bool {
	held := wr.HeldOf(w.key)
	if w.sealed != nil || held.Version == 0 || wr.shelf.Commit(held) != nil && (w.PlaceOver == nil || !w.KeepPlace || wr.shelf.Read(held) != nil) {
		return false
	}
	w.behindAt, w.notBefore = wr.Now, wr.Now+holding.UrgentRetry
	wr.WakeBy(w.notBefore)
	return true
}

// prepare ends a write whose fate is already decided, and reports whether it can go on.
func (wr *Writer) prepare(w *write, d history.Decision) bool {
	switch {
	case d.Verdict == history.Stored:
		wr.settle(w)
	case d.Verdict == history.Offer:
		return wr.Host.Level() && !wr.Host.Twin()
	case w.sealed != nil:
		wr.overtake(w, d)
	case wr.Host.Twin():
		wr.finish(w, Result{Outcome: NotSaved, Reason: Twin})
	case !wr.Host.Level():
		w.awaitHistoryFrom(wr.Now)
		return wr.Host.Alone() // then it calls out, in case somebody has just arrived
	case w.Paused > 0 && w.sending() == history.Undated && wr.Now < w.came+BacklogReadIn: // its first try may be among them
		wr.WakeBy(w.came + BacklogReadIn)
	case d.Verdict == history.Unlisted && !wr.Host.Alone():
		wr.stopPlacing(w)
		wr.lists.Fill(holding.Anyone, w.question(wr.Device).VersionID, nil)
	case d.Verdict == history.AwaitNews, d.Verdict == history.AwaitAge, wr.awaitHistory(w, d):
	case d.Verdict == history.IsSaved && wr.isUnsynced(w.key): // it is not saved until it is synced here too
		wr.Store.Flush()
	default:
		result, decided := wr.precondition(w, d)
		if decided {
			wr.finish(w, result)
		}
		return !decided
	}
	return false
}

// awaitHistory holds an unsigned write back for a while, to fetch the version that it will replace, and the writes that
// it may repeat. Where the island's answer or that version must settle it, it waits for as long as its client does.
func (wr *Writer) awaitHistory(w *write, d history.Decision) (waits bool) {
	if w.again != nil || wr.Host.Alone() {
		return false
	}
	asked, lacks := w.question(wr.Device), wr.LacksHighest(w.key)
	if w.Placement == nil {
		wr.lists.Fill(holding.Anyone, asked.VersionID, nil)
	}
	if d.Verdict == history.AwaitBody {
		for _, waiting := range w.waiters {
			w.recoverBy = max(w.recoverBy, waiting.deadline)
		}
	}
	if d.Verdict == history.AskIsland {
		if asked.Version == 0 || wr.Now >= w.soughtAt+neighboursFirst {
			wr.Inquiries.ask(asked)
			if undone := wr.undoneOf(w); undone != nil {
				wr.Inquiries.ask(undone.question(wr.Device))
			}
		}
	} else if !lacks || wr.Now >= w.recoverBy {
		return false
	}
	wr.stopPlacing(w)
	if i, _ := wr.Store.Find(w.key); lacks && w.hurriedTo < w.recoverBy {
		w.hurriedTo = w.recoverBy
		wr.Host.Hurry(i, w.recoverBy)
	}
	return true
}

// precondition decides an unsigned write that must not go ahead.
func (wr *Writer) precondition(w *write, d history.Decision) (result Result, decided bool) {
	var e store.Entry
	if i, ok := wr.Store.Find(w.key); ok {
		e = *wr.Store.Entry(i)
	}
	fails := !w.Allows(e.Version != 0 && !e.Deleted, e.Version)
	result, decided = wr.resultOf(w, d)
	switch {
	case fails && !w.escaped && !d.MayExist && w.sending() != history.Dated: // it gets the same answer as the first time
		return Result{Outcome: cmp.Or(w.findsNothing(e), ConditionFailed), Version: e.Version}, true
	case decided && result.Outcome == Unconfirmed && d.Verdict != history.AwaitBody && wr.undoneOf(w) != nil && !d.MayExist:
		return Result{Outcome: ConditionFailed, Version: e.Version}, true // it falls with the write that it was made over
	case decided, w.again != nil:
		return result, decided
	case w.escaped && fails && e.Version > w.over: // the version that has overtaken it
		return Result{Outcome: Unconfirmed, Reason: Superseded}, true
	case w.escaped:
	case fails || w.findsNothing(e) != 0:
		return Result{Outcome: cmp.Or(w.findsNothing(e), ConditionFailed), Version: e.Version}, true
	case wr.needsRoomToKeep(w, d) && !wr.shelf.CanKeepOwn():
		return Result{Outcome: NotSaved, Reason: NoRoom, Cause: KeptHere}, true
	}
	return Result{}, false
}

// findsNothing returns NotFound for the deletion of a name that has no version, and else 0.
func (w *write) findsNothing(e store.Entry) Outcome {
	if w.Delete && e.Version == 0 && !w.EvenIfUnknown {
		return NotFound
	}
	return 0
}
