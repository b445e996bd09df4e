package order

import (
	"cmp"
	"time"

	"example.com/cairn/internal/model/item"
)

// Tip is what a write would go over: its item's highest version, or the write ahead of it.
type Tip struct {
	Version item.Version // 0 if there is none, or it has no number yet
	Deleted bool
	Same    item.SameAs
	Commit  *item.Commit // nil if it is not at hand
	Ticket  *Ticket      // of its write, if this disk has signed that or is about to

	At     time.Duration // when its age says that it was written
	Guess  time.Duration // how much later that may be, since no clock ran. If not 0, it may also be any amount earlier
	Latest time.Duration // as in Saved
}

// isOtherThan reports whether a restore would write over content that came after its export.
func (tip Tip) isOtherThan(try Try) bool {
	return !tip.Deleted && tip.Version > max(try.Restores, try.Exported) && cmp.Or(tip.Same.Version, tip.Version) != try.Restores
}

// Write is one whose turn has come.
type Write struct {
	Mark     item.Mark
	Ticket   Ticket
	Follows  *Ticket       // of the waiting write that its base stood for, if this disk met that
	Since    time.Duration // Try.Since of its latest request in this run, or Unknown
	Names    bool          // its condition names the tip
	Creates  bool          // as in Try
	Queued   bool          // it has waited in the outbox, for a time that some clock can tell
	Replaced bool          // some saved commit passes it
	Repeat   bool          // its client has given up an earlier try
}

// Verdict says what is to be done with a write.
type Verdict uint8

// The verdicts.
const (
	Over       Verdict = iota + 1 // it is later than the tip, and replaces it
	Beside                        // it seems so, without proof. It goes on top, and the tip is kept as a conflict
	IsTip                         // it has been saved already
	Superseded                    // it is earlier than the tip
	Unordered                     // nothing shows that it is later
	AwaitTip                      // the tip may be this very write, and its commit would tell
)

// Judge rules on a write.
func Judge(run Run, w Write, tip Tip) Verdict {
	switch c := tip.Commit; {
	case c != nil && c.Mark == w.Mark:
		return IsTip
	case c != nil && c.Passes(w.Mark), w.Replaced:
		return Superseded
	}
	switch p := place(run, w, tip); {
	case p == later:
		return Over
	case p == unproven && seemsLater(run, w, tip):
		return Beside
	case tip.Commit == nil && tip.Ticket == nil && !w.Ticket.IsNewIn(run):
		return AwaitTip
	case p == earlier:
		return Superseded
	}
	return Unordered
}

// placing is how one write lies to another.
type placing int8

const (
	earlier placing = iota - 1
	unproven
	later
)

// place takes versions as proof first, then the tickets of this disk, and last the times of running clocks.
func place(run Run, w Write, tip Tip) placing {
	t := w.Ticket
	if tip.Version == 0 && tip.Ticket == nil || w.Names || tip.Is(t.Base) {
		return later
	}
	// It is later than whatever that write was, even if that is never saved.
	if f := w.Follows; f != nil && (f.Kind == First || tip.Is(f.Base)) && place(run, Write{Ticket: *f, Since: Unknown}, tip) == later {
		return later
	}
	if other := tip.Ticket; other != nil {
		switch {
		case other.Before(t):
			return later
		case t.Before(*other), other.Run == t.Run && t.Sent < other.Earliest:
			return earlier
		}
	}
	// With no lower base, an undated write says nothing but its condition, which holds over a deletion that came before the owner met it.
	cameBefore := tip.Ticket == nil && tip.Commit != nil || tip.Ticket != nil && tip.Ticket.Seq < t.Seq
	if w.Creates && tip.Deleted && t.Kind == Undated && t.Run == run && cameBefore && (t.Base == 0 || t.Base > tip.Version) {
		return later
	}
	if t.Run == run {
		w.Since = max(w.Since, t.Earliest)
	}
	from, to := tip.written(run)
	switch {
	case tip.Ticket == nil && t.IsNewIn(run) && from <= t.Sent+lag: // only a twin's version can be later
		if max(from, tip.Latest) > t.Sent && !tip.Same.Restored {
			return unproven
		}
		return later
	case w.Since != Unknown && to < w.Since:
		return later
	case t.Run == run && t.Sent < from, t.Run != run && (run.Began < from || w.Since != Unknown && w.Since < from):
		return earlier
	}
	return unproven
}

// Is reports whether a number stands for the tip's write.
func (tip Tip) Is(v item.Version) bool {
	again := tip.Commit != nil && tip.Commit.Again && (v == tip.Commit.Parent || v == tip.Same.Version && !tip.Same.Restored && tip.Same.Earlier == 0)
	return v != 0 && (v == tip.Version || again || tip.Ticket != nil && v == tip.Ticket.Ceiling() && (tip.Ticket.Kind == First || !tip.Ticket.Restore))
}

// written bounds when the tip's write was first sent, by running clocks alone.
func (tip Tip) written(run Run) (from, to time.Duration) {
	var leeway time.Duration
	switch t := tip.Ticket; {
	case t != nil && t.Run == run:
		return t.Earliest, t.Latest
	case tip.Version == 0, tip.Same.Restored, t != nil && t.Kind == Guessed:
		return Unknown, run.Began - 1
	case t != nil:
		leeway = t.Latest - t.Sent // its date may have erred high
	case tip.Commit == nil:
		leeway = lag // it may be the very write that is being judged
	}
	if tip.Guess != 0 {
		return Unknown, min(tip.At+tip.Guess+leeway, run.Began-1)
	}
	return tip.At, tip.At + leeway
}

// seemsLater is for what may be first tries, which nobody can send anew without the risk of a double. A repeat whose order is unknown is refused.
func seemsLater(run Run, w Write, tip Tip) bool {
	t := w.Ticket
	if t.Kind == Undated { // its base outranks the tip in any case
		return tip.Version < t.Base && (tip.Ticket == nil || tip.Ticket.Run != t.Run && tip.Ticket.Seq < t.Seq)
	}
	if tip.Ticket == nil && t.IsNewIn(run) { // a twin wrote at about the same time
		return true
	}
	if t.Kind != First || t.Restore {
		return false
	}
	if tip.Ticket != nil { // both have waited out one pause
		return !w.Repeat && tip.Ticket.Run == t.Run && tip.Ticket.SeemsBefore(t)
	}
	// A disk that knew an earlier version, and not this one, has been taken out and put back.
	return w.Queued && t.Run != run && t.Base == 0 && !tip.Same.Restored && t.From > tip.Version && t.Sent > tip.At
}
