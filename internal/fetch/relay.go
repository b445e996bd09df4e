package fetch

import (
	"slices"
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
	watched := p.Waiting > 0 && f.idle(now)
	if watched && now > tr.viaAt+sourceLife {
		tr.viaAt = now // a way that has lapsed is worth trying, since silence is soon noticed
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
	if outbids(p.Waiting*share, transfer.Scale(w.waiting)) {
		w.pulledAt = wire.LongAgo // the next hop has only the old price
	}
	if p.Waiting > 0 {
		w.purpose, w.waiting, w.deadline, w.hops = p.Purpose, p.Waiting*share, p.Deadline, max(w.hops, p.hops+1)
	}
	if watched && w.pulled != 0 {
		f.tell(now, tr) // or the asker, which hears no pull go on, would take this device for gone
	}
	f.at(w, now)
}

// refuse tells the neighbours that the trail ends here.
func (f *Fetcher) refuse(now time.Duration, tr *trail) {
	f.tell(now, tr)
	f.Count("pulls_refused", 1)
}

func (f *Fetcher) stopRelaying(now time.Duration, t target) {
	if w := f.wants[wantKey{t, true}]; w != nil {
		w.until, w.deadline = wire.LongAgo, wire.LongAgo
		f.at(w, now)
	}
}

// RelaysForRead reports whether this device has asked for an item to pass it on to a waiting read.
func (f *Fetcher) RelaysForRead(now time.Duration, i store.Index) bool {
	return slices.ContainsFunc(f.wantList, func(w *want) bool { return w.index == i && w.relayed && now < w.deadline })
}

// OnlyRelays reports whether this device has asked for an item just to pass it on.
func (f *Fetcher) OnlyRelays(i store.Index) bool { return f.wants[own(i)] == nil && f.Wanted(i) }
