package writing

import (
	"time"

	"example.com/cairn/internal/model/item"
)

// linkWait is how long a write waits for each further witness of its item's earlier writes.
const linkWait = recoverFirst / 2

// awaitsEarlierWrites holds back a write that would conflict with a version of a lost disk, while the names of the writes before that one are coming back.
// It may be the repeat of one of those, and would bring an old text to the top.
func (wr *Writer) awaitsEarlierWrites(t turn) bool {
	w := t.write
	if !t.misses || t.tip.Ticket != nil || wr.Host.Alone() {
		return false
	}
	missing := wr.shelf.MissingLink(w.key)
	if missing != 0 && missing != w.link.mark {
		if w.link.mark == 0 {
			wr.shelf.SeekChain(w.key)
		}
		w.link = awaitedLink{missing, wr.Now + linkWait}
		for _, waiting := range w.waiters { // it leaves time to save it
			w.link.until = min(w.link.until, waiting.since+(waiting.deadline-waiting.since)*4/5)
		}
	}
	if missing == 0 || wr.Now >= w.link.until {
		return false
	}
	wr.stopPlacing(w)
	wr.WakeBy(wr.Now + PollEvery)
	return true
}

type awaitedLink struct {
	mark  item.Mark
	until time.Duration
}
