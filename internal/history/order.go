package history

import (
	"math"
	"time"

	"example.com/cairn/internal/item"
)

// Unknown is the start of a span that no running clock bounds.
const Unknown time.Duration = math.MinInt64 / 2

// Span is when a write was first sent, by the clock of one of its owner's runs.
// No clock spans two runs, but their order is known.
type Span struct {
	Run      int64 // grows at each start on a disk, by the milliseconds for which no clock ran; 0 if there is no span
	Began    time.Duration
	From, To time.Duration
}

// Before reports whether s surely ended before other began.
func (s Span) Before(other Span) bool {
	if s.Run == 0 || other.Run == 0 {
		return false
	}
	if s.Run >= other.Run {
		return s.Run == other.Run && s.To < other.From
	}
	return other.From >= other.Began || s.Run != InheritedRun && (other.From-s.To).Milliseconds() > other.Run-s.Run
}

// Stamp is a write's place in the order. It is fixed when the owner's disk first meets the write, even to refuse it.
type Stamp struct {
	Span
	Sending Sending       // what the request said then. An undated one is taken to be the first
	Over    item.Version  // one that is known to be earlier, or 0
	Slack   time.Duration // how much later than its date it may have been sent, since a date may err high
}

// Widest returns all the time in which the write may have been sent. Its date counts against it, but lets no other write pass it.
func (s Stamp) Widest() Span {
	s.To += s.Slack
	return s.Span
}

// Corrects reports whether s shows that the same write's other stamp is too late, by a repeat's date or by an earlier arrival.
func (s Stamp) Corrects(late Stamp) bool {
	if s.CameBefore(late) {
		return true
	}
	widened := s.Run == late.Run && s.To == late.To && s.From+requestLag < late.From // by a date in a later run
	return s.From != Unknown && late.Run > 0 && (widened || s.Sending == Dated && s.Run >= late.Run && s.To+requestLag < late.From)
}

// leeway is how much later than its age says a write may have been sent.
func (s Stamp) leeway() time.Duration {
	if s.From == Unknown {
		return s.Slack
	}
	return s.Widest().To - s.From
}

// CameBefore reports whether s is of a request that arrived before the same write's other stamp. After a pause they are read in any order.
func (s Stamp) CameBefore(late Stamp) bool {
	return s.Sending != Dated && s.Run > 0 && s.Run == late.Run && s.Began == late.Began && s.From < late.From && s.To < late.To
}

// isRough reports whether it is of a request's own arrival, which could only be bounded.
func (s Stamp) isRough() bool { return s.Run > 0 && s.Sending != Dated && s.From < s.To }

// InheritedRun is the Run of writes that an earlier release queued.
const InheritedRun = -1

// placing is how a write lies to its item's highest version.
type placing uint8

const (
	unplaced placing = iota
	later
	earlier
	presumed // later, but only by wall clocks, so what it passes is displaced
)

// IsLater reports whether the facts' write is known to be later than the item's highest version.
func (f Facts) IsLater() bool { return f.place(f.Write) == later }

// place takes versions as proof first, then the order of arrival on this disk, and last the times of running clocks.
func (f *Facts) place(w *Write) placing {
	top := f.News
	switch {
	case w.Passed && !w.SawHeld:
		return earlier
	case top.Version == 0, w.SawHeld && !f.lacksHighest(), f.List.firstNumber(w.Stamp.Over) == f.List.firstNumber(top.Version):
		return later
	case top.Stamp.Widest().Before(w.Stamp.Span):
		return later
	case w.Stamp.Before(top.Stamp.Span):
		return earlier
	}
	sent, saved := f.sent(w), f.saved()
	seenFirst := w.Stamp.Run == f.Run.Number && w.Stamp.Sending != Dated
	if top.Stamp.Run == 0 && seenFirst {
		sent.To += requestLag // only a twin's version can be later, and ages are no better than this
	} else if f.lacksHighest() {
		saved.To += requestLag // it may be the write's own first save
	}
	switch {
	case saved.Before(sent):
		return later
	case sent.Before(saved):
		return earlier
	case seenFirst && top.Stamp.Run == f.Run.Number && top.Stamp.Widest().To > w.Stamp.To,
		top.Stamp.Run == w.Stamp.Run && (top.Stamp.isRough() || top.Stamp.Slack > 0 || w.Stamp.isRough()):
		return unplaced
	case top.Stamp.Run == 0 && seenFirst, w.Sending == First, w.Sending == Undated && (seenFirst || w.Stamp.Run == 0):
		return later // a request with no date counts as new only in the run that first meets it
	case f.mayPresume(w):
		return presumed
	}
	return unplaced
}

// mayPresume reports whether a queued write, which nothing orders, may go on top of a version that this disk has not written. It is no
// repeat, so it is the earlier only if the disk was taken out and put back. That is how it looks if the disk knew an earlier version.
// Otherwise the wall clock must call it the later twice: by its age, and by what it showed then against the version's number.
func (f *Facts) mayPresume(w *Write) bool {
	top := f.News
	return w.Queued && w.Stamp.Sending != Dated && w.Stamp.Over == 0 && top.Stamp.Run == 0 && !top.Restored && !w.SetBack &&
		top.At < w.At && int64(top.Version>>item.VersionRandomBits) <= f.Run.Wall.Add(w.At-f.Run.Now).Unix()
}

// Settle makes a presumed order final. No device can ever correct the later write's time, so a correction of the other's alone would only mislead.
func (r Rulings) Settle(list List, earlier, later item.Version) {
	r[Order{list.firstNumber(earlier), later}] = certain
}

// sent returns the best span of a write for a comparison in this run.
func (f *Facts) sent(w *Write) Span {
	if w.Sending != Dated || w.Queued || w.Guessed || w.Stamp.Run == f.Run.Number && w.Stamp.Sending == First {
		return w.Stamp.Span
	}
	return Span{f.Run.Number, f.Run.Began, w.At - w.Paused, w.At}
}

// saved returns the same for the highest version. Of a guessed age, only what clocks have run counts.
func (f *Facts) saved() Span {
	switch top := f.News; {
	case top.Stamp.Run == f.Run.Number:
		return top.Stamp.Widest()
	case top.Guess == 0 && !top.Restored:
		return Span{f.Run.Number, f.Run.Began, top.At, top.At + top.Stamp.leeway()}
	case top.Version == f.Run.Signed:
		return Span{f.Run.Number, f.Run.Began, Unknown, f.Run.Now}
	case top.Restored:
		return Span{f.Run.Number, f.Run.Began, Unknown, f.Run.Began - 1}
	default:
		return Span{f.Run.Number, f.Run.Began, Unknown, min(top.At+top.Guess+top.Stamp.leeway(), f.Run.Began-1)}
	}
}

// firstNumber returns the version that v is, or was signed again from.
func (l List) firstNumber(v item.Version) item.Version {
	for at, found := l.Search(v); found; v = l[at].Version {
		mark := l[at].Mark
		if at, found = l.Search(l[at].Parent); !found || l[at].Mark != mark {
			break
		}
	}
	return v
}

// SignedHere reports whether this disk signed a version, or the one that it is again, for a client.
func (l List) SignedHere(v item.Version) bool {
	at, found := l.Search(l.firstNumber(v))
	return found && l[at].Here
}
