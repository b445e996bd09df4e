package writing

import (
	"slices"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/order"
)

// isLate reports whether a first try has been held up on its way, so that its arrival proves no order. Its base was the
// tip just before it was sent, and yet lacks a write that Tip had been giving for longer than a request may take.
// Writers that only race each other miss no such write, and one with such a condition says what it may go over.
func (wr *Writer) isLate(key item.Key, r Request, t order.Ticket) bool {
	if t.Kind != order.First || t.Restore || r.SentOver == 0 || r.IfMatch != 0 || r.IfAbsent || r.After != "" || r.Seen != nil {
		return false
	}
	if r.Stalled { // so the look at the tip may have failed
		return false
	}
	missed := func(other *receipt) bool {
		named := r.SentOver >= other.ticket.Ceiling() || other.version != 0 && r.SentOver >= other.version
		return !named && other.ticket.Run.ID != 0 && other.inTipAt+ageError < t.Earliest
	}
	return slices.ContainsFunc(wr.queues[key], func(w *write) bool { return w.isInTip() && missed(w.receipt) }) ||
		r.SentOver < wr.Highest(key) && wr.receipts.first(func(other *receipt) bool { return other.key == key && other.ending == saved && missed(other) }) != nil
}
