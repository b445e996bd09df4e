package fetch

import (
	"time"

	"example.com/cairn/internal/store"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

// relayBoost makes up for what each relay and its neighbours gain from a version that passes by.
const relayBoost = 1.3

// relay takes on a neighbour's pull of something that is not here.
func (f *Fetcher) relay(now time.Duration, t target, p pull) {
	tr := f.trail(now, t)
	if tr.via == p.From || p.hops >= maxHops {
		tr.via = 0
	}
	if f.cost(now, tr) >= noRoute {
		f.refuse(now, tr)
		return
	}
	w := f.want(now, wantKey{t, true}, now+transfer.RequestLife)
	share := min(relayBoost*float32(p.hops+1)/float32(p.hops+2), 1)
	if reads := p.Reads * share; reads >= w.reads || now > w.pulledAt+pullAgain {
		w.reads, w.hops = reads, p.hops+1
	}
	if p.Waiting > 0 {
		w.waiting, w.deadline, w.hops = p.Waiting*share, p.Deadline, max(w.hops, p.hops+1)
	}
	f.at(w, now)
}

// refuse tells the neighbours that the trail ends here.
func (f *Fetcher) refuse(now time.Duration, tr *trail) {
	tr.haveDue = now
	f.schedule(tr)
	f.Count("pulls_refused", 1)
}

func (f *Fetcher) stopRelaying(now time.Duration, t target) {
	if w := f.wants[wantKey{t, true}]; w != nil {
		w.until, w.deadline = wire.LongAgo, wire.LongAgo
		f.at(w, now)
	}
}

// OnlyRelays reports whether this device has asked for an item just to pass it on.
func (f *Fetcher) OnlyRelays(i store.Index) bool { return f.wants[own(i)] == nil && f.Wanted(i) }
