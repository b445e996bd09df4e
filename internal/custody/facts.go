package custody

import (
	"maps"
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
	// longestGuess keeps sums of times from overflowing.
	longestGuess = store.Guess(50 * 365 * 24 * time.Hour / time.Millisecond)
)

// noteStart returns the FirstBegan of history.Run.
func (d *device) noteStart() (firstBegan time.Duration) {
	r := wire.NewReader(d.store.Note(startsNote))
	firstBegan, last := time.Duration(r.Int()), time.Duration(r.Int())
	if !r.OK() && len(maps.Collect(d.store.Notes(receiptNotes))) > 0 { // an earlier release has written here, and may have started at any time
		firstBegan = d.now - history.RepeatFor
	} else if !r.OK() || d.now > last+history.RepeatFor {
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
		Run: history.Run{
			Number: wr.sendings.run, Began: wr.startedAt, FirstBegan: wr.firstBegan, Now: wr.now, Wall: wr.wall, Settled: wr.now > wr.metAt+newsWithin,
			Lacks: wr.mayLack(key), Gap: wr.lacksWrites(key), Twin: wr.host.Twin(), Alone: wr.host.Alone(),
		},
		News: history.News{Behind: !wr.wasLevel},
	}
	if i, known := wr.store.Find(key); known {
		f.News.Version, f.News.At = wr.store.Entry(i).Version, wr.store.Entry(i).SavedAt
		f.News.Guess, f.News.Stamp = time.Duration(min(wr.store.Guess(i), longestGuess))*time.Millisecond, wr.stampOfHighest(key)
		f.News.Restored = item.SameAsOf(wr.store.Type(i)).Restored
		f.Run.Signed, f.Run.HeldSince = wr.signed[i].Last, wr.now
		if held := wr.heldOf(key); held.Partner != 0 { // or a crash may have taken both
			f.Run.HeldSince = held.Since
		}
	}
	return f
}

// lacksWrites reports whether an item's list is known to lack writes that a client may still repeat.
func (wr *writer) lacksWrites(key item.Key) bool {
	return wr.lists.gaps.mayBeRepeated(key) || wr.isCut(key)
}

// mayLack reports whether an item's list is known to lack writes, or the disk may have lost some whose news is still on its way.
func (wr *writer) mayLack(key item.Key) bool {
	return wr.lacksWrites(key) || wr.now < wr.startedAt+newsWithin && !wr.claimed[key] && (wr.foundLoss || wr.startedEmpty && wr.cameLate())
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
	return wr.limitToUndone(w, history.Decide(wr.factsOf(w)))
}

func (wr *writer) factsOf(w *write) history.Facts {
	head, ahead := wr.head(w.key), wr.writing(w.key)
	if head != nil && w.sealed == nil {
		wr.lists.addCommit(head)
		wr.noteFormat1(head)
	}
	if w.sealed == nil && w.stage != history.Dropped { // whose own version may be the highest
		wr.lists.noteGap(w.question(wr.device).versionID)
	}
	f := wr.facts(w.key)
	f.Write = &history.Write{
		Mark: w.mark, At: w.sentAt(), Guessed: w.Guessed || w.isQueued() && w.Stamp.From == history.Unknown, Paused: w.Paused, Stamp: w.Stamp,
		Sending: w.sending(), Conditional: w.IsConditional(), Deletes: w.Delete, Queued: w.isQueued(),
		Asked: wr.inquiries.isCleared(w.question(wr.device)), Behind: ahead != nil && ahead != w,
		SetBack: w.timing.Trust == history.SetBack, Stage: w.stage, Version: w.signedAs, Over: w.over, Again: w.again != nil,
	}
	if head != nil {
		f.Saved = []history.Saved{{Commit: head}}
		f.Write.SawHeld = w.IfMatch == head.Version || slices.Contains(w.OrMatch, head.Version)
		f.Write.Passed = w.isPassedBy(head)
		if head.NamesFormat1Writes() && w.Stamp.Run > 0 && w.Stamp.Sending == history.First { // it was first sent after the upgrade, so the cut cannot hide it
			f.Run.Gap = wr.lists.gaps.mayBeRepeated(w.key)
		}
	}
	if w.sealed != nil {
		f.Write.Stage, f.Write.Version = history.Pending, w.sealed.Version
	} else if w.placement != nil && len(w.waiters) > 0 && !w.escaped { // a client's deadline ends the wait for that news
		f.News.Coming = w.placement.highest
	}
	if f.Write.Guessed && w.Stamp.Run == f.Run.Number && w.Stamp.From != history.Unknown && w.timing.Trust == history.Measured {
		f.Write.Guessed = false // its stamp has dated it
	}
	if f.Write.Queued && f.Write.Sending == history.First && w.Stamp.Run != f.Run.Number { // a disk that is gone may have tried it
		f.Write.Sending = history.Dated
	}
	return f
}

func (w *write) isQueued() bool { return w.Retried && w.Stamp.Run != 0 }

// keptAge is how much older than its first sending a write is that restores a version.
func (w *write) keptAge() time.Duration {
	if w.RepeatAfter == 0 {
		return 0
	}
	return max(w.Waited-w.RepeatAfter, 0)
}

func (w *write) sentAt() time.Duration { return w.timing.At + w.keptAge() }

func (w *write) sending() history.Sending {
	switch {
	case w.isQueued(), w.Stamp.Sending == history.Undated && w.stampedNow: // a date says nothing of what came before an undated request
		return w.Stamp.Sending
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
	case history.Unordered:
		return Result{Outcome: Unconfirmed, Reason: OrderUnknown, Cause: NoProof}, true
	case history.IsSaved:
		return Result{Outcome: Saved, Version: d.SavedAs, Created: w.created}, true
	}
	return Result{}, false
}
