package writing

import "example.com/cairn/internal/history"

// Undone is a queued write that is never to be tried, since a deletion was made over it. That deletion has seen
// nothing else, so it may replace only what this write could have.
type Undone struct {
	Request // as it would be tried
	write   *write
}

// undoneOf returns the write that an unsigned deletion stands in for, or nil.
func (wr *Writer) undoneOf(w *write) *write {
	u := w.InPlaceOf
	if u == nil || w.escaped {
		return nil
	}
	if u.write == nil {
		u.write = wr.NewWrite(u.Request)
		wr.stamp(u.write)
	}
	return u.write
}

// limitToUndone gives a deletion the verdict of the write that it stands in for, unless that could be signed or is the item's version.
func (wr *Writer) limitToUndone(w *write, d history.Decision) history.Decision {
	if undone := wr.undoneOf(w); undone != nil && d.Verdict == history.Sign {
		if its := wr.decide(undone); its.Verdict != history.IsSaved {
			d.Verdict, d.Unseen = its.Verdict, d.Unseen || its.Unseen
		}
	}
	return d
}
