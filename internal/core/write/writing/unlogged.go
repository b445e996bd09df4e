package writing

import (
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// A signed write whose log is lost has only its file left. It is saved all the same, and its number stands in for its ticket.

const unloggedNotes = "unlogged/"

func unloggedNote(key item.Key, version item.Version) string {
	return holding.NoteName(unloggedNotes, holding.VersionID{Key: key, Version: version})
}

func (wr *Writer) isUnlogged(key item.Key, version item.Version) bool {
	return wr.Store.Note(unloggedNote(key, version)) != nil
}

// keepUnlogged is for the start after that loss.
func (wr *Writer) keepUnlogged(b store.Body) store.Body {
	wr.Store.SetNote(unloggedNote(wr.KeyOf(b.Index), b.Version), []byte{1})
	b.Partner = wr.Self
	_ = wr.shelf.Update(b) // only another role can fail
	return b
}

// recallUnlogged is for every start. It has new tickets drawn above those writes, and forgets the ones that are gone.
func (wr *Writer) recallUnlogged() {
	for note := range wr.Store.Notes(unloggedNotes) {
		id, _ := holding.ParseNoteName(unloggedNotes, note)
		if wr.shelf.Find(id).Version == 0 {
			wr.Store.SetNote(note, nil)
		} else if last := wr.receipts.last[id.Key]; last.From < id.Version {
			last.From = id.Version
			wr.receipts.last[id.Key] = last
		}
	}
}

// isDrawnAbove reports whether a ticket is later than a version of the same disk. A new write's is above all that came before it.
func isDrawnAbove(t order.Ticket, version item.Version) bool {
	return t.IsNewIn(t.Run) && t.Run.ID != 0 && !t.Restore && t.From > version
}

// followsUnlogged reports whether a write is the correction of such a one, and that is the tip.
func (wr *Writer) followsUnlogged(w *write, over tip) bool {
	return isDrawnAbove(w.ticket, over.Version) && wr.isUnlogged(w.key, over.Version)
}

// yieldToOutbox gives such a write up while it is unsaved, for one from the outbox that is the same, or could not be proven later.
func (wr *Writer) yieldToOutbox(key item.Key, queued order.Ticket) (yielded bool) {
	for note := range wr.Store.Notes(unloggedNotes) {
		id, _ := holding.ParseNoteName(unloggedNotes, note)
		b := wr.shelf.Find(id)
		if id.Key != key || b.Role != store.Pending || isDrawnAbove(queued, b.Version) {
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
