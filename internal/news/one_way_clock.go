package news

import (
	"maps"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/link"
	"example.com/cairn/internal/wire"
)

// A radio that is heard one way may pass from one device's earshot to the next. So each tells its neighbours how long it has lacked that radio's news.

// oneWayClock is such word.
type oneWayClock struct{ since, heardAt time.Duration }

// oneWayLacked returns how long a gap's news has been lacking, here or at those who heard its neighbour before.
func (n *News) oneWayLacked(now time.Duration, g *gap) time.Duration {
	return now - max(min(g.since, g.takenOverFrom), n.gaps.included[g.peer].at)
}

// clockToTell returns one of the gaps to neighbours that are heard one way just now, or nil.
func (n *News) clockToTell(now time.Duration) *gap {
	return n.drawGap(func(g *gap) bool {
		l := n.Links.Link(g.peer)
		return l != nil && (now < g.oneWay.until || l.Unheard() && n.Links.Steady(l)) && l.HearsAnybody() && n.oneWayLacked(now, g) > overdueAfter && n.jam == 0
	})
}

func (n *News) drawGap(fits func(*gap) bool) (drawn *gap) {
	found := 0
	for _, g := range n.gaps.list {
		if !fits(g) {
			continue
		}
		if found++; found == 1 || n.Rand.IntN(found) == 0 {
			drawn = g
		}
	}
	return drawn
}

// writeClock leaves out the time before the link was steady.
func (n *News) writeClock(now time.Duration, w *wire.Writer, g *gap) {
	w.Fixed(uint64(g.peer), 4)
	w.Age(min(n.oneWayLacked(now, g), now-min(g.steady.from, g.takenOverFrom), maxClaim), time.Second)
}

func (n *News) hearClock(now time.Duration, from item.DeviceID, r *wire.Reader) {
	clocks := n.oneWay.clocks
	maps.DeleteFunc(clocks, func(_ item.DeviceID, c oneWayClock) bool { return now > c.heardAt+maxClaim })
	if peer, lacked := item.DeviceID(r.Fixed(4)), readWaited(r); r.OK() && n.Proven(from) && len(clocks) < link.MaxLinks {
		clocks[peer] = oneWayClock{now - lacked, now}
	}
}

// takeOverClock is for a steady neighbour that does not seem to hear this device either. It waits for a tally, or all lots would be in doubt.
func (n *News) takeOverClock(now time.Duration, g *gap) (taken bool) {
	c, told := n.oneWay.clocks[g.peer]
	if told && c.heardAt+silentAfter >= g.steady.from && c.since < g.steady.from-behindAfter && g.agreed != nil {
		g.takenOverFrom = min(g.takenOverFrom, c.since)
		g.agreed.clear(n.includedOf(g.agreed.last))
	}
	return g.takenOverFrom != wire.Never
}
