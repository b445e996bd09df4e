package writing

import (
	"slices"

	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/order"
)

// isLate reports whether a first try has been held up on its way, so that its arrival proves no order. Its base was the
// tip just before it was sent, and yet lacks a write that Tip had been giving for longer than a request may take.
// Writers that only race each other miss no such write, and one with a condition says for itself what it may go over.
func (wr *Writer) isLate(key item.Key, r Request, t order.Ticket) bool {
	if t.Kind != order.First || t.Restore || r.SentOver == 0 || r.IsConditional() || r.Seen != nil {
		return false
	}
	if wr.Now > t.Latest+order.AtOnce { // the owner was slow, so the look at the tip may have failed
		return false
	}
	missed := func(other *receipt) bool {
		named := r.SentOver >= other.ticket.Ceiling() || other.version != 0 && r.SentOver >= other.version
		return !named && other.ticket.Run.ID != 0 && other.inTipAt+ageError < t.Earliest
	}
	top := wr.receipts.byVersion[holding.VersionID{Key: key, Version: wr.Highest(key)}]
	return top != nil && missed(top) || slices.ContainsFunc(wr.queues[key], func(w *write) bool { return w.isInTip() && missed(w.receipt) })
}
