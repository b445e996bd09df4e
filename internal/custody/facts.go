package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	startsNote = "recent-starts"
	// newsWithin is how soon a device has the news of its whole island.
	newsWithin = time.Minute
)

// noteStart returns the FirstBegan of history.Run.
func (d *device) noteStart() (firstBegan time.Duration) {
	r := wire.NewReader(d.store.Note(startsNote))
	firstBegan, last := time.Duration(r.Int()), time.Duration(r.Int())
	if !r.OK() || d.now > last+history.RepeatFor {
		firstBegan = d.now
	} else if last > d.now { // device time has gone back
		firstBegan = min(firstBegan, 0)
	}
	var w wire.Writer
	w.Int(int64(firstBegan))
	w.Int(int64(d.now))
	d.store.SetNote(startsNote, w)
	return firstBegan
}

// facts gathers what history needs to know of an own item, beside its commits.
func (wr *writer) facts(key item.Key) history.Facts {
	f := history.Facts{
		List: wr.lists.of[key],
		Run:  history.Run{Began: wr.startedAt, FirstBegan: wr.firstBegan, Now: wr.now, Lacks: wr.mayLack(key), Twin: wr.host.Twin(), Alone: wr.host.Alone()},
		News: history.News{Behind: !wr.wasLevel},
	}
	if i, known := wr.store.Find(key); known {
		f.News.Version, f.News.At = wr.store.Entry(i).Version, wr.store.Entry(i).SavedAt
		f.Run.Found, f.Run.Signed, f.Run.HeldSince = wr.started[i], wr.signed[i].Last, wr.now
		if held := wr.heldOf(key); held.Partner != 0 { // or a crash may have taken both
			f.Run.HeldSince = held.Since
		}
	}
	return f
}

// mayLack reports whether an item's list is known to lack writes, or the disk may have lost some whose news is still on its way.
func (wr *writer) mayLack(key item.Key) bool {
	return wr.lists.gaps.mayBeRepeated(key) || wr.now < wr.startedAt+newsWithin && !wr.claimed[key] && (wr.foundLoss || wr.startedEmpty && wr.cameLate())
}

// cameLate reports whether others were writing before this run began. Devices that are new together need not all ask each other.
func (wr *writer) cameLate() bool {
	for i := range store.Index(wr.store.Len()) {
		if e := wr.store.Entry(i); e.Version != 0 && e.SavedAt < wr.startedAt && e.OwnerID != wr.self {
			return true
		}
	}
	return false
}

// decide has history say what is to be done with a write.
func (wr *writer) decide(w *write) history.Decision {
	head, ahead := wr.head(w.key), wr.writing(w.key)
	if head != nil && w.sealed == nil {
		wr.lists.addCommit(head)
	}
	if w.sealed == nil && w.stage != history.Dropped { // whose own version may be the highest
		wr.lists.noteGap(w.question(wr.device).versionID)
	}
	f := wr.facts(w.key)
	f.Write = &history.Write{
		Mark: w.mark, At: w.timing.At, Sending: w.sending(), Deletes: w.Delete, Queued: w.Queued,
		Asked: wr.inquiries.isCleared(w.question(wr.device)), Behind: ahead != nil && ahead != w,
		Stage: w.stage, Version: w.signedAs, Over: w.over, Again: w.again != nil,
	}
	if head != nil {
		f.Saved = []history.Saved{{Commit: head}}
		f.Write.SawHeld = w.IfMatch == head.Version || slices.Contains(w.OrMatch, head.Version)
	}
	if w.sealed != nil {
		f.Write.Stage, f.Write.Version = history.Pending, w.sealed.Version
	} else if w.placement != nil && len(w.waiters) > 0 && !w.escaped { // a client's deadline ends the wait for that news
		f.News.Coming = w.placement.highest
	}
	return history.Decide(f)
}

func (w *write) sending() history.Sending {
	switch {
	case w.receipt == "" || w.First && w.RepeatAfter == 0:
		return history.First
	case w.RepeatAfter > 0:
		return history.Dated
	}
	return history.Undated
}

func (w *write) question(d *device) question {
	return question{versionID{w.key, d.highest(w.key)}, w.mark}
}

// resultOf returns the answer that a decision gives to a write, if it gives one.
func (wr *writer) resultOf(w *write, d history.Decision) (_ Result, decided bool) {
	switch d.Verdict {
	case history.AwaitBody:
		return Result{Outcome: Unconfirmed, Reason: InProgress}, true
	case history.Superseded:
		return Result{Outcome: Unconfirmed, Reason: Superseded}, true
	case history.IsSaved:
		if i, _ := wr.store.Find(w.key); w.Queued && w.stage != history.Dropped {
			wr.started[i] = d.SavedAs // so the next in the queue may follow
		}
		return Result{Outcome: Saved, Version: d.SavedAs, Created: w.created}, true
	}
	return Result{}, false
}
