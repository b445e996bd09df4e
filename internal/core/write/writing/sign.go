package writing

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// sign makes a write's commit, and offers it once it is synced as pending.
func (wr *Writer) sign(t turn) {
	w := t.write
	i, err := wr.Enter(&item.Commit{Owner: wr.Identity.Device, Name: w.Name, Type: w.Type, Place: w.Place})
	if err != nil {
		wr.putOff(w, Result{Outcome: NotSaved, Reason: NoRoom, Cause: "This device's catalog is full, so it takes no new item; those that it lists can still be edited."})
		return
	}
	c := wr.compose(t, i)
	if c.Version == 0 {
		wr.putOff(w, Result{Outcome: NotSaved, Reason: NoRoom, Cause: "This item has no version number left; write it under another name."})
		return
	}
	wr.dateAfterParent(w, &c)
	e, s := *wr.Store.Entry(i), wr.Identity.SealStored(c, w.Body, w.storedBody())
	b := store.Body{Index: i, Version: s.Version, Partner: wr.Self, AtLeast: w.timing.Trust == history.SetBack, SavedAt: w.timing.At}
	wasEscaped, wasVersion := w.escaped, w.version
	if w.again == nil {
		w.over, w.missed, w.sawOver = e.Version, t.misses, t.tip.Ticket != nil && c.Parent == e.Version
	}
	if !w.escaped {
		w.created = e.Version == 0 || e.Deleted
	}
	w.labels = LabelsOf(c.Type, c.Place)
	wr.receipts.sign(w.receipt, s.Version)
	err = wr.shelf.Move(b, life.Sign, s)
	wr.shelf.Date(b, w.timing)
	wr.signed[w.key] = item.Ancestor{Line: c.Line, Last: c.Version}
	w.sealed, w.body, w.escaped, w.flushing, w.roomless, w.beside = s, b, true, true, false, t.verdict == order.Beside
	wr.AfterFlush(func(flushErr error) {
		if err == nil && flushErr == nil {
			w.flushing = false
			wr.stage(w)
			return
		}
		err = errors.Join(err, flushErr)
		_, taken := wr.Store.Body(i, s.Version) // so the flush failed for another change's sake
		if neverOnDisk := !taken && (disk.IsFull(err) || errors.Is(err, store.ErrBusy)); neverOnDisk && !wasEscaped {
			wr.receipts.sign(w.receipt, wasVersion)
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
			wr.putOff(w, Result{Outcome: DiskFull})
		}
	})
}

// compose returns a write's commit, whose version is 0 if no number is left.
func (wr *Writer) compose(t turn, i store.Index) (c item.Commit) {
	w := t.write
	s := order.Signing{
		Highest: max(t.tip.Version, min(w.placement.Highest, item.MaxUnsignedVersion)), Last: wr.signed[w.key],
		Wall: time.Unix(w.placement.Clock, 0), Random: wr.Rand.Uint64(),
		Sent: time.Unix(min(w.placement.Clock, wr.Wall.Unix()), 0).Add(w.timing.At - wr.Now),
	}
	var parents, restored []*item.Commit
	var beside *item.Commit                       // the held version, if it stays. What that one has replaced is still in the past
	for _, p := range slices.Backward(t.passed) { // a disk that is gone may have saved those too
		if s.Highest = max(s.Highest, p.version, p.ticket.Ceiling()); p.sealed != nil {
			parents = append(parents, &p.sealed.Commit)
		}
	}
	known := s.Highest
	s.Highest = max(known, wr.Host.RetiredUpTo(w.Name)) // nothing that is signed after an order falls under it
	if w.again != nil {
		c, parents = order.Again(w.again.Commit, s), []*item.Commit{w.again.Commit}
		c.Unvouched = w.again.Revoked
	} else {
		head := wr.head(w.key)
		if head != nil && t.verdict == order.Over && wr.hasSeen(wr.HeldOf(w.key)) && (!t.passesTip() || t.tip.Commit.Follows(head)) {
			parents = append(parents, head)
		} else if head != nil && !wr.Host.Flags(head) {
			beside = head
		}
		c = order.Compose(wr.run, w.forOrder(), s, wr.trusted(parents)...)
		if len(parents) > 0 {
			if c.Parent = parents[0].Version; wr.Host.Flags(parents[0]) {
				c.SetFlaggedParent(parents[0])
			}
		}
		if beside != nil {
			order.FollowPast(&c, beside)
		}
		at, replaces := wr.tookOver()
		c.Supplants = replaces && (w.timing.At >= at || strings.HasPrefix(w.IdempotencyKey, wr.Identity.KeyPrefix()) ||
			t.verdict == order.Over && t.tip.Commit != nil && t.tip.Commit.Supplants && wr.Identity.Signed(t.tip.Commit))
		restored = wr.markRestored(w, &c, known)
		c.Name = w.Name
		if t.verdict == order.Beside && t.tip.Version != 0 {
			c.SetBeside(item.Beside{Version: t.tip.Version, Missed: t.misses})
		}
		wr.nameOvertaken(t, &c, parents, beside)
		if t := w.ticket; t.IsNewIn(t.Run) && t.Run.ID != 0 && !t.Restore || slices.ContainsFunc(parents, wr.isAfterUnmarked) {
			c.Extra = c.Extra.With(item.TagAfterUnmarked, "")
		}
	}
	if w.KeepPlace {
		w.Place, w.ByHand = wr.keptPlace(t, i)
	}
	if wr.InMemory() && !c.Extra.Has(item.TagFromMemory) {
		c.Extra = c.Extra.With(item.TagFromMemory, "")
	}
	clock := wr.Wall
	if w.ticket.Unset {
		clock = s.Wall
	}
	if (w.again != nil || order.IsDrawn(w.ticket, c.Version, clock)) && !c.Extra.Has(item.TagDrawn) {
		c.Extra = c.Extra.With(item.TagDrawn, "")
	}
	c.SetHallmark(wr.Identity.Hallmark(w.key, c.Version))
	c.Name, c.Type, c.Place, c.Deleted, c.Size = w.Name, wr.typeToSign(w), w.Place, w.Delete, w.LargeBytes
	if w.again == nil && !w.Delete {
		wr.markRecord(&c, i, w.Restores, t.tip.Commit)
		c.Type = item.WithByHand(c.Type, w.ByHand)
	}
	if w.again == nil {
		c.Type = wr.withGuess(wr.withRemark(&c, i, w), w)
	}
	for _, p := range slices.Backward(t.passedToName()) {
		c.Pass(p.mark())
	}
	if w.again == nil {
		wr.passParents(&c, wr.trusted(parents))
		wr.passFlagged(&c, slices.Concat(parents, restored))
	} else {
		wr.passParents(&c, parents) // it keeps their flag
	}
	if beside != nil {
		order.PassPast(&c, beside)
	}
	return c
}

// passedToName leaves a commit's last name to the saved parent, which links the chain of witnesses. The signed writes are parents too, so they stay in.
func (t turn) passedToName() []*write {
	excess := len(t.passed) + 1 - item.MaxPassed
	return slices.DeleteFunc(slices.Clone(t.passed), func(p *write) bool {
		if p.sealed != nil {
			return false
		}
		excess--
		return excess >= 0
	})
}

// trusted returns the commits whose word on their past a new one may repeat. A revoked key's may be a finder's,
// which erases nothing, and would erase all that it names once a sound key had signed the same.
func (wr *Writer) trusted(commits []*item.Commit) []*item.Commit {
	return slices.DeleteFunc(slices.Clone(commits), wr.Host.Flags)
}

// passFlagged has c replace the others too, but only themselves. So it names their writes, and not their lines.
func (wr *Writer) passFlagged(c *item.Commit, seen []*item.Commit) {
	for _, old := range seen {
		if mark := history.MarkOf(old); wr.Host.Flags(old) && mark != c.Mark {
			c.Pass(mark)
		}
	}
}

// markRestored records in c what its write brings back, if anything. It returns the own version that it has thus seen, if any.
func (wr *Writer) markRestored(w *write, c *item.Commit, highest item.Version) (seen []*item.Commit) {
	same := item.SameAsOf(w.Type)
	if !same.Restored {
		return nil
	}
	c.Restore = item.Restore{
		Over: max(highest, min(max(same.Version, w.SentOver), item.MaxUnsignedVersion)), Age: min(w.keptAge(), item.MaxRestoredAge).Truncate(time.Millisecond),
		Overwrites: !w.ticket.Restore, Own: wr.receipts.byVersion[holding.VersionID{Key: w.key, Version: same.Version}] != nil,
	}
	// With the very bytes of an own version, it has seen that one.
	if old := w.Restores; old != nil && old.Key() == w.key && old.Version < c.Version && old.Digest == sha256.Sum256(w.Body) && wr.Identity.VerifyCommit(old) == nil {
		seen = append(seen, old)
	}
	order.Follow(c, wr.trusted(seen)...)
	return seen
}

// keptPlace returns the place that a write takes over from the item's highest version, or from the signed one that it passes.
func (wr *Writer) keptPlace(t turn, i store.Index) (place item.Place, byHand item.ByHand) {
	var earlier *item.Sealed
	if len(t.passed) > 0 {
		earlier = t.passed[len(t.passed)-1].sealed
	}
	if earlier != nil {
		place = earlier.Place
	} else if wr.Store.Entry(i).Version != 0 {
		place, byHand = wr.Store.Place(i), item.ByHandOf(wr.Store.Type(i))
	}
	if t.PlaceOver == nil {
		return place, item.ByHand{}
	}
	var body []byte
	if earlier = cmp.Or(earlier, wr.shelf.BodyOf(holding.VersionID{Key: t.key, Version: wr.Highest(t.key)})); earlier != nil {
		body = earlier.Body()
	}
	return t.PlaceOver(place, byHand, body)
}
