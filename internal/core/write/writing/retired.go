package writing

import (
	"cmp"
	"time"
)

// recallFirst is how long a write with no condition waits for a base to bring back its item.
const recallFirst = 2 * time.Second

// awaitsRecall holds back a write while its item may be retired, and unknown to this disk.
// With no base in reach, it goes on as on any disk that is cut off from its past.
func (wr *Writer) awaitsRecall(w *write) bool {
	if w.recallBy != 0 && wr.Now >= w.recallBy {
		return false
	} else if !wr.Host.Recalls(w.Name) {
		w.recallBy = min(w.recallBy, wr.Now)
		return false
	}
	if w.recallBy = cmp.Or(w.recallBy, wr.Now+recallFirst); w.IsConditional() || w.Seen != nil || w.Delete {
		w.recallBy = wr.Now + recallFirst
	}
	w.awaitTipFrom(wr.Now)
	wr.WakeBy(wr.Now + PollEvery)
	return true
}

// staysHidden reports whether the version that a write's neighbour knows of is retired, so that no news of it will come.
// One that the order spares has come by then, and one that a base brings back holds the write up anyway.
func (wr *Writer) staysHidden(w *write) bool {
	return w.placement.Highest <= wr.Host.RetiredUpTo(w.Name) && wr.Now >= w.placement.Began+recallFirst
}
