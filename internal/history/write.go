package history

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
)

const (
	// RepeatFor is how long after its first sending a write may be repeated.
	RepeatFor = 24 * time.Hour
	// requestLag is how long a request may have been on its way, which its client cannot count.
	requestLag = 2 * time.Second
)

// Sending is what a request says of earlier ones.
type Sending uint8

// The sendings.
const (
	First   Sending = iota // there was none
	Dated                  // it is a repeat, and says when the first was sent
	Undated                // it has a key, and may be a repeat
)

// Stage is how far this disk has got with a write.
type Stage uint8

// The stages.
const (
	Fresh   Stage = iota
	PutOff        // it was answered unconfirmed, with nothing signed
	Pending       // it is signed, and not known to be on another device
	Dropped       // it was signed, and is pending no longer
	Reissue       // it is to be signed again, as an earlier decision said
)

// Write is one that waits to be signed or saved.
type Write struct {
	Mark        item.Mark
	At          time.Duration // when it was first sent, as far as is known
	Guessed     bool          // At rests on a wall clock
	SetBack     bool          // no clock could tell how long it has waited, so At may be too late by any amount
	Paused      time.Duration // how much earlier it may be, since the request may have waited out a pause
	Stamp       Stamp
	Sending     Sending
	Conditional bool
	Deletes     bool
	Queued      bool // it has waited on this disk
	SawHeld     bool // its condition names the held version
	Passed      bool // the held version names it as an earlier write
	Asked       bool // the whole island has been asked about it
	Behind      bool // another write to the item is under way

	Stage   Stage
	Version item.Version // under which it was signed
	Over    item.Version // the highest known when it was put off, signed or decided on
	Again   bool         // it is pending as a reissue
}

// Verdict says what is to be done with a write.
type Verdict uint8

// The verdicts.
const (
	Sign       Verdict = iota + 1
	AskIsland          // it may be among the writes that the list is known to lack
	AwaitNews          // a neighbour knows of a version that may settle it
	AwaitBody          // the highest version settles it, and is not here
	AwaitAge           // a neighbour may have measured the highest version's age
	Unlisted           // it may be among the writes that the list lacks, and nobody in the island can tell
	Unordered          // it must not be signed, since nothing shows that it is later than the highest version
	IsSaved            // as Decision.SavedAs
	Superseded         // it must not be signed, since a newer edit has been
	Offer              // it is pending, and nothing is above it
	Stored             // it is pending, and the news shows that another device has it
	SignAnew           // it is pending under a number that an earlier write has turned out to exceed
)

// AwaitsHistory reports whether a write waits to learn more of its item's past.
func (v Verdict) AwaitsHistory() bool {
	return v == AskIsland || v == AwaitBody || v == AwaitAge || v == Unlisted
}

// judge rules on a write. Of the facts' saved versions it needs only the held one.
func (f *Facts) judge(w *Write) Decision {
	d := Decision{Verdict: Sign}
	switch {
	case w.Stage == Pending:
		d.Verdict = f.judgePending(w)
	case w.Stage == Reissue && f.News.Version > w.Over:
		d.Verdict = Superseded
	case w.Stage == Dropped:
		d.Verdict, d.SavedAs = f.judgeDropped(w)
	case w.Stage != Reissue:
		d.Verdict, d.SavedAs = f.judgeUnsigned(w)
	}
	forgettable := f.forgettable(w)
	// A repeat is numbered below all that may have followed its first save, which is at the next number if it followed at once.
	if d.NumberAt, d.NumberLow = f.Run.Now, forgettable; forgettable {
		d.NumberAt = w.At - w.Paused - requestLag
	}
	// An owner that has met nobody since its start cannot tell that its disk is not an old one. A twin takes the write for new.
	unsettled := w.Sending == Undated && !f.Run.Twin && (f.News.Behind || d.Verdict == AskIsland || d.Verdict == AwaitNews || d.Verdict == Unlisted)
	d.MayExist = forgettable || unsettled || w.Stage == PutOff || f.List.Names(w.Mark)
	// No disk can tell that it is an old one. Only time shows that the held version is older than any forgotten write that may still be repeated.
	doubtful := w.Sending == Undated && (f.Run.Lacks || f.Run.Now < f.Run.Began+RepeatFor && f.Run.HeldSince > f.Run.FirstBegan)
	// A date guards newer edits by itself, and keeping guards against wrong times. A deletion goes without that, to erase.
	d.Keep = (doubtful || forgettable && !w.Deletes) && !w.SawHeld
	d.Unseen = f.place(w) == presumed
	return d
}

// forgettable reports whether a write is a repeat that an earlier run may have signed, on a disk that is gone.
func (f *Facts) forgettable(w *Write) bool {
	return w.Sending == Dated && (w.Guessed || w.At < f.Run.Began+requestLag) || w.Queued && w.Stamp.Run != f.Run.Number
}

// judgePending lets a client's write of this run outbid any that an earlier run made. A version saved since this run began is a twin's.
func (f *Facts) judgePending(w *Write) Verdict {
	switch {
	case f.News.Version < w.Version:
		return Offer
	case f.News.Version == w.Version:
		return Stored
	case w.Again || f.Run.Signed != w.Version || f.Run.Twin || f.News.At > f.Run.Began:
		return f.overtaken()
	}
	return SignAnew
}

func (f *Facts) judgeDropped(w *Write) (Verdict, item.Version) {
	_, listed := f.List.Search(w.Version)
	switch {
	case listed && f.held().Version >= w.Version:
		return IsSaved, w.Version
	case f.News.Version == w.Version && f.lacksHighest():
		return AwaitBody, 0
	case f.isOnTop(w):
		return IsSaved, f.News.Version
	case w.Behind:
		return Superseded, 0
	case f.News.Version > w.Over:
		return f.overtaken(), 0
	}
	return Sign, 0
}

// overtaken gives up a signed write for a higher version. If another disk made that and its age is only a guess, it may be the older.
func (f *Facts) overtaken() Verdict {
	if f.News.Guess != 0 && !f.List.SignedHere(f.News.Version) {
		return Unordered
	}
	return Superseded
}

func (f *Facts) judgeUnsigned(w *Write) (Verdict, item.Version) {
	place, listed := f.place(w), f.List.Names(w.Mark)
	ownSave := listed || place != later && place != presumed && (w.Sending == Dated || w.Queued) // the highest version may be
	switch {
	case ownSave && (f.lacksHighest() || len(f.List) > 0 && f.List[len(f.List)-1].Version > f.News.Version):
		return AwaitBody, 0
	case ownSave && f.isOnTop(w):
		return IsSaved, f.News.Version
	case listed, place == earlier, w.Stage == PutOff && f.wroteAbove(w.Over) && f.News.At >= w.At:
		return Superseded, 0
	case (w.Sending == Undated || f.forgettable(w)) && f.Run.Lacks && !w.Asked:
		return AskIsland, 0
	case place == unplaced && f.News.Guess != 0 && f.sent(w).Run == f.Run.Number && !w.Guessed && !f.Run.Settled:
		return AwaitAge, 0
	case place == unplaced:
		return Unordered, 0
	case (w.Sending == Undated || place == presumed) && f.Run.Gap && !w.SawHeld:
		return Unlisted, 0
	case (w.Sending != First || w.Conditional) && f.News.Coming > f.News.Version:
		return AwaitNews, 0
	}
	return Sign, 0
}

// wroteAbove reports whether this disk has saved a client's write above a version.
func (f *Facts) wroteAbove(v item.Version) bool {
	from, _ := f.List.Search(v + 1)
	return slices.ContainsFunc(f.List[from:], func(e Entry) bool { return e.Here })
}

// held returns the highest commit at hand, or an empty one.
func (f *Facts) held() *item.Commit {
	held := &item.Commit{}
	for _, s := range f.Saved {
		if s.Version > held.Version {
			held = s.Commit
		}
	}
	return held
}

func (f *Facts) lacksHighest() bool { return f.held().Version < f.News.Version }

func (f *Facts) isOnTop(w *Write) bool { return !f.lacksHighest() && f.held().Mark == w.Mark }
