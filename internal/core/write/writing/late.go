package writing

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/item"
)

// A try that has been held up on its way proves no order by its arrival, so it erases no write that it may have missed.

// noteLateness follows a write's first ticket. Its head may have shown as much already.
func (wr *Writer) noteLateness(known *receipt, r Request) {
	t := known.ticket
	if t.Restore || r.IfMatch != 0 || r.After != "" || r.Seen != nil { // it says what it may go over
		return
	}
	switch {
	case wasHeldUp(r, t):
		known.heldUp, known.late = true, known.late || wr.missedWhileHeld(known.key, r, t)
	case t.Kind == order.First && r.SentOver != 0 && !r.Stalled && !r.Reckoned: // in a stall, the look at the tip may have failed
		known.late = known.late || wr.hasOldBase(known.key, r, t)
	}
}

// wasHeldUp reports whether a try seems to have been sent long after its client's look at the tip, or in another disk's time.
func wasHeldUp(r Request, t order.Ticket) bool {
	return r.LookedAt != 0 && (t.Kind == order.First || t.Kind == order.Dated) && (r.LookedAt+ageError < t.Earliest || isOtherDisksTime(r, t))
}

func isOtherDisksTime(r Request, t order.Ticket) bool { return r.LookedAt > t.Latest+ageError }

// missedWhileHeld reports whether an item has a write that such a try's base lacks. With no look, one from before its sending does not count.
func (wr *Writer) missedWhileHeld(key item.Key, r Request, t order.Ticket) bool {
	cameBefore := func(latest time.Duration) bool { return r.Reckoned && !isOtherDisksTime(r, t) && latest < r.LookedAt }
	missed := func(other *receipt) bool { return r.lacks(other) && !cameBefore(other.ticket.Latest) }
	tip := wr.tip(key)
	return slices.ContainsFunc(wr.queues[key], func(w *write) bool { return missed(w.receipt) }) ||
		r.SentOver < tip.Version && (!tip.isSignedHere() && !cameBefore(tip.Latest) || wr.receipts.hasSaved(key, missed))
}

// hasOldBase reports whether a first try's base lacks a write that Tip had been giving for longer than a request may take.
// That of a writer which only races another does not.
func (wr *Writer) hasOldBase(key item.Key, r Request, t order.Ticket) bool {
	missed := func(other *receipt) bool { return r.lacks(other) && other.inTipAt+ageError < t.Earliest }
	return slices.ContainsFunc(wr.queues[key], func(w *write) bool { return w.isInTip() && missed(w.receipt) }) ||
		r.SentOver < wr.Highest(key) && wr.receipts.hasSaved(key, missed)
}

// lacks reports whether a request's base is below another write.
func (r *Request) lacks(other *receipt) bool {
	named := r.SentOver >= other.ticket.Ceiling() || other.version != 0 && r.SentOver >= other.version
	return !named && other.ticket.Run.ID != 0
}

// hasMissed reports whether a write at its turn may be older than the tip. The disk may have heard of that only since the write came.
func (w *write) hasMissed(over tip) bool {
	isNews := !over.isSignedHere() && over.Version > w.ticket.Base
	return (w.late || w.heldUp && isNews) && w.SentOver < over.Version // or what it had missed has not been saved
}
