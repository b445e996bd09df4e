package history

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/item"
)

// Trust says how good a time is. The better has the higher value.
type Trust uint8

// What a time rests on.
const (
	SetBack   Trust = iota + 1 // a wall clock that is known to have changed, so the time may be too late by any amount
	OwnClock                   // the owner's wall clock, which may be why the history has forked
	WallClock                  // another device's
	Measured                   // running clocks only
)

// Timing is when a version's write was handed over, in the device time of whoever decides.
type Timing struct {
	At    time.Duration
	Trust Trust
}

const (
	// sameSending is how far apart two devices may date one sending of a write.
	sameSending = 2 * time.Second
	// The commit of the highest version is sought for this long if the news calls it older than this run's write,
	// and else for longer: it is then a twin's, or false.
	seekOlderFor, SeekLaterFor = 3 * time.Second, 30 * time.Second
)

// evidence returns the saved versions with times that can be right, or nil while the highest's commit must be waited for.
// What this run has saved can do without that, for no earlier run's version descends from it. An older disk
// never overrules the news, since that may be true.
func (f *Facts) evidence() []Saved {
	saved, own := slices.Clone(f.Saved), (*Saved)(nil)
	for n := range saved {
		s := &saved[n]
		if s.Version == f.Run.Signed {
			own = s
		}
		s.At += s.Restore.Age
		if s.Trust != Measured && (s != own || s.Again) { // only a twin can have saved anything else since this run began
			s.At = min(s.At, f.Run.Began)
		}
	}
	switch highest := f.held().Version; {
	case highest == f.News.Version:
		return saved
	case highest > f.News.Version, own == nil, f.News.Sought <= seekOlderFor, f.News.At >= own.At && f.News.Sought <= SeekLaterFor:
		return nil
	}
	return append(saved, Saved{Commit: &item.Commit{Version: f.News.Version}, Timing: Timing{Trust: SetBack}, rumour: true})
}

// byTime compares two writes, and returns 0 where their times cannot tell. A time that was set back may be too
// late, so it never shows its write to be the later, unless this disk signed that: what a disk signs comes after what it has forgotten.
// A restored version's time may only look set back, for the age that it was given.
func (t *tree) byTime(a, b Saved) int {
	switch order := cmp.Compare(a.At, b.At); {
	case a.rumour, t.unsure(a) && t.signedHere(b) && !a.IsRestored():
		return -1
	case b.rumour, t.unsure(b) && t.signedHere(a) && !b.IsRestored():
		return 1
	case order > 0 && t.unsure(a), order < 0 && t.unsure(b):
		return 0
	default:
		return order
	}
}

func (t *tree) unsure(s Saved) bool { return s.Trust == SetBack && !t.signedHere(s) }

func (t *tree) signedHere(s Saved) bool { return t.entries[t.firstNumber(s.Version)].Here }

// older goes by the first numbers where times cannot tell. Of two signings of one write, this disk's is then the later: it had forgotten the other.
func (t *tree) older(a, b Saved) bool {
	order, sameWrite := t.byTime(a, b), a.Mark == b.Mark
	switch {
	case order != 0 && (!sameWrite || t.unsure(a) || t.unsure(b) || (a.At-b.At).Abs() >= sameSending):
		return order < 0
	case sameWrite && t.signedHere(a) != t.signedHere(b):
		return t.signedHere(b)
	}
	return max(t.firstNumber(a.Version), a.Restore.Over+1) < max(t.firstNumber(b.Version), b.Restore.Over+1)
}
