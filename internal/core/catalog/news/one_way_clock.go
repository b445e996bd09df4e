package news

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A radio that is heard one way may pass from one device's earshot to the next. So each tells its neighbours how long it has lacked that radio's news.
// They pass that on, since the next to hear it may be many hops away.

// oneWayClock is such word.
type oneWayClock struct {
	peer    item.DeviceID
	since   time.Duration
	heardAt time.Duration // when a device that hears the radio last said so. Only that renews it, so it cannot go round for ever
}

// oneWayLacked returns how long a gap's news has been lacking, here or at those who heard its neighbour before.
func (n *News) oneWayLacked(now time.Duration, g *gap) time.Duration {
	return now - max(min(g.since, g.takenOverFrom), n.gaps.included[g.peer].at)
}

// clockToTell returns word of one radio that is heard one way. This device's own gets at least every other turn.
func (n *News) clockToTell(now time.Duration) (c oneWayClock, ok bool) {
	if n.jam != 0 {
		return c, false
	}
	clocks := n.ownClocks(now)
	if others := n.clocksToPassOn(now, clocks); len(others) > 0 && (len(clocks) == 0 || n.Rand.IntN(2) == 0) {
		clocks = others
	}
	if len(clocks) == 0 {
		return c, false
	}
	return clocks[n.Rand.IntN(len(clocks))], true
}

// ownClocks leaves out the time before a link was steady.
func (n *News) ownClocks(now time.Duration) (clocks []oneWayClock) {
	for _, g := range n.gaps.list {
		l := n.Links.Link(g.peer)
		if l != nil && (now < g.oneWay.until || l.Unheard() && n.Links.Steady(l)) && l.HearsAnybody() && n.oneWayLacked(now, g) > overdueAfter {
			since := min(max(g.since, g.steady.from), g.toldFrom)
			clocks = append(clocks, oneWayClock{g.peer, max(since, n.gaps.included[g.peer].at), now})
		}
	}
	return clocks
}

// clocksToPassOn leaves out a radio whose news this device has had since, as that then has a way in.
func (n *News) clocksToPassOn(now time.Duration, own []oneWayClock) (clocks []oneWayClock) {
	for _, c := range n.oneWay.clocks {
		told := slices.ContainsFunc(own, func(mine oneWayClock) bool { return mine.peer == c.peer })
		if now < c.heardAt+alarmLasts && !told && c.peer != n.self && n.gaps.included[c.peer].at <= max(c.since, 0) {
			clocks = append(clocks, c)
		}
	}
	slices.SortFunc(clocks, func(a, b oneWayClock) int { return cmp.Compare(a.peer, b.peer) })
	return clocks
}

func (c oneWayClock) write(now time.Duration, w *wire.Writer) {
	w.Fixed(uint64(c.peer), 4)
	w.Age(min(now-c.since, maxClaim), time.Second)
	writeRenewal(now, w, c.heardAt)
}

func (n *News) hearClock(now time.Duration, from item.DeviceID, r *wire.Reader) {
	clocks := n.oneWay.clocks
	maps.DeleteFunc(clocks, func(_ item.DeviceID, c oneWayClock) bool { return now > c.heardAt+maxClaim })
	c := oneWayClock{item.DeviceID(r.Fixed(4)), now - readWaited(r), readRenewal(now, r)}
	if last, known := clocks[c.peer]; r.OK() && n.Proven(from) && (known && c.heardAt > last.heardAt || !known && len(clocks) < link.MaxLinks) {
		clocks[c.peer] = c
	}
}

// takeOverClock is for a steady neighbour that does not seem to hear this device either. It waits for a tally, or all lots would be in doubt.
func (n *News) takeOverClock(now time.Duration, g *gap) (taken bool) {
	c, told := n.oneWay.clocks[g.peer]
	if told && c.heardAt+silentAfter >= g.steady.from && c.since < g.steady.from-behindAfter {
		g.toldFrom = min(g.toldFrom, c.since)
	}
	if g.toldFrom < g.steady.from-behindAfter && g.agreed != nil {
		g.takenOverFrom = g.toldFrom
		g.agreed.clear(n.includedOf(g.agreed.last))
	}
	return g.takenOverFrom != wire.Never
}
