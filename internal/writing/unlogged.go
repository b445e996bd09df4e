package writing

import (
	"slices"

	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/holding/life"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/order"
	"example.com/cairn/internal/store"
)

// A signed write whose log is lost has only its file left. It is saved all the same, and only its number places it among the queued writes.

// keepUnlogged is for a start.
func (wr *Writer) keepUnlogged(b store.Body) store.Body {
	b.Partner = wr.Self
	_ = wr.shelf.Update(b) // only another role can fail
	wr.unlogged = append(wr.unlogged, b)
	return b
}

// isDrawnAbove reports whether a ticket from before the loss is later than a version of the same disk. A new write's is above all that came before it.
func isDrawnAbove(t order.Ticket, version item.Version) bool {
	return t.IsNewIn(t.Run) && t.Run.ID != 0 && !t.Restore && t.From > version
}

// followsUnlogged reports whether a write is the queued correction of such a one, and that is the tip.
func (wr *Writer) followsUnlogged(w *write, over tip) bool {
	return w.queued && w.ticket.Run != wr.run && isDrawnAbove(w.ticket, over.Version) &&
		slices.ContainsFunc(wr.unlogged, func(b store.Body) bool { return wr.KeyOf(b.Index) == w.key && b.Version == over.Version })
}

// yieldToOutbox gives such a write up while it is unsaved, if the outbox has the same or its correction. A further start could not tell their order.
func (wr *Writer) yieldToOutbox(key item.Key) (yielded bool) {
	for _, b := range wr.unlogged {
		if wr.KeyOf(b.Index) != key || wr.shelf.StateOf(b.Index, b.Version) != life.Pending {
			continue
		}
		wr.shelf.Drop(b, life.Unsign)
		yielded = true
		if w := holding.First(wr.queues[key], func(w *write) bool { return w.version == b.Version }); w != nil {
			wr.finish(w, Result{Outcome: Unconfirmed, Reason: Superseded})
		}
	}
	return yielded
}
