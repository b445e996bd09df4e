package writing

import (
	"crypto/sha256"
	"errors"
	"time"

	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/holding/life"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// sign makes a write's commit, and offers it once it is synced as pending.
func (wr *Writer) sign(w *write, d history.Decision) {
	i, err := wr.Enter(&item.Commit{Owner: wr.Identity.Device, Name: w.Name, Type: w.Type, Place: w.Place})
	var c item.Commit
	if err == nil {
		c = wr.compose(w, i, d)
	}
	if c.Version == 0 {
		wr.finish(w, Result{Outcome: NotSaved, Reason: NoRoom})
		return
	}
	if (w.stage == history.PutOff || w.stage == history.Dropped) && w.timing.Trust == history.WallClock && wr.Store.AgeAtLeast(i, c.Version, w.timing.At) {
		w.timing.Trust = history.SetBack
	}
	if wr.dateAfterParent(w, &c); d.Unseen {
		rulings := wr.arbiter.rulings(w.key)
		rulings.Settle(wr.lists.Of[w.key], wr.Highest(w.key), c.Version)
		wr.arbiter.setRulings(w.key, rulings)
	}
	e, s := *wr.Store.Entry(i), wr.Identity.Seal(c, w.Body)
	b := store.Body{Index: i, Version: s.Version, Partner: wr.Self, SavedAt: w.timing.At}
	wasEscaped, wasReceipt := w.escaped, wr.Store.Note(w.receipt)
	if w.again == nil {
		w.over = e.Version
	}
	if !w.escaped {
		w.created = e.Version == 0 || e.Deleted
	}
	wr.receipts.put(w.receipt, receipt{at: wr.Now, request: w.request, version: s.Version, over: e.Version, created: w.created})
	err = wr.shelf.Move(b, life.Sign, s)
	wr.shelf.Date(b, w.timing)
	wr.signed[i] = item.Ancestor{Line: c.Line, Last: c.Version}
	w.sealed, w.body, w.escaped, w.flushing = s, b, true, true
	wr.AfterFlush(func(flushErr error) {
		if err == nil && flushErr == nil {
			w.flushing = false
			wr.stage(w)
			return
		}
		err = errors.Join(err, flushErr)
		_, taken := wr.Store.Body(i, s.Version) // so the flush failed for another change's sake
		if neverOnDisk := !taken && (disk.IsFull(err) || errors.Is(err, store.ErrBusy)); neverOnDisk && !wasEscaped {
			wr.receipts.restore(w.receipt, wasReceipt)
		} else if !neverOnDisk {
			wasEscaped = true // a restart may find the commit
		}
		wr.unsign(w, err, wasEscaped)
	})
}

// dateAfterParent lets no wall clock make a write older than the version that it is known to follow.
func (wr *Writer) dateAfterParent(w *write, c *item.Commit) {
	if c.Parent == 0 || c.Again || c.IsRestored() || w.timing.Trust == history.Measured {
		return
	}
	w.timing.At = max(w.timing.At, wr.shelf.Timing(wr.HeldOf(w.key)).At)
}

// unsign takes back a commit that the disk did not take, and that no other device has seen.
func (wr *Writer) unsign(w *write, err error, escaped bool) {
	wr.shelf.Drop(w.body, life.Unsign)
	again := wr.shelf.FreeDisk(err, len(w.sealed.Bytes))
	wr.AfterFlush(func(error) {
		w.sealed, w.escaped, w.flushing = nil, escaped, false
		if !again && !errors.Is(err, store.ErrBusy) || len(w.waiters) == 0 {
			wr.finish(w, Result{Outcome: DiskFull})
		}
	})
}

// compose returns a write's commit, whose version is 0 if no number is left.
func (wr *Writer) compose(w *write, i store.Index, d history.Decision) item.Commit {
	last, clock := wr.signed[i], wr.secondToNumber(w, d)
	highest := max(wr.Store.Entry(i).Version, min(w.Placement.Highest, item.MaxUnsignedVersion), last.Last)
	var restore item.Restore
	if same := item.SameAsOf(w.Type); same.Restored && w.again == nil {
		back := min(max(same.Version, w.SentOver), item.MaxUnsignedVersion)
		restore = item.Restore{Over: max(highest, back), Age: w.ageWhenSent(), Overwrites: highest > back, Own: wr.lists.Of[w.key].SignedHere(same.Version)}
		// Its number is the lowest that will do, so that a later edit which is not known here seldom needs signing again.
		highest, clock = restore.Over, 0
	} else if d.NumberLow {
		highest = max(highest, min(w.SentOver, item.MaxUnsignedVersion))
	}
	if w.KeepPlace {
		w.Place = wr.keptPlace(w, i)
	}
	c := item.Commit{
		Name: w.Name, Type: wr.typeToSign(w), Place: w.Place, Deleted: w.Delete, Mark: w.Mark, Line: wr.Rand.Uint32(), Restore: restore,
		Version: history.NextVersion(highest, highest != 0 && highest == last.Last, clock, wr.Rand.Uint64()),
	}
	if w.again == nil && !w.Delete {
		wr.markRecord(&c, i, w.Restores)
	}
	if at, replaces := wr.tookOver(); replaces {
		c.Supplants = w.timing.At >= at
	}
	if w.again != nil {
		history.SignAgain(&c, *w.again)
	} else if parent := wr.head(w.key); parent != nil && !d.Unseen {
		if parent.Version == last.Last {
			c.Line = last.Line
		}
		history.Replace(&c, parent, d.Keep)
	}
	if wr.bringsBack(w, &c) {
		history.BringBack(&c, w.Restores)
	}
	wr.namePassed(w, &c)
	return c
}

// tookOver returns a time by which this device had its name, and whether it replaces a revoked one.
// The time may be too late, after a long run, a further revocation or a lost disk, so commits record what it has shown.
func (wr *Writer) tookOver() (at time.Duration, replaces bool) {
	if at := wr.Host.RevokedAt(wr.Self); at > wire.LongAgo {
		return min(wr.firstBegan, at), true
	}
	return wr.firstBegan, false
}

// bringsBack reports whether c has the very bytes of the own version that its write says it restores.
func (wr *Writer) bringsBack(w *write, c *item.Commit) bool {
	old := w.Restores
	return old != nil && old.Key() == w.key && old.Version <= c.Restore.Over && old.Digest == sha256.Sum256(w.Body) && wr.Identity.VerifyCommit(old) == nil
}

// ageWhenSent returns the age that a write which restores a version had at its first sending.
func (w *write) ageWhenSent() time.Duration {
	sent := w.arrived
	if !w.Guessed {
		sent -= w.RepeatAfter
	}
	return min(max(sent-w.timing.At, 0), item.MaxRestoredAge).Truncate(time.Millisecond)
}

// keptPlace returns the place that a write takes over from the item's highest version.
func (wr *Writer) keptPlace(w *write, i store.Index) item.Place {
	var place item.Place
	if wr.Store.Entry(i).Version != 0 {
		place = wr.Store.Place(i)
	}
	if w.PlaceOver == nil {
		return place
	}
	var body []byte
	if earlier := wr.shelf.BodyOf(holding.VersionID{Key: w.key, Version: wr.Highest(w.key)}); earlier != nil {
		body = earlier.Body
	}
	return w.PlaceOver(place, body)
}
