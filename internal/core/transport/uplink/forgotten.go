package uplink

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core/peers/presence"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Doubt spares what an owner vouches for, but one that has restarted may be on a card that has missed a run. Only the news can show that.
// So a device that is nearing doubt tells its far ends which numbers such a run would have used, and news of those goes ahead of any backlog.

// spansPerTick take about half of the slowest link.
const spansPerTick = 32

// numberSpan has an owner's numbers between those of its card's earlier runs and those of its present one.
type numberSpan struct{ above, below item.Version }

func (s numberSpan) has(v item.Version) bool { return s.above < v && v < s.below }

type numberSpans map[item.DeviceID]numberSpan

// spansNearby returns those of the owners whose word on earlier runs counts at this site.
func (u *Uplinks) spansNearby(now time.Duration) numberSpans {
	words, found := u.Presence.Vouchings(now), numberSpans{}
	words[u.Identity.DeviceID] = u.Host.Vouching()
	for i := range store.Index(u.Store.Len()) {
		e := u.Store.Entry(i)
		word := words[e.OwnerID]
		if word.Disk >= word.Run || !u.Store.IsNews(i) {
			continue
		}
		s, begun := found[e.OwnerID]
		if !begun {
			s = numberSpan{word.Run - 1, item.MaxVersion + 1}
		}
		if e.Version >= word.Run {
			s.below = min(s.below, e.Version)
		}
		found[e.OwnerID] = s
	}
	return found
}

// tellSpans also passes on those of other far ends, since the backlog may be some links away.
func (u *Uplinks) tellSpans(now time.Duration) {
	if !u.Working() || !u.News.NearsDoubt() {
		return
	}
	nearby := u.spansNearby(now)
	for l := range u.working {
		all := maps.Clone(nearby)
		for other := range u.working {
			for owner, s := range other.heardSpans {
				if known, ok := all[owner]; other.id != l.id && (!ok || s.above < known.above) {
					all[owner] = s
				}
			}
		}
		maps.DeleteFunc(all, func(owner item.DeviceID, s numberSpan) bool {
			told, ok := l.toldSpans[owner]
			return ok && told.above == s.above
		})
		if len(all) == 0 || len(l.errands) > 0 {
			continue
		}
		var w wire.Writer
		for _, owner := range slices.Sorted(maps.Keys(all))[:min(len(all), spansPerTick)] {
			l.toldSpans.put(owner, all[owner])
			w.Fixed(uint64(owner), 4)
			w.Uint(uint64(all[owner].above))
			w.Uint(uint64(all[owner].below))
		}
		l.post(kindSpans, w)
	}
}

// put forgets all others when the table is full. They are then told again.
func (s *numberSpans) put(owner item.DeviceID, to numberSpan) {
	if *s == nil || len(*s) > 2*presence.MaxDevices {
		*s = numberSpans{}
	}
	(*s)[owner] = to
}

func (u *Uplinks) hearSpans(l *link, r *wire.Reader) {
	heard, b := numberSpans{}, l.backlog
	number := func() item.Version { return item.Version(r.Uint(uint64(item.MaxVersion + 1))) }
	for r.More() {
		if owner, s := item.DeviceID(r.Fixed(4)), (numberSpan{number(), number()}); r.OK() {
			heard[owner] = s
			l.heardSpans.put(owner, s)
		}
	}
	for i := range store.Index(u.Store.Len()) {
		if e := u.Store.Entry(i); heard[e.OwnerID].has(e.Version) && u.Store.IsNews(i) && (!b.compared || b.placeOf(i).lane == dueNews) {
			b.add(wire.LongAgo, i, place{lane: ownNews})
		}
	}
}
