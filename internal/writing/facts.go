package writing

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	StartsNote = "recent-starts"
	// newsWithin is how soon a device has the news of its whole island.
	newsWithin = time.Minute
	// longestGuess keeps sums of times from overflowing.
	longestGuess = store.Guess(50 * 365 * 24 * time.Hour / time.Millisecond)
)

// noteStart returns the FirstBegan of history.Run.
func noteStart(d *holding.Device) (firstBegan time.Duration) {
	r := wire.NewReader(d.Store.Note(StartsNote))
	firstBegan, last := time.Duration(r.Int()), time.Duration(r.Int())
	if !r.OK() && len(maps.Collect(d.Store.Notes(receiptNotes))) > 0 { // an earlier release has written here, and may have started at any time
		firstBegan = d.Now - history.RepeatFor
	} else if !r.OK() || d.Now > last+history.RepeatFor {
		firstBegan = d.Now
	} else if last > d.Now { // device time has gone back
		firstBegan = min(firstBegan, 0)
	}
	var w wire.Writer
	w.Int(int64(firstBegan))
	w.Int(int64(d.Now))
	d.Store.SetNote(StartsNote, w)
	return firstBegan
}

// facts gathers what history needs to know of an own item, beside its commits.
func (wr *Writer) facts(key item.Key) history.Facts {
	f := history.Facts{
		List: wr.lists.Of[key],
		Run: history.Run{
			Number: wr.Sendings.run, Began: wr.StartedAt, FirstBegan: wr.firstBegan, Now: wr.Now, Wall: wr.Wall, Settled: wr.Now > wr.metAt+newsWithin,
			Lacks: wr.mayLack(key), Gap: wr.LacksWrites(key), Twin: wr.Host.Twin(), Alone: wr.Host.Alone(),
		},
		News: history.News{Behind: !wr.wasLevel},
	}
	if i, known := wr.Store.Find(key); known {
		f.News.Version, f.News.At = wr.Store.Entry(i).Version, wr.Store.Entry(i).SavedAt
		f.News.Guess, f.News.Stamp = time.Duration(min(wr.Store.Guess(i), longestGuess))*time.Millisecond, wr.stampOfHighest(key)
		f.News.Restored = item.SameAsOf(wr.Store.Type(i)).Restored
		f.Run.Signed, f.Run.HeldSince = wr.signed[i].Last, wr.Now
		if held := wr.HeldOf(key); held.Partner != 0 { // or a crash may have taken both
			f.Run.HeldSince = held.Since
		}
	}
	return f
}

// LacksWrites reports whether an item's list is known to lack writes that a client may still repeat.
func (wr *Writer) LacksWrites(key item.Key) bool {
	return wr.lists.Gaps.MayBeRepeated(key) || wr.IsCut(key)
}

// mayLack reports whether an item's list is known to lack writes, or the disk may have lost some whose news is still on its way.
func (wr *Writer) mayLack(key item.Key) bool {
	return wr.LacksWrites(key) || wr.Now < wr.StartedAt+newsWithin && !wr.claimed[key] && (wr.foundLoss || wr.startedEmpty && wr.cameLate())
}

// cameLate reports whether others were writing before this run began. Devices that are new together need not all ask each other.
func (wr *Writer) cameLate() bool {
	for i := range store.Index(wr.Store.Len()) {
		if e := wr.Store.Entry(i); e.Version != 0 && e.SavedAt < wr.StartedAt && e.OwnerID != wr.Self {
			return true
		}
	}
	return false
}

// decide has history say what is to be done with a write.
func (wr *Writer) decide(w *write) history.Decision {
	return wr.limitToUndone(w, history.Decide(wr.factsOf(w)))
}

func (wr *Writer) factsOf(w *write) history.Facts {
	head, ahead := wr.head(w.key), wr.writing(w.key)
	if head != nil && w.sealed == nil {
		wr.lists.AddCommit(head)
		wr.noteFormat1(head)
	}
	if w.sealed == nil && w.stage != history.Dropped { // whose own version may be the highest
		wr.lists.NoteGap(w.question(wr.Device).VersionID)
	}
	f := wr.facts(w.key)
	f.Write = &history.Write{
		Mark: w.Mark, At: w.sentAt(), Guessed: w.Guessed || w.isQueued() && w.Stamp.From == history.Unknown, Paused: w.Paused, Stamp: w.Stamp,
		Sending: w.sending(), Conditional: w.IsConditional(), Deletes: w.Delete, Queued: w.isQueued(),
		Asked: wr.Inquiries.isCleared(w.question(wr.Device)), Behind: ahead != nil && ahead != w,
		SetBack: w.timing.Trust == history.SetBack, Stage: w.stage, Version: w.signedAs, Over: w.over, Again: w.again != nil,
	}
	if head != nil {
		f.Saved = []history.Saved{{Commit: head}}
		f.Write.SawHeld = w.IfMatch == head.Version || slices.Contains(w.OrMatch, head.Version)
		f.Write.Passed = w.isPassedBy(head)
		if head.NamesFormat1Writes() && w.Stamp.Run > 0 && w.Stamp.Sending == history.First { // it was first sent after the upgrade, so the cut cannot hide it
			f.Run.Gap = wr.lists.Gaps.MayBeRepeated(w.key)
		}
	}
	if w.sealed != nil {
		f.Write.Stage, f.Write.Version = history.Pending, w.sealed.Version
	} else if w.Placement != nil && len(w.waiters) > 0 && !w.escaped { // a client's deadline ends the wait for that news
		f.News.Coming = w.Placement.Highest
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

func (w *write) question(d *holding.Device) Question {
	return Question{holding.VersionID{Key: w.key, Version: d.Highest(w.key)}, w.Mark}
}

// resultOf returns the answer that a decision gives to a write, if it gives one.
func (wr *Writer) resultOf(w *write, d history.Decision) (_ Result, decided bool) {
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

// noteFormat1 cuts a list at a version of format 1, which has no marks for its writes, unless this disk has its receipt.
func (wr *Writer) noteFormat1(head *item.Commit) {
	if !head.NamesFormat1Writes() {
		return
	}
	if _, noted := wr.CutOf(head.Key()); noted {
		return
	}
	at := wire.LongAgo
	if i, _ := wr.Store.Find(head.Key()); wr.Now <= wr.Store.Entry(i).SavedAt+history.RepeatFor && !wr.receipts.name(head.Version) {
		at = wr.Store.Entry(i).SavedAt
	}
	wr.NoteCut(head.Key(), at)
}
