package writing

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// A write is judged here when its turn has come, and waits, ends or goes ahead.

const (
	// recoverFirst is how long a write waits for the version that it will replace.
	recoverFirst = 3 * time.Second
	// newsWithin is how soon a device has the news of its whole island.
	newsWithin = time.Minute
)

// turn is the write of an item that is next, and the ruling on it.
type turn struct {
	*write
	tip      tip
	verdict  order.Verdict
	holds    bool     // its conditions do
	namesTip bool     // its request says that it was made over that very one
	misses   bool     // it goes beside the tip, which it does not name
	passed   []*write // the writes ahead of it, which it spares the air
}

func (t turn) goes() bool { return t.holds && (t.verdict == order.Over || t.verdict == order.Beside) }

// isAnnounced reports whether the news tells of a signed write. Its receipt may still be lacking, and its keeper may have left.
func (t turn) isAnnounced() bool { return t.sealed != nil && t.verdict == order.IsTip }

// passesTip reports whether the tip is such a write, which this one passes. So its body is here, though it is not held.
func (t turn) passesTip() bool {
	return len(t.passed) > 0 && t.passed[0].sealed != nil && t.passed[0].sealed.Version == t.tip.Version
}

// keepsTip reports whether a write goes beside the tip, and whether that is for not naming it. One that is signed is not judged again, so its commit tells.
func (t turn) keepsTip() (keeps, misses bool) {
	if t.sealed == nil || t.tip.Commit == nil {
		return t.verdict == order.Beside, t.misses
	}
	return !t.sealed.Follows(t.tip.Commit) && !t.sealed.Passes(history.MarkOf(t.tip.Commit)), t.missed
}

func (wr *Writer) judge(w *write, over tip) turn {
	t := turn{write: w, tip: over, verdict: order.Over, holds: true}
	switch {
	case w.sealed == nil && w.ending == saved && over.Version == w.version && wr.LacksHighest(w.key):
		t.verdict = order.AwaitTip
	case w.sealed == nil && w.ending == saved, w.sealed != nil && over.Version == w.sealed.Version:
		t.verdict = order.IsTip
	case w.sealed != nil && over.Version > w.sealed.Version, w.again != nil && over.Version > w.over:
		t.verdict = order.Superseded
	case w.sealed == nil && w.again == nil:
		judged := w.forOrder()
		judged.Follows = wr.unsavedBase(w, over)
		t.holds, judged.Names = wr.meets(w, over)
		judged.Names = judged.Names || wr.followsUnlogged(w, over)
		t.namesTip = judged.Names || w.SentOver != 0 && w.SentOver == over.Version
		judged.Replaced = wr.isPassed(w) || !t.namesTip && wr.isOvertaken(w, over.Commit) || !judged.Names && wr.isBeforeOutranked(w, over)
		t.verdict = order.Judge(wr.run, judged, over.Tip)
		if t.verdict == order.Unordered && wr.isBeforeBase(w, over) {
			t.verdict = order.Superseded
		}
		if t.misses = t.goes() && !wr.mayErase(w, over); t.misses {
			t.verdict = order.Beside
		}
	}
	return t
}

func (w *write) forOrder() order.Write {
	return order.Write{Mark: w.mark(), Ticket: w.ticket, Since: w.since, Creates: w.IfAbsent, Repeat: w.repeat, Queued: w.queued && w.timing.Trust != history.SetBack}
}

// turnOf returns the first write of an item's queue, or one that would go ahead once those before it had, and need not wait for that.
func (wr *Writer) turnOf(key item.Key) turn {
	queue := wr.queues[key]
	// A deletion that has passed them may be known from the news first. They end with it, and are not judged against it.
	if w := holding.First(queue, func(w *write) bool { return w.Delete && w.sealed != nil && w.sealed.Version == wr.Highest(key) }); w != nil {
		return wr.judge(w, wr.tip(key))
	}
	first := wr.judge(queue[0], wr.tip(key))
	stranded := first.isAnnounced() && first.roomless
	if !stranded && (!first.goes() || !first.roomless && !slices.ContainsFunc(queue[1:], func(w *write) bool { return w.Delete })) {
		return first
	}
	last, passed := first, []*write{first.write}
	for _, w := range queue[1:] {
		if !last.mayBePassed() || w.held {
			break
		}
		next := wr.judge(w, last.asTip())
		if !next.goes() || next.misses {
			break
		}
		if w.Delete || !slices.ContainsFunc(passed, func(p *write) bool { return !wr.makesWayFor(p, w) }) {
			if stranded { // which is the tip already
				next.tip, next.passed = first.tip, passed
				next.tip.Commit = &first.sealed.Commit
				return next
			}
			// A plain overwrite names the version that a write which it passes has missed.
			keeps, misses := first.keepsTip()
			overwrites := misses && !w.hasBase && !w.IsConditional() && w.Seen == nil && wr.judge(w, first.tip).verdict == order.Over
			if next.tip, next.passed = first.tip, passed; keeps && !overwrites {
				next.verdict, next.misses = order.Beside, misses
			}
			return next
		}
		last, passed = next, append(passed, w)
	}
	return first
}

// makesWayFor reports whether a signed write that has found no room lets a smaller one go first. It is never given up,
// and would hold up its item for good. Only a plain edit does, of which the later one leaves nothing, or one that the news has on top already.
func (wr *Writer) makesWayFor(w, later *write) bool {
	if !w.roomless || w.sealed == nil || later.size() >= w.size() {
		return false
	} else if w.sealed.Version == wr.Highest(w.key) {
		return true
	} else if w.queued || w.sealed.IsRestored() {
		return false
	}
	head := wr.head(w.key)
	return wr.Highest(w.key) == 0 || head != nil && head.Version == wr.Highest(w.key) && w.sealed.Follows(head)
}

func (w *write) size() int {
	if w.sealed != nil {
		return w.sealed.Size
	}
	return w.Bytes()
}

// mayBePassed is false for a write that a client waits for, or that a neighbour is taking.
func (w *write) mayBePassed() bool {
	taken := w.sealed != nil && w.placement != nil && w.placement.Ticket != 0
	return !w.Delete && w.again == nil && !w.held && !w.flushing && !taken && !slices.ContainsFunc(w.waiters, func(by waiter) bool { return !by.drains })
}

// advance does what is due for an item's queue.
func (wr *Writer) advance(key item.Key) {
	queue := wr.queues[key]
	if !slices.ContainsFunc(queue, (*write).isDriven) || slices.ContainsFunc(queue, func(w *write) bool { return w.flushing }) ||
		slices.ContainsFunc(wr.unread, func(b store.Body) bool { return wr.KeyOf(b.Index) == key }) {
		return
	}
	t := wr.turnOf(key)
	for _, other := range queue {
		if other != t.write {
			wr.stopPlacing(other)
		}
	}
	if wr.trying == nil && t.queued && !t.held && !wr.awaitsSubject(t) { // a direct write has made way for it
		wr.changed = true
		wr.WakeBy(wr.Now + PollEvery)
	}
	if w := wr.trying; w != nil && w.key == key && w != t.write { // news has changed whose turn it is
		wr.changed = true
	}
	switch {
	case !t.isDriven() || wr.awaitsSubject(t) || wr.Now < t.notBefore || wr.awaitsCard(t.write):
	case !wr.prepare(t):
		t.behindAt = wr.Now
	case !wr.hasChunks(t.write):
	case t.placement != nil || wr.mayPlace(t.write) && wr.startPlacing(t.write):
		wr.stepPlacing(t)
	}
}

// awaitsSubject reports whether a write, or one that it passes, follows up a write that is still queued.
func (wr *Writer) awaitsSubject(t turn) bool {
	waits := func(w *write) bool { return wr.byName[w.about] != nil }
	return waits(t.write) || slices.ContainsFunc(t.passed, waits)
}

// isDriven is false for a queued write between its tries.
func (w *write) isDriven() bool { return len(w.waiters) > 0 || w.sealed != nil || !w.queued }

// awaitsCard holds an unsigned write back while the version that it replaces is here, but the card does not give it. It would be written over unseen.
func (wr *Writer) awaitsCard(w *write) bool {
	if !wr.lacksReplaced(w) {
		return false
	}
	w.behindAt, w.notBefore = wr.Now, wr.Now+holding.UrgentRetry
	wr.WakeBy(w.notBefore)
	return true
}

func (wr *Writer) lacksReplaced(w *write) bool {
	held := wr.HeldOf(w.key)
	needsBody := w.PlaceOver != nil && w.KeepPlace || w.After != ""
	return w.sealed == nil && held.Version != 0 && (wr.shelf.Commit(held) == nil || needsBody && wr.shelf.Read(held) == nil)
}

// prepare ends a write whose fate is already decided, and reports whether it can go on.
func (wr *Writer) prepare(t turn) bool {
	switch w := t.write; {
	case w.sealed != nil && t.verdict == order.IsTip && w.sealed == w.receipted: // this disk has yet to pin it whole
		wr.settle(w)
	case w.sealed != nil && t.verdict == order.IsTip && w.placement != nil && wr.placer.AskIfStored(w.placement): // news is unsigned, and so no receipt
	case w.sealed != nil && t.verdict == order.Superseded:
		wr.overtake(w)
	case w.sealed != nil:
		return wr.Host.LevelIn(w.key) && !wr.Host.Twin()
	case wr.Host.Twin():
		wr.putOff(w, Result{Outcome: NotSaved, Reason: Twin})
	case !wr.Host.LevelIn(w.key):
		w.awaitTipFrom(wr.Now)
		return wr.Host.Alone() // then it calls out, in case somebody has just arrived
	case w.again == nil && (wr.awaitsRecall(w) || wr.awaitsTip(t) || wr.awaitsEarlierWrites(t)):
	case t.verdict == order.IsTip && wr.isUnsynced(w.key): // it is not saved until it is synced here too
		wr.Store.Flush()
	default:
		return !wr.conclude(t)
	}
	return false
}

// awaitTipFrom starts the wait for the version that a write will replace, and leaves time to save it.
func (w *write) awaitTipFrom(now time.Duration) {
	for _, waiting := range w.waiters {
		w.recoverBy = max(w.recoverBy, now+min(recoverFirst, (waiting.deadline-now)*3/5))
	}
}

// mayLearn reports whether a write lacks a proof that the neighbours may yet bring: the tip's commit, a better age of it, or the write's base.
func (wr *Writer) mayLearn(t turn) bool {
	lacksNews := t.tip.Guess != 0 && t.since != order.Unknown || t.tip.Version < t.ticket.Base
	return wr.mayBeOwn(t.write, t.tip) || t.verdict == order.AwaitTip || t.verdict == order.Unordered && lacksNews && wr.Now < wr.aloneAt+newsWithin
}

// awaitsTip holds an unsigned write back for a while, to fetch the version that it will replace.
// Where only that or the news can settle it, it waits for as long as its client does.
func (wr *Writer) awaitsTip(t turn) (waits bool) {
	w, lacks := t.write, wr.LacksHighest(t.key) && !t.passesTip()
	last := wr.queues[w.key][len(wr.queues[w.key])-1]
	holdsUpNew := w.heldUpAt != 0 && last.ticket.IsNewIn(wr.run) && !wr.mayBeOwn(last, t.tip)
	switch {
	case wr.mayLearn(t) && len(w.waiters) > 0 && !holdsUpNew:
		for _, waiting := range w.waiters {
			w.recoverBy = max(w.recoverBy, waiting.deadline)
		}
	case wr.cardWithholdsTip(w):
		w.awaitTipFrom(wr.Now)
	case !lacks || wr.Now >= w.recoverBy || wr.Host.Alone():
		return false
	}
	wr.stopPlacing(w)
	if i, _ := wr.Store.Find(w.key); lacks && w.hurriedTo < w.recoverBy && !wr.Host.Alone() {
		w.hurriedTo = w.recoverBy
		wr.Emit(holding.Hurry{Index: i, Deadline: w.recoverBy})
	}
	return true
}

// cardWithholdsTip reports whether a failing card has taken the version that an awaited write replaces. That can neither be read nor
// fetched until the card works again, so the wait for it begins only then.
func (wr *Writer) cardWithholdsTip(w *write) bool {
	failure := wr.Store.Failure()
	if failure == nil || disk.IsFull(failure) || w.sealed != nil || len(w.waiters) == 0 || !wr.LacksHighest(w.key) {
		return false
	}
	i, _ := wr.Store.Find(w.key)
	return wr.Store.Misses(i, wr.Highest(w.key))
}

// isUnsynced reports whether the disk has yet to take what this device holds of an item.
func (wr *Writer) isUnsynced(key item.Key) bool {
	i, known := wr.Store.Find(key)
	return known && wr.Store.Writing(i)
}

// conclude ends an unsigned write that must not go ahead, and reports whether it was one.
func (wr *Writer) conclude(t turn) bool {
	w, result := t.write, Result{Outcome: ConditionFailed, Version: t.tip.Version}
	findsNothing := w.Delete && t.tip.Version == 0 && !w.EvenIfUnknown && !w.escaped && !w.undoesSent &&
		!slices.ContainsFunc(t.passed, func(p *write) bool { return p.mayHaveLeft() })
	// No disk can tell that it is its owner's first. So the deletion of a name that its client has written or seen is signed.
	mayExist := w.cancels || len(t.passed) > 0 || w.SentOver != 0
	failsAsNew := wr.failsAsNew(t)
	switch {
	case w.ending == saved:
		result = w.asSaved()
	case t.verdict == order.IsTip:
		result = wr.foundAsTip(w, t.tip)
	case t.verdict == order.Superseded && !failsAsNew, w.escaped && !t.holds:
		result = Result{Outcome: Unconfirmed, Reason: Superseded}
	case (t.verdict == order.Unordered || t.verdict == order.AwaitTip) && !failsAsNew:
		result = Result{Outcome: Unconfirmed, Reason: OrderUnknown, Cause: NoProof}
	case findsNothing && t.holds && t.undoesCreation():
		wr.drop(t.passed, w)
		w.ending, result = emptied, Result{Outcome: Emptied}
		wr.receipts.put(w.receipt)
	case findsNothing && w.After == "" && !(t.holds && mayExist):
		result = Result{Outcome: NotFound}
	case t.holds:
		return false
	}
	wr.finish(w, result)
	return true
}

func (wr *Writer) foundAsTip(w *write, t tip) Result {
	w.ending = found
	wr.receipts.put(w.receipt)
	return Result{Outcome: Saved, Version: t.Version, Created: w.created}
}

// undoesCreation reports whether a deletion could only ever remove an item that the writes ahead of it would make.
func (t turn) undoesCreation() bool {
	return t.After != "" && len(t.passed) > 0 && t.passed[0].IfAbsent && !slices.ContainsFunc(t.passed[1:], func(p *write) bool { return p.After == "" })
}

// failsAsNew reports whether a write may be told that its condition has failed. That says that nothing changed, which is not known of one that may have been saved before.
func (wr *Writer) failsAsNew(t turn) bool {
	return !t.holds && !t.escaped && (t.ticket.IsNewIn(wr.run) || t.ticket.Kind == order.Undated) && !wr.isPassed(t.write)
}

// isPassed reports whether a write has been saved, or dropped, and is not the held version.
func (wr *Writer) isPassed(w *write) bool {
	return wr.shelf.Replaced(w.key, w.mark()) || wr.shelf.Outranked(w.key, w.mark())
}
