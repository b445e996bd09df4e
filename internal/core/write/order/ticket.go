// Package order decides which of an item's writes is the later. It is pure: a request, the item's tip and what is
// proven go in, and a verdict or a commit's header comes out.
//
// A write gets a Ticket when its owner first meets it (Admit). At its turn it is judged against the tip (Judge), and
// numbered (Compose). If saved versions turn out to have forked, Resolve says which belongs on top.
package order

import (
	"math"
	"time"

	"example.com/cairn/internal/model/item"
)

const (
	// Unknown is the earliest time of something that no running clock bounds.
	Unknown time.Duration = math.MinInt64 / 2
	// lag is how long a request may have been on its way, which its client cannot count. Ages are no better.
	lag = 2 * time.Second
	// AtOnce is how well sockets tell when a request came.
	AtOnce = 50 * time.Millisecond
)

// Run is one start of an owner. Runs do not overlap, and times compare only within one.
type Run struct {
	ID    uint32 // random. 0 stands for those of earlier releases
	Began time.Duration
	Off   int64 // milliseconds for which no clock has run on its disk, summed over all starts
}

// Kind is what a request says of earlier ones.
type Kind uint8

// The kinds.
const (
	First     Kind = iota // there was none
	Dated                 // running clocks have measured the time since the first, erring high
	Guessed               // it is a repeat, and only a wall clock has dated it
	Undated               // it may be a repeat
	Unchecked             // it says that there was none, which an earlier release has doubted
)

// Try is one request for a write.
type Try struct {
	Kind    Kind
	Base    item.Version  // one that the item had before the first try, or 0
	Arrived time.Duration // at the latest
	Unseen  time.Duration // how much earlier it may have arrived
	After   time.Duration // since the first try, if it is Dated
	Wall    time.Time     // the owner's clock
	Creates bool          // its condition is that the item does not exist
	Blind   bool          // no clock could tell how long the owner was off since it met the write
	Random  uint64
	// Connection is shared by the requests of one run that were sent one behind the other. 0 is none.
	Connection uint64
	// Restores is the first number of the content that it brings back from an export, or 0. Exported is its number there.
	Restores, Exported item.Version
}

// Ticket is a write's place in its item's order. It is fixed when the owner's disk first meets the write, even to refuse it.
type Ticket struct {
	Run  Run
	Seq  uint64 // counts the item's tickets on this disk, from 1
	Kind Kind
	// The write was first sent between Earliest and Latest, and at Sent if its date is right.
	Earliest, Sent, Latest time.Duration
	Base                   item.Version // the version that it was made over, or 0
	From                   item.Version // the lowest number that it may get
	Restore                bool         // it only brings back an earlier write, and so has that one's place
	Unset                  bool         // the owner's clock was, so a neighbour's is to number it
	Connection             uint64       // as in Try, if it is a first try
}

// Admit gives a write its ticket. Last is the item's latest ticket, with the highest From of them all, or the zero one.
func Admit(run Run, try Try, tip Tip, last Ticket) Ticket {
	t := try.ticket(run)
	t.Seq, t.Restore = last.Seq+1, try.Restores != 0 && !tip.isOtherThan(try)
	t.Unset = try.Wall.Unix() < earliestClockSecond
	wasHere := try.Kind == First && tip.Ticket == nil // before the write was sent, whatever its age says
	if place(run, Write{Ticket: t, Names: wasHere, Since: Unknown, Creates: try.Creates}, tip) == later && (t.IsNewIn(run) || tip.Version > t.Base) {
		t.Base = tip.Version
	}
	switch over := max(t.Base, believed(try.Base)); {
	case t.Restore:
		t.From = againFrom(max(over, believed(try.Restores), believed(try.Exported)))
	case t.IsNewIn(run):
		t.From = newFrom(max(over, tip.Version, believed(try.Exported), last.Ceiling()), last.Seq != 0 && last.Run == run, try.Wall)
		t.From = max(t.From, draw(t.From, try.Random)) // clients may name the ticket by it
	default:
		t.From = ownRepeatFrom(over, try.Random)
	}
	return t
}

// ticket returns what a request shows by itself.
func (try Try) ticket(run Run) Ticket {
	t := Ticket{Run: run, Kind: try.Kind, Base: try.Base, Earliest: try.Since(), Latest: max(try.Arrived, run.Began)}
	switch t.Sent = t.Latest; try.Kind {
	case First:
		t.Earliest, t.Connection = max(t.Latest-try.Unseen, run.Began), try.Connection
	case Dated:
		t.Sent = try.Arrived - try.After
	}
	return t
}

// Since returns the earliest time at which a repeat's date lets its write have been sent, or Unknown.
func (try Try) Since() time.Duration {
	if try.Kind != Dated {
		return Unknown
	}
	return try.Arrived - try.Unseen - try.After
}

// Retried returns the ticket after one more request for its write. That can only move it back: the request that
// was met first may have been long on its way, and after a pause requests are read in any order.
func (t Ticket) Retried(run Run, try Try) Ticket {
	if t.Kind != First {
		t.Base = max(t.Base, try.Base)
	}
	switch shown := try.ticket(run); {
	case try.Kind == First && t.Run == run && shown.Latest+AtOnce < t.Latest:
		if shown.Latest+lag < t.Latest || t.Kind == First {
			t.Base = try.Base
		}
		t.Kind, t.Earliest, t.Sent, t.Latest, t.Connection = First, shown.Earliest, shown.Sent, shown.Latest, shown.Connection
	case try.Kind == Dated && shown.Sent+lag < t.Earliest && !try.Blind:
		// Across runs the clock may only have lost time, so either may be right.
		if t.Kind, t.Earliest, t.Base, t.Connection = Dated, shown.Earliest, try.Base, 0; t.Run == run {
			t.Sent = shown.Sent
		}
		if !t.IsNewIn(t.Run) && !t.Restore {
			t.From = ownRepeatFrom(believed(try.Base), uint64(t.From))
		}
	case try.Kind == Dated && t.Run == run && t.Kind == First:
		t.Earliest = min(max(t.Earliest, shown.Earliest), t.Latest) // the date narrows an arrival that was only bounded
	}
	return t
}

// IsNewIn reports whether a write was first sent during a run, so that no other run can have signed it before.
func (t Ticket) IsNewIn(run Run) bool {
	return t.Run == run && (t.Kind == First || t.Earliest >= run.Began+lag)
}

// cameAfter reports whether a write is new, and later than one that another disk had signed by a given time.
// That disk may be lost, or a twin's that ran beside this one, and only running clocks can tell which.
func (t Ticket) cameAfter(run Run, latest time.Duration) bool {
	return t.IsNewIn(run) && latest <= max(run.Began, t.Sent-lag)
}

// Before reports whether two tickets of one disk prove that t's write was sent before the other's.
func (t Ticket) Before(other Ticket) bool {
	if t.Run == other.Run && t.Kind == First && other.Kind == First && t.Connection != 0 && t.Connection == other.Connection {
		return t.Latest < other.Latest || t.Latest == other.Latest && t.Seq < other.Seq
	}
	if t.Run == other.Run {
		return t.Latest < other.Earliest || t.Latest == other.Earliest && t.Seq < other.Seq
	}
	off := other.Run.Off - t.Run.Off
	ranBetween := t.Run.ID != 0 && off > 0 && other.Earliest != Unknown && (other.Earliest-t.Latest).Milliseconds() > off
	return t.Seq < other.Seq && (other.IsNewIn(other.Run) || ranBetween)
}

// SeemsBefore is Before, but also ranks two first tries that have waited out one pause: by when they may have begun, then by when they ended.
func (t Ticket) SeemsBefore(other Ticket) bool {
	switch {
	case t.Run != other.Run || t.Kind != First || other.Kind != First || t.Before(other) || other.Before(t):
		return t.Before(other)
	case (t.Earliest - other.Earliest).Abs() > AtOnce:
		return t.Earliest < other.Earliest
	}
	return t.Latest < other.Latest
}

// Behind moves a first try just behind a write that came at the same moment and can no longer wait for it. Their clients can expect no order.
func (try Try) Behind(run Run, signed Ticket) Try {
	if signed.Run == run && try.Kind == First && try.Unseen == 0 && try.Arrived <= signed.Latest && signed.Latest < try.Arrived+AtOnce {
		try.Arrived = signed.Latest + 1
	}
	return try
}
