package writing

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/item"
)

// A request with a key may have been held up or sent again, for any length of time and with no sign of that.
// So it erases only what it names. Whatever else is on top at its turn is kept beside it, as a conflict.

// isPlain reports whether a request is an overwrite, of whatever its item has at its turn.
func (r *Request) isPlain() bool { return r.IdempotencyKey == "" || r.Keyless }

// lacksBase reports whether a request must be refused, since it names nothing and its item exists.
func (wr *Writer) lacksBase(r Request) bool {
	key := wr.keyOfName(r.Name)
	exists := wr.tip(key).exists
	if queue := wr.queues[key]; len(queue) > 0 {
		exists = !queue[len(queue)-1].Delete
	}
	return exists && r.NoBase && r.IfMatch == 0 && !r.IfAbsent && r.After == "" && r.Seen == nil
}

// noteBase keeps what a write was made over, since a restart or a repeat may bring it back without that.
// An overwrite stays one, though its repeat has a key. So do the writes that formats 1 to 3 have queued, which have no bases.
func (known *receipt) noteBase(r Request, isFirstMet bool) {
	if (isFirstMet || known.hasBase || r.Ticket.Seq != 0 && r.SentOver != 0) && !r.isPlain() && known.ticket.Run.ID != 0 {
		known.hasBase, known.base = true, cmp.Or(known.base, max(r.SentOver, r.IfMatch))
	}
}

// keepSeenAsBase is for a write whose condition ends as it is queued. It is no overwrite from then on, and erases no more than that has named.
func (wr *Writer) keepSeenAsBase(w *write) {
	over := wr.tipAhead(w)
	if w.missed = !wr.mayErase(w, over); !w.hasBase || !w.missed {
		if w.hasBase, w.base = true, over.Version; over.Version == 0 && over.Ticket != nil {
			w.base = over.Ticket.Ceiling()
		}
	}
	wr.receipts.put(w.receipt)
	wr.Store.Flush()
}

// mayErase reports whether a write names a tip, or need not.
func (wr *Writer) mayErase(w *write, t tip) bool {
	switch holds, names := wr.meets(w, t); {
	case holds && names, t.isNothing(), w.ticket.Restore && t.Deleted:
		return true
	case w.Seen != nil:
		return wr.namesSeen(w, t)
	case w.missed:
		return false
	}
	return !w.hasBase || wr.standsFor(w.base, w.receipt, t) || wr.standsFor(w.SentOver, w.receipt, t)
}

// isNothing is true too for a deletion that has made no version.
func (t tip) isNothing() bool {
	return t.Version == 0 && (t.receipt == nil || t.receipt.ending == emptied)
}

// standsFor reports whether a number names a tip. One that Tip gave for a waiting write also names those that were
// saved or waiting before it, since one of them is left on top if that write is never saved.
func (wr *Writer) standsFor(base item.Version, by *receipt, t tip) bool {
	if base == 0 || t.Is(base) {
		return base != 0
	}
	r := wr.receipts.first(func(r *receipt) bool { return r.isUnsavedBase(base, by) })
	return r != nil && (t.Ticket != nil && t.Ticket.Seq < r.ticket.Seq && t.receipt.joinedAt < r.ticket.Seq || wr.standsFor(r.ticket.Base, r, t))
}

// noteJoining is for a write that comes into its queue. Later ones may have been given as the tip while it was not there.
func (wr *Writer) noteJoining(r *receipt) {
	if wr.receipts.last[r.key].Seq <= r.ticket.Seq {
		return
	}
	for _, later := range wr.receipts.recent {
		if later.key == r.key && later.ticket.Seq > max(r.ticket.Seq, r.joinedAt) && (later.wasTip || later.ticket.Run != wr.run) {
			r.joinedAt = later.ticket.Seq
		}
	}
	wr.receipts.put(r)
}

func (r *receipt) isUnsavedBase(base item.Version, of *receipt) bool {
	return r.key == of.key && r.ending != saved && r.ticket.Seq < of.ticket.Seq && base != 0 && (r.ticket.Ceiling() == base || r.version == base)
}

// mayEraseAhead reports whether a deletion names the last of the writes ahead of it, and none of those has to keep what it goes over.
func (wr *Writer) mayEraseAhead(w *write) bool {
	ahead, over := wr.ahead(w), wr.tip(w.key)
	for _, before := range ahead {
		if t := wr.judge(before, over); t.misses {
			return false
		} else if t.goes() {
			over = before.asTip()
		}
	}
	return len(ahead) == 0 || wr.mayErase(w, ahead[len(ahead)-1].asTip())
}

// doubtOf says which displaced versions a saved write may be earlier than, whenever it arrived. One that was made
// over a write of its own run is later than all that came before.
func (wr *Writer) doubtOf(r *receipt) (d order.Doubt) {
	over := wr.receipts.byVersion[holding.VersionID{Key: r.key, Version: r.over}]
	followsOwnRun := r.sawOver && over != nil && over.ticket.Run == r.ticket.Run
	if d.HeldUp = r.missed || r.hasBase && !r.ticket.Restore && !followsOwnRun || wr.inheritsConflict(r); d.HeldUp {
		if d.Except = slices.Clone(r.settles); !r.missed || r.base != r.over { // a condition goes before a base
			d.Except = append(d.Except, r.base)
		}
	}
	return d
}

// inheritsConflict reports whether a write follows one that made a conflict, and was sent before anybody could know of that.
func (wr *Writer) inheritsConflict(r *receipt) bool {
	for past := r; past != nil && past.over < past.version; past = wr.receipts.byVersion[holding.VersionID{Key: r.key, Version: past.over}] {
		if past.missed {
			return wr.shelf.Notices.States[holding.VersionID{Key: r.key, Version: past.over}] == holding.Kept && !slices.Contains(r.settles, past.over)
		}
	}
	return false
}
