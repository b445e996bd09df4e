package custody

import (
	"errors"

	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// A wall clock before this second, in 2020, has not been set.
const earliestClockSecond = 1_600_000_000

// sign makes a write's commit, and offers it once it is synced as pending.
func (wr *writer) sign(w *write) {
	i, err := wr.index(&item.Commit{Owner: wr.identity.Device, Name: w.Name, Type: w.Type, Place: w.Place})
	var c item.Commit
	if err == nil {
		c = wr.compose(w, i)
	}
	if c.Version == 0 {
		wr.finish(w, Result{Outcome: NotSaved, Reason: NoRoom})
		return
	}
	e, s := *wr.store.Entry(i), wr.identity.Seal(c, w.Body)
	b := store.Body{Index: i, Version: s.Version, Role: store.Pending, Partner: wr.self, SavedAt: w.timing.At}
	wasEscaped, wasReceipt := w.escaped, wr.store.Note(w.receipt)
	if !w.escaped {
		w.created = e.Version == 0 || e.Deleted
	}
	wr.receipts.put(w.receipt, receipt{at: wr.now, request: w.request, version: s.Version, over: e.Version, created: w.created})
	err = wr.shelf.put(b, s)
	wr.shelf.date(b, w.timing)
	wr.signed[i] = item.Ancestor{Line: c.Line, Last: c.Version}
	w.sealed, w.body, w.escaped, w.flushing = s, b, true, true
	wr.afterFlush(func(flushErr error) {
		if err == nil && flushErr == nil {
			w.flushing = false
			wr.stage(w)
			return
		}
		err = errors.Join(err, flushErr)
		_, taken := wr.store.Body(i, s.Version) // so the flush failed for another change's sake
		if neverOnDisk := !taken && (disk.IsFull(err) || errors.Is(err, store.ErrBusy)); neverOnDisk && wasReceipt == nil {
			wr.receipts.forget(w.receipt)
		} else if !neverOnDisk {
			wasEscaped = true // a restart may find the commit
		}
		wr.unsign(w, err, wasEscaped)
	})
}

// unsign takes back a commit that the disk did not take, and that no other device has seen.
func (wr *writer) unsign(w *write, err error, escaped bool) {
	_ = wr.shelf.remove(w.body) // it is gone even so
	again := wr.shelf.freeDisk(err, len(w.sealed.Bytes))
	wr.afterFlush(func(error) {
		w.sealed, w.escaped, w.flushing = nil, escaped, false
		if !again && !errors.Is(err, store.ErrBusy) || len(w.waiters) == 0 {
			wr.finish(w, Result{Outcome: DiskFull})
		}
	})
}

// compose returns a write's commit, whose version is 0 if no number is left.
func (wr *writer) compose(w *write, i store.Index) item.Commit {
	last, clock := wr.signed[i], wr.wall.Unix()
	if clock < earliestClockSecond {
		clock = max(clock, w.placement.clock)
	}
	highest := max(wr.store.Entry(i).Version, min(w.placement.highest, item.MaxUnsignedVersion), last.Last)
	c := item.Commit{
		Name: w.Name, Type: w.Type, Place: w.Place, Deleted: w.Delete, Mark: w.mark, Line: wr.rand.Uint32(),
		Version: history.NextVersion(highest, highest != 0 && highest == last.Last, clock, wr.rand.Uint64()),
	}
	if w.again != nil {
		history.SignAgain(&c, *w.again)
	} else if parent := wr.head(w.key); parent != nil {
		if parent.Version == last.Last {
			c.Line = last.Line
		}
		// A deletion is to erase, so it keeps what it replaces only if there is cause.
		history.Replace(&c, parent, wr.mayRepeat(w) && (!w.Delete || w.RepeatAfter == 0 && wr.partners.mayHaveForgotten()))
		wr.lists.addCommit(parent)
	}
	return c
}
