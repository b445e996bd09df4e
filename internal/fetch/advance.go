package fetch

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

const (
	// deltaFirst is how long an outdated copy looks for deltas before it considers the whole version.
	deltaFirst = 15 * time.Second

	// flowingFor is how long after a piece a transfer is taken to be still running.
	flowingFor = 500 * time.Millisecond
	// hurriedRetry is the first pause before a waiting read asks again.
	hurriedRetry = 400 * time.Millisecond
)

// advance takes a want's next step, and returns when to look at it again, or never if it is over.
func (f *Fetcher) advance(now time.Duration, w *want) time.Duration {
	ref := f.ref(w.index)
	if w.version != ref.Version {
		if w.relayed && w.version != 0 {
			return wire.Never
		}
		w.version, w.since, w.pulled, w.pulledAt, w.seeks = ref.Version, now, 0, wire.LongAgo, 0
	}
	if now >= w.deadline {
		w.endWait()
	}
	if now >= max(w.until, w.deadline) || f.upToDate(w.index) || w.relayed && f.Transfers.Offer(ref, w.base) > 0 {
		return wire.Never
	}
	progress, partial := f.Transfers.Progress(ref)
	if partial && now < progress.At+flowingFor && !w.stalled {
		w.ignored = 0
		return progress.At + flowingFor
	}
	w.stalled = false
	if !w.relayed && w.pulled == 0 {
		f.lookUp(now, w.index, 0)
	}
	ways := f.ways(now, w)
	reads := w.reads
	if !w.relayed {
		reads = f.gain(now, w.index, f.find(target{index: w.index}))
	}
	if reads+w.waiting == 0 {
		return wire.Never
	}
	var best *trail
	bestCost := 0
	for _, tr := range ways {
		bytes := tr.bytes
		if partial && progress.Delta == (tr.base != 0) {
			bytes = max(progress.MissingBytes, bytes/8)
		}
		if cost := f.cost(now, tr); cost < noRoute && (best == nil || cost*bytes/hopCost < bestCost) {
			best, bestCost = tr, cost*bytes/hopCost
		}
	}
	if best != nil {
		return f.pullAlong(now, w, best, reads, bestCost)
	}
	if w.relayed {
		f.refuse(now, ways[0])
		return wire.Never
	}
	return f.seekAll(now, w, ways, reads)
}

// ways returns the trails that could meet a want.
func (f *Fetcher) ways(now time.Duration, w *want) []*trail {
	if w.relayed {
		return []*trail{f.trail(now, w.target)}
	}
	base := f.base(w.index, w.version)
	if base == 0 {
		return []*trail{f.trail(now, w.target)}
	}
	deltas := f.trail(now, target{w.index, base})
	if now < w.since+deltaFirst && (w.waiting == 0 || w.seeks == 0 && deltas.fruitless == 0) {
		return []*trail{deltas}
	}
	return []*trail{deltas, f.trail(now, w.target)}
}

// base returns the older version that this device could apply deltas to.
func (f *Fetcher) base(i store.Index, wanted item.Version) transfer.Base {
	if held, ok := f.Store.Held(i); ok && held.Version < wanted {
		return transfer.BaseOf(held.Version)
	}
	return 0
}
