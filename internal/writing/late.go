package writing

import (
	"slices"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/order"
)

// isLate reports whether a try has been held up on its way past another write, so that its arrival proves no order. Its base was the
// tip just before it was sent. Either that look is older than a request may take, or the base lacks a write that Tip had been giving
// for so long. Writers that only race each other show neither, and one with a condition says what it may go over.
func (wr *Writer) isLate(key item.Key, r Request, t order.Ticket) bool {
	heldUp := wasHeldUp(r, t)
	if t.Restore || r.IfMatch != 0 || r.IfAbsent && !heldUp || r.After != "" || r.Seen != nil {
		return false
	}
	if !heldUp && (t.Kind != order.First || r.SentOver == 0 || r.Stalled) { // in a stall, the look at the tip may have failed
		return false
	}
	missed := func(other *receipt) bool {
		named := r.SentOver >= other.ticket.Ceiling() || other.version != 0 && r.SentOver >= other.version
		return !named && other.ticket.Run.ID != 0 && (heldUp || other.inTipAt+ageError < t.Earliest)
	}
	if slices.ContainsFunc(wr.queues[key], func(w *write) bool { return (heldUp || w.isInTip()) && missed(w.receipt) }) {
		return true
	}
	return r.SentOver < wr.Highest(key) &&
		(heldUp && wr.tip(key).Ticket == nil || wr.receipts.first(func(other *receipt) bool { return other.key == key && other.ending == saved && missed(other) }) != nil)
}

// wasHeldUp reports whether a try seems to have been sent long after its client's look at the tip, or in another disk's time.
func wasHeldUp(r Request, t order.Ticket) bool {
	return r.LookedAt != 0 && (t.Kind == order.First || t.Kind == order.Dated) && (r.LookedAt+ageError < t.Earliest || r.LookedAt > t.Latest+ageError)
}
