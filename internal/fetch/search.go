package fetch

import (
	"time"

	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

const (
	// seekMargin is how far under the price of the air a transfer may be and still be sought.
	seekMargin = 2
	// A seek gets a frame of its own only far above the price, unless a member is known to hold the item.
	hurryMargin = -20
	// seekAgain is the pause after a fruitless seek. It grows while the neighbours stay the same.
	seekAgain = 8 * time.Second
)

// seekAll seeks each of a want's ways whose turn has come, and returns when to look again.
func (f *Fetcher) seekAll(now time.Duration, w *want, ways []*trail, reads float32) time.Duration {
	if now < f.keeping.fullUntil && f.keeps(w) {
		return now + keptPull
	}
	// In a crowd, unhurried answers are spread so widely that few find their way back over two hops.
	prompt := f.keeps(w) && f.crowded()
	eager, due := f.quiet(now) || w.purpose == transfer.BeforeWrite, now+seekAgain/2
	if w.waiting > 0 {
		due = now + hurriedRetry*time.Duration(1+w.seeks)
	} else if f.keeps(w) {
		due = now + keptSeek/2
	} else if len(ways) == 1 && ways[0].base != 0 {
		due = now + deltaFirst/5
	}
	for _, tr := range ways {
		again := f.seekPause(tr)
		// A seek that was priced out says nothing about one that is worth much more.
		raised := w.waiting > 0 && tr.seek.hops == 0 && tr.fruitless > 0 && outbids(reads+w.waiting, tr.seek.reads)
		if raised {
			again = hurriedRetry
		} else if w.waiting > 0 && eager {
			again = hurriedRetry * time.Duration(min(tr.fruitless, 4))
		} else if f.keeps(w) && tr.fruitless < keptSeeks {
			again = min(again, keptSeek)
		} else if tr.base != 0 && now < w.since+deltaFirst {
			again = deltaFirst / 5
		}
		grade := w.grade(reads, tr.bytes)
		// A frame of its own is spent only where the read stands a fair chance.
		outstanding := !f.idle(now) && f.affordable(now, grade, hurryMargin)
		atHand := f.memory(w.index).spread > 0 && f.affordable(now, grade, seekMargin)
		hurried := prompt || w.waiting > 0 && (eager || raised || tr.fruitless < 2 && (outstanding || atHand))
		if now >= tr.soughtAt+again && f.affordable(now, grade, seekMargin+f.leeway(now, w)) {
			f.seek(now, tr, reads+w.waiting, hurried)
		} else if hurried && tr.seek.hops == 0 && tr.seekDue != wire.Never {
			tr.seekDue, tr.hurried = now, true
			f.schedule(tr)
		}
	}
	w.seeks = min(w.seeks+1, 3)
	return due
}

// seekPause is how long after a seek it is worth repeating.
func (f *Fetcher) seekPause(tr *trail) time.Duration {
	if tr.fruitless == 0 {
		return time.Second
	}
	if f.arrivedAt > tr.soughtAt {
		return seekAgain
	}
	return seekAgain * time.Duration(min(tr.fruitless, 2))
}
