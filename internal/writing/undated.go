package writing

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
)

// noteWithin is how long a refusal may wait for the disk, however short its client's wait.
const noteWithin = 2 * time.Second

// AwaitsNote returns for how much longer the refusal of a request must wait for the disk to sync its stamp, or 0.
// If the power failed first, an undated repeat would pass a later write.
func (r *Request) AwaitsNote(waited time.Duration) time.Duration {
	if r.IdempotencyKey == "" {
		return 0
	}
	return max(r.Wait-waited, noteWithin)
}

// undatedWrite is one whose repeat only a stamp tells from a new write.
type undatedWrite struct {
	key  item.Key
	mark item.Mark
}

// namePassed has a commit name the undated writes that came before its own and were never saved, since their stamps go with the disk.
func (wr *Writer) namePassed(w *write, c *item.Commit) {
	below := wr.head(w.key)
	if w.again != nil {
		below = w.again.Top.Commit
	}
	marks := wr.unsavedBefore(w)
	if below != nil {
		for _, low := range below.Passed {
			marks = append(marks, item.Mark(low))
		}
	}
	for _, mark := range marks {
		c.Pass(mark)
	}
}

// unsavedBefore returns the newest first.
func (wr *Writer) unsavedBefore(w *write) (marks []item.Mark) {
	own := w.Stamp.Span
	if w.receipt == "" && w.again == nil { // a write without a key has no stamp
		own = wr.Sendings.stampOf(w).Span
	}
	stamps := map[item.Mark]history.Stamp{}
	for _, u := range wr.Sendings.undated {
		if u.key != w.key || u.mark == w.Mark || u.mark == w.unreadMark() || wr.lists.Of[w.key].Names(u.mark) {
			continue
		}
		if s := wr.Sendings.get(u.mark); s.Before(own) {
			marks, stamps[u.mark] = append(marks, u.mark), s
		}
	}
	slices.SortFunc(marks, func(a, b item.Mark) int {
		return cmp.Or(cmp.Compare(stamps[b].Run, stamps[a].Run), cmp.Compare(stamps[b].To, stamps[a].To), cmp.Compare(a, b))
	})
	return marks
}

func (w *write) isPassedBy(c *item.Commit) bool {
	return w.sending() == history.Undated && (c.Passes(w.Mark) || c.Passes(w.unreadMark()))
}
