package writing

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// longestGuess keeps sums of times from overflowing.
const longestGuess = store.Guess(50 * 365 * 24 * time.Hour / time.Millisecond)

// tip is what a write is judged against, and its conditions too.
type tip struct {
	order.Tip
	exists  bool
	receipt *receipt // of its write, or nil
}

// tip returns an item's highest version. If it has none, a deletion that needed none stands for that.
func (wr *Writer) tip(key item.Key) (t tip) {
	i, known := wr.Store.Find(key)
	if !known || wr.Store.Entry(i).Version == 0 {
		if r := wr.receipts.emptied[key]; r != nil {
			t.Deleted, t.Ticket, t.receipt = true, &r.ticket, r
		}
		return t
	}
	e := wr.Store.Entry(i)
	t.Tip = order.Tip{
		Version: e.Version, Deleted: e.Deleted, Same: item.SameAsOf(wr.Store.Type(i)),
		At: e.SavedAt, Guess: time.Duration(min(wr.Store.Guess(i), longestGuess)) * time.Millisecond,
	}
	t.Latest = t.At + t.Guess
	if held := wr.HeldOf(key); held.Version == t.Version {
		t.Latest = wr.shelf.Latest(held)
	}
	t.exists, t.receipt = !e.Deleted, wr.receipts.byVersion[holding.VersionID{Key: key, Version: e.Version}]
	if head := wr.head(key); head != nil && head.Version == t.Version {
		// A repeat's ticket says less than the age of a version that another disk has signed.
		if t.Commit, t.receipt = head, wr.receipts.byMark[head.Mark]; t.receipt != nil && t.receipt.version == 0 && t.receipt.mayHaveLeft() {
			return t
		}
	}
	if t.receipt != nil {
		t.Ticket = &t.receipt.ticket
	}
	return t
}

// asTip returns the tip that a write will be once it is saved. Only its ticket tells its time.
func (w *write) asTip() tip {
	return tip{order.Tip{Version: w.version, Deleted: w.Delete, Ticket: &w.ticket, At: w.timing.At, Guess: -order.Unknown}, !w.Delete, w.receipt}
}

// meets reports whether a write's conditions hold over a tip, and whether they name that very one.
func (wr *Writer) meets(w *write, t tip) (holds, names bool) {
	if about := wr.receiptOf(w.about); about != nil && about.ending != saved && about.ending != found && wr.byName[w.about] == nil {
		return false, false
	}
	for {
		switch {
		case w.After != "":
			names = wr.isWriteOf(w.After, w, t)
			holds = names
		case w.IfMatch != 0:
			names = t.exists && (t.Version == w.IfMatch || slices.Contains(w.OrMatch, t.Version))
			holds = names
		default:
			holds = !(w.IfAbsent && t.exists || w.IfPresent && !t.exists && !w.cancels)
		}
		holds = holds && wr.isOverSeen(w, t)
		// A write that was signed cannot be called back, and must not get its correction refused.
		r := t.receipt
		if holds || r == nil || r.ending != takenBack || r.version == 0 {
			return holds, names
		}
		t = tip{order.Tip{Version: r.over}, !r.created, wr.receipts.byVersion[holding.VersionID{Key: r.key, Version: r.over}]}
	}
}

// isWriteOf reports whether a tip is the write that w names by its key. Without a receipt, only the tip's body can tell.
func (wr *Writer) isWriteOf(key string, w *write, t tip) bool {
	name := hashKey(key)
	if r := wr.receiptOf(name); r != nil && (r == t.receipt || r.version != 0 && r.version == t.Version && r.key == 0) {
		return true
	}
	if resumed := holding.First(wr.queues[w.key], func(other *write) bool { return other.receipt == t.receipt && other.sealed != nil }); resumed != nil && resumed.sealed.Mark == markOf(name, resumed.request) {
		return true
	}
	if t.Commit != nil && w.tipRead != t.Version {
		if s := wr.shelf.Read(wr.HeldOf(w.key)); s != nil {
			w.tipRead, w.tipRequest = t.Version, identity(w.key, s.Deleted, s.Body(), s.List())
		}
	}
	return t.Commit != nil && w.tipRead == t.Version && t.Commit.Mark == markOf(name, w.tipRequest)
}

// namedBase returns the number of what a request's condition says that it was made over, or 0.
// A version that the owner does not know counts only as far as the clock bears it out, since later writes go above it.
func (wr *Writer) namedBase(r Request) item.Version {
	key := wr.keyOfName(r.Name)
	if after := wr.receiptOf(hashKey(r.After)); r.After != "" && after != nil && after.key == key {
		return cmp.Or(after.version, after.ticket.Ceiling())
	}
	if highest := wr.Highest(key); slices.Contains(r.OrMatch, highest) || r.IfMatch == highest {
		return highest
	} else if named := r.highestNamed(); named > highest && order.IsPast(named, wr.Wall) {
		return named
	}
	return 0
}

func (r *Request) highestNamed() item.Version {
	if r.Seen == nil {
		return r.IfMatch
	}
	return slices.Max(append([]item.Version{r.IfMatch}, r.Seen.Versions...))
}

// Tip returns the number that stands for an item's last write, saved or not, or 0.
func (wr *Writer) Tip(name string) item.Version {
	key := wr.keyOfName(name)
	number := wr.Highest(key)
	for _, w := range wr.queues[key] {
		w.wasTip = true
		// It gives only what is synced, or a crash would leave a base that stands for nothing.
		if w.sealed != nil && !w.flushing {
			number = max(number, w.version)
		} else if noted, err := wr.Store.Flushed(w.noting); noted && err == nil || w.queued || w.escaped {
			number = max(number, w.ticket.Ceiling())
		}
	}
	return number
}

// Unconfirmed returns an item's last write if that is signed and waits, or nil.
func (wr *Writer) Unconfirmed(name string) *item.Sealed {
	queue := wr.queues[wr.keyOfName(name)]
	if len(queue) == 0 || queue[len(queue)-1].sealed == nil {
		return nil
	}
	return queue[len(queue)-1].sealed
}

// unsavedBase returns the ticket of the write that Tip gave as another's base, if that is above a tip and was never signed.
func (wr *Writer) unsavedBase(w *write, t tip) (base *order.Ticket) {
	for after := &w.ticket; after.Kind != order.First && after.Base > t.Version; after = base {
		r := wr.receipts.first(func(r *receipt) bool {
			return r.key == w.key && r.version == 0 && r.ticket.Seq < after.Seq && r.ticket.Ceiling() == after.Base
		})
		if r == nil || r == t.receipt {
			break
		}
		base = &r.ticket
	}
	return base
}
