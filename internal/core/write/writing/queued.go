package writing

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/item"
)

// A queued write is one that the outbox keeps on the disk, so that it stays in its item's queue with no client waiting.

var wasTakenBack = Result{
	Outcome: Unconfirmed, Reason: Superseded,
	Cause: "This write, or its item, was deleted while it waited in the outbox, so a repeat does nothing.",
}

// queueing is a write's part in that.
type queueing struct {
	queued   bool
	held     bool          // its file is not yet synced, so it is not tried
	id       uint64        // of its one result
	last     Result        // of its last try
	heldUpAt time.Duration // when that ended, if for a reason that holds up no other item
	hadSeen  *Seen         // when this run accepted it
}

// Accept gives a write that is to be queued its ticket and its place, or else its answer. Queue or Withdraw must follow.
func (wr *Writer) Accept(r Request) (order.Ticket, Result) {
	w, result := wr.accept(r)
	if w == nil {
		return order.Ticket{}, result
	}
	if w.held && ((r.RefuseTaken && r.IfAbsent || r.Seen != nil) && wr.isBoundToFail(w) || wr.hasLostRace(w)) {
		wr.Withdraw(r.IdempotencyKey, false)
		return order.Ticket{}, Result{Outcome: ConditionFailed}
	}
	if w.held && w.Seen != nil && w.Seen.OnlyNow {
		wr.keepSeenAsBase(w)
	}
	w.hadSeen, w.Seen = cmp.Or(w.Seen, w.hadSeen), w.Seen.OnceAccepted()
	return w.ticket, Result{}
}

// isBoundToFail judges a write's condition ahead of its turn, as if those before it had had theirs.
func (wr *Writer) isBoundToFail(w *write) bool {
	if ahead := wr.ahead(w); len(ahead) > 0 && w.ticket.IsNewIn(wr.run) && wr.missesQueued(w, ahead[len(ahead)-1]) {
		return true
	}
	over := wr.tipAhead(w)
	t := wr.judge(w, over)
	return t.verdict != order.IsTip && t.verdict != order.AwaitTip && !wr.mayBeOwn(w, over) && wr.failsAsNew(t)
}

// tipAhead returns what a write will go over if those before it have their turns.
func (wr *Writer) tipAhead(w *write) tip {
	over := wr.tip(w.key)
	for _, before := range wr.ahead(w) {
		if wr.judge(before, over).goes() {
			over = before.asTip()
		}
	}
	return over
}

// hasLostRace reports whether a new write began to arrive ahead of one whose condition the outbox has since judged without it.
// That one cannot be refused any more, so this one's condition must hold over it.
func (wr *Writer) hasLostRace(w *write) bool {
	queue := wr.queues[w.key]
	next := holding.First(queue[slices.Index(queue, w)+1:], func(other *write) bool { return other.queued })
	if next == nil || w.escaped || !w.ticket.IsNewIn(wr.run) {
		return false
	}
	unaware := next.hadSeen != nil && next.hadSeen.OnlyNow && !slices.Contains(next.hadSeen.Keys, w.IdempotencyKey)
	holds, _ := wr.meets(w, next.asTip())
	return !holds && (unaware || w.RefuseTaken && w.IfAbsent && next.IfAbsent)
}

func (wr *Writer) accept(r Request) (*write, Result) {
	yielded := (r.Inherited || r.Ticket.Seq != 0 && r.Ticket.Run != wr.run) && wr.yieldToOutbox(wr.keyOfName(r.Name), r.Ticket)
	w, result := wr.meet(r)
	if w == nil || w.queued {
		return w, result
	}
	if yielded && w.Delete { // a neighbour may have that one
		w.cancels, w.undoesSent = true, true
		wr.receipts.put(w.receipt)
	}
	if subject := wr.subjectOf(r); subject != nil && w.about == (keyHash{}) && !w.escaped {
		w.about = subject.name
		wr.receipts.put(w.receipt)
		wr.Store.Flush()
	}
	if w.queued, w.held = true, true; wr.byName[w.name] != w {
		wr.enterInOrder(w)
	}
	return w, result
}

// Queue has a write that is in the outbox saved when it can be. It ends in one Result with this id.
func (wr *Writer) Queue(id uint64, r Request) {
	w, result := wr.accept(r)
	if wr.WakeBy(wr.Now); w == nil {
		if result == wasTakenBack {
			result = Result{Outcome: Dropped}
		}
		result.ID = id
		wr.results = append(wr.results, result)
		return
	}
	w.id, w.held, wr.changed = id, false, true
	// A deletion that cannot be refused need not have succeeded first. Any write ahead of it may be the tip by then.
	seesAll := wr.isOverSeen(w, wr.tip(w.key)) && !slices.ContainsFunc(wr.ahead(w), func(p *write) bool { return !wr.isOverSeen(w, p.asTip()) })
	if w.Delete && w.IfMatch == 0 && w.After == "" && !w.IfAbsent && w.ticket.IsNewIn(wr.run) && !wr.isPassed(w) && seesAll && wr.mayEraseAhead(w) {
		wr.drop(slices.DeleteFunc(wr.ahead(w), func(p *write) bool {
			return !p.queued || p.sealed != nil || !p.mayBePassed() || !p.ticket.Before(w.ticket)
		}), w)
	}
}

// ahead returns the writes before one in its queue.
func (wr *Writer) ahead(w *write) []*write {
	queue := wr.queues[w.key]
	return slices.Clone(queue[:max(slices.Index(queue, w), 0)])
}

// drop ends the writes that a deletion leaves nothing of.
func (wr *Writer) drop(writes []*write, deletion *write) {
	for _, w := range writes {
		deletion.cancels, deletion.undoesSent = true, deletion.undoesSent || w.mayHaveLeft()
		wr.receipts.put(deletion.receipt)
		w.ending = takenBack
		wr.receipts.put(w.receipt)
		wr.withdrawBody(w)
		wr.answer(w, wasTakenBack)
		wr.finish(w, Result{Outcome: Dropped})
	}
}

// Withdraw takes a write out of the outbox, with no Result. If that is for good, its repeats do nothing. What is signed goes on.
func (wr *Writer) Withdraw(idempotencyKey string, forGood bool) Waiting {
	name, was := hashKey(idempotencyKey), wr.Waiting(idempotencyKey)
	r := wr.receiptOf(name)
	if r == nil {
		r = &receipt{name: name, at: wr.Now}
	}
	if forGood && r.ending != saved {
		r.ending = takenBack
		wr.receipts.put(r)
	}
	if w := wr.byName[name]; w != nil {
		w.queueing, wr.changed = queueing{}, true
		wr.dropWaiters(w, func(by waiter) bool { return by.drains })
	}
	return was
}

// Waiting describes a write that is in the outbox.
func (wr *Writer) Waiting(idempotencyKey string) (state Waiting) {
	name := hashKey(idempotencyKey)
	r, w := wr.receiptOf(name), wr.byName[name]
	if r == nil {
		return state
	}
	repeats := r.ticket.Kind == order.Dated || r.ticket.Kind == order.Guessed
	state = Waiting{MayBeSaved: repeats || r.version != 0 || wr.mayBeForgotten(r), UndoesSent: r.undoesSent, FollowsQueued: r.about != keyHash{}, Followed: r.followed, MetAt: r.at}
	if r.ending == saved {
		state.Saved = r.version
	}
	if w == nil {
		return state
	}
	if state.Timing, state.Last = w.timing, w.last; w.last.Outcome == 0 {
		state.Last = wr.stuck
	}
	state.MayBeSaved = state.MayBeSaved || w.last.Reason == InProgress
	state.MayBeRefused = w.IsConditional() || repeats || state.FollowsQueued
	state.UndoesSent = state.UndoesSent || w.Delete && slices.ContainsFunc(wr.ahead(w), func(p *write) bool { return !p.Delete && p.mayHaveLeft() })
	return state
}

// mayBeForgotten reports whether a run that this disk has forgotten may have saved a write. The signs are a folder that
// has been copied since the write came, and a version that this disk has not signed where the write's would lie.
func (wr *Writer) mayBeForgotten(r *receipt) bool {
	if r.ticket.Seq == 0 || r.ticket.Run == wr.run {
		return false
	}
	t := wr.tip(r.key)
	return r.ticket.Latest <= wr.Store.WholeSince() && wr.Store.WholeSince() > 0 || t.Version >= r.ticket.From && (t.receipt == nil || t.receipt.version == 0)
}

// endQueued gives a queued write its result, once the disk has what its repeats will be answered from.
func (wr *Writer) endQueued(w *write, result Result) {
	if !w.queued || w.held {
		return
	}
	if w.ending == open && result.Outcome != Saved && result.Outcome != Unconfirmed {
		w.ending = refused
		wr.receipts.put(w.receipt)
	}
	result.ID = w.id
	wr.AfterFlush(func(error) { wr.results = append(wr.results, result) })
}

// lastQueued returns an item's last queued write, or nil.
func (wr *Writer) lastQueued(key item.Key) *write {
	for _, w := range slices.Backward(wr.queues[key]) {
		if w.queued {
			return w
		}
	}
	return nil
}

// subjectOf returns the queued write that a follow-up is about, or nil. Ahead of that, it would pass for one about the version before.
// Only a deletion follows a deletion.
func (wr *Writer) subjectOf(r Request) *write {
	if last := wr.lastQueued(wr.keyOfName(r.Subject)); last != nil && (!last.Delete || r.Delete) {
		return last
	}
	return nil
}
