package writing

import (
	"cmp"
	"time"

	"example.com/cairn/internal/core/write/order"
)

// recallFirst is how long a write waits for a base to bring back its item.
const recallFirst = 2 * time.Second

// awaitsRecall holds back a write whose fate depends on an item's past, while that may be retired and unknown to this disk.
// If no base answers, it goes on as on any disk that is out of reach of its past.
func (wr *Writer) awaitsRecall(w *write) bool {
	mayRepeat := !w.ticket.IsNewIn(wr.run) && w.ticket.Kind != order.First
	if !mayRepeat && !w.Delete && w.IfMatch == 0 || w.recallBy != 0 && wr.Now >= w.recallBy || !wr.Host.Recalls(w.Name) {
		return false
	}
	w.recallBy = cmp.Or(w.recallBy, wr.Now+recallFirst)
	w.awaitTipFrom(wr.Now)
	wr.WakeBy(wr.Now + PollEvery)
	return true
}
