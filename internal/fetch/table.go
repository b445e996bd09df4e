package fetch

import (
	"maps"
	"time"

	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

// trails holds them all. Those to whole versions are found through the items'
// memories, since a map would cost most of the time that a device spends on a seek.
type trails struct {
	whole   []*trail // slot 0 stays empty
	free    []uint16
	deltas  map[target]*trail
	sweptAt time.Duration
}

// find returns the trail to the current version of a target, or nil.
func (f *Fetcher) find(t target) *trail {
	if t.base == 0 {
		return f.trails.whole[f.memory(t.index).trail]
	}
	if tr := f.trails.deltas[t]; tr != nil && tr.version == f.Store.Entry(t.index).Version {
		return tr
	}
	return nil
}

// remember keeps a new trail, if there is room or the older ones make some.
func (f *Fetcher) remember(now time.Duration, tr *trail) {
	ts := &f.trails
	full := func() bool { return len(ts.whole)-len(ts.free)+len(ts.deltas) >= maxTrails }
	if full() && now > ts.sweptAt {
		f.forget(now, now-trailLife/4)
	}
	switch {
	case full():
		f.Count("trails_refused", 1)
	case tr.base != 0:
		ts.deltas[tr.target] = tr
	case len(ts.free) > 0:
		slot := ts.free[len(ts.free)-1]
		ts.whole[slot], ts.free, f.memory(tr.index).trail = tr, ts.free[:len(ts.free)-1], slot
	default:
		ts.whole, f.memory(tr.index).trail = append(ts.whole, tr), uint16(len(ts.whole))
	}
}

func (f *Fetcher) sweep(now time.Duration) {
	if now > f.trails.sweptAt+trailLife/4 {
		f.forget(now, now-trailLife)
	}
}

func (f *Fetcher) forget(now, before time.Duration) {
	f.trails.sweptAt = now
	maps.DeleteFunc(f.trails.deltas, func(_ target, tr *trail) bool { return tr.usedAt < before })
	for _, tr := range f.trails.whole {
		if tr != nil && tr.usedAt < before {
			f.release(f.memory(tr.index))
		}
	}
}

func (f *Fetcher) release(m *memory) {
	if ts := &f.trails; m.trail != 0 {
		ts.whole[m.trail], ts.free, m.trail = nil, append(ts.free, m.trail), 0
	}
}

// trail is find, but starts a new trail if there is none.
func (f *Fetcher) trail(now time.Duration, t target) *trail {
	tr := f.find(t)
	if tr == nil {
		const ago = wire.LongAgo
		e := f.Store.Entry(t.index)
		tr = &trail{
			target: t, version: e.Version, bytes: transfer.WholeBytes(e.Size), seekDue: wire.Never, haveDue: wire.Never,
			told: told{at: ago}, viaAt: ago, memberAt: ago, soughtAt: ago, passedAt: ago, askedAt: ago, pulledAt: ago,
		}
		if t.base != 0 {
			tr.bytes = usualDeltaBytes
		}
		f.remember(now, tr)
	}
	tr.usedAt = now
	return tr
}
