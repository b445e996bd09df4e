package news

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// The promised minute runs from when news enters the island, and not anew at each hop. So a notice that is
// no longer fresh says how long it has been on its way, and a state names one version that came late.
// The time belongs to the version: on busy air some gap is always open, and the ages of gaps would add up for ever.

const (
	// maxLate bounds the late versions that a gap remembers.
	maxLate = 16
	// A version that comes lateAfter its saving may be what a claim is about. A witness is named for as long.
	lateAfter = 20 * time.Second
	// followsWithin is the longest pause in a backlog.
	followsWithin = 12 * time.Second
)

// arrival says when a version came here, and since when it had been in the island.
type arrival struct{ at, since time.Duration }

// lateness is what has lately come, of the news that was no longer fresh.
type lateness struct {
	arrivals map[store.Index]arrival
	copy     arrival       // stands for those of a whole catalog, on an empty disk
	askAt    time.Duration // the earliest for another question about a witness
	sweptAt  time.Duration
	// The latest of those that have been longest on their way. More may be following it.
	last  arrival
	index store.Index
	from  item.DeviceID
	far   item.DeviceID // the far end, if it came by a link
	// When its sender last had nothing more, and was not late itself.
	endedAt time.Duration
}

// witness is a late version. Whoever lacks it has been behind for as long as it has been on its way.
type witness struct {
	key     item.Key
	version item.Version
	waited  time.Duration
}

// metAt returns the earliest time from which a neighbour or a far end can have joined this device to its island.
func (n *News) metAt(now time.Duration, peer item.DeviceID) time.Duration {
	l := n.Links.Link(peer)
	if l == nil || l.OneWay() {
		at, _ := n.metAfar(now, peer)
		return at
	}
	at := max(now-l.Age, n.start.at)
	if g := n.gaps.byPeer[peer]; g != nil {
		at = max(at, g.excusedAt)
	}
	if line := n.lifelines[peer]; line != nil {
		at = min(at, line.from)
	}
	return at
}

// enteredAt returns since when a neighbour's news has been in this island.
func (n *News) enteredAt(now time.Duration, from item.DeviceID, v *notice) time.Duration {
	if !v.old(now) {
		return now
	}
	since := now
	if g := n.gaps.byPeer[from]; v.waited > 0 {
		since = max(now-v.waited, n.metAt(now, from))
	} else if g != nil && g.credible {
		since = g.from
	}
	return max(since, v.SavedAt)
}

// arrived notes a version that has been in the island since a time. It is from device 0 if it came by a link.
func (n *News) arrived(now time.Duration, from item.DeviceID, i store.Index, since time.Duration, backlog bool) {
	a, t := arrival{now, since}, &n.lateness
	if !backlog || !n.order.copied {
		t.arrivals[i] = a
	} else if t.copy.at = now; since < t.copy.since {
		t.copy.since = since
	}
	if now > a.since+behindAfter && (a.since < t.last.since+claims.RenewEvery || now > t.last.at+silentAfter) {
		t.last, t.index, t.from, t.far = a, i, from, 0
	}
}

// waited returns how long an item's version has been in the island, to the nearest second, or 0 if that is not known.
func (t *lateness) waited(now time.Duration, i store.Index) time.Duration {
	a, ok := t.arrivals[i]
	if !ok {
		if a = t.copy; now > a.at+maxClaim {
			return 0
		}
	}
	return min(max((now-a.since).Round(time.Second), time.Second), maxClaim)
}

// age returns how late the news is that is still coming in. A device that keeps up with its
// neighbour has no lasting gap, though both are far behind the source of a backlog.
func (t *lateness) age(now time.Duration) time.Duration {
	if now >= t.last.at+followsWithin || t.endedAt > t.last.at {
		return 0
	}
	return t.last.at - t.last.since
}

// expectsLateNews is Behind, with what has come since the last tick.
func (n *News) expectsLateNews(now time.Duration) bool { return n.Behind() || n.lateness.age(now) > 0 }

func (t *lateness) sweep(now time.Duration) {
	if now > t.sweptAt+followsWithin {
		t.sweptAt = now
		maps.DeleteFunc(t.arrivals, func(_ store.Index, a arrival) bool { return now > a.at+maxClaim })
	}
}

// witness returns the version to name in a state. Its wait is 0 if there is none.
func (n *News) witness(now time.Duration) witness {
	t := &n.lateness
	if now >= t.last.at+min(lateAfter*time.Duration(n.tellings), maxClaim) {
		return witness{}
	}
	e := n.Store.Entry(t.index)
	return witness{e.Key, e.Version, t.waited(now, t.index)}
}

func (x witness) write(w *wire.Writer) {
	w.Fixed(uint64(x.key), 8)
	w.Uint(uint64(x.version))
	w.Uint(uint64(x.waited / time.Second))
}

func readWitness(r *wire.Reader) witness {
	return witness{item.Key(r.Fixed(8)), item.Version(r.Uint(uint64(item.MaxVersion))), readWaited(r)}
}

func readWaited(r *wire.Reader) time.Duration {
	return time.Duration(r.Uint(uint64(maxClaim/time.Second))) * time.Second
}

// lateVersion is a witness that was lacking, and since when.
type lateVersion struct {
	witness
	from, namedAt time.Duration
}

// hearWitness follows the state that it came with. Any of those that a neighbour has named may come first, so a gap keeps the oldest few.
func (n *News) hearWitness(now time.Duration, from item.DeviceID, x witness) {
	g := n.gaps.byPeer[from]
	if g == nil || !n.Proven(from) {
		return
	}
	if !n.lacks(x) {
		return
	}
	g.late = slices.DeleteFunc(g.late, func(v lateVersion) bool { return !n.lacks(v.witness) })
	if slices.ContainsFunc(g.late, func(v lateVersion) bool { return v.key == x.key }) {
		return
	}
	if len(g.late) < maxLate {
		g.late = append(g.late, lateVersion{x, max(now-x.waited, n.metAt(now, from)), now})
	}
}

// askForWitness asks the best neighbour for an overdue version that it has named. On busy air a comparison needs many full frames to find it.
func (n *News) askForWitness(now time.Duration) {
	if now < n.lateness.askAt || !n.late() || n.jam > 0 {
		return
	}
	n.lateness.askAt = now + probeEvery
	var best *gap
	var wanted witness
	for _, g := range n.gaps.list {
		at := slices.IndexFunc(g.late, func(v lateVersion) bool { return now > v.from+overdueAfter && n.lacks(v.witness) })
		if at >= 0 && (best == nil || n.Links.Quality(g.peer) > n.Links.Quality(best.peer)) {
			best, wanted = g, g.late[at].witness
		}
	}
	if best != nil {
		askedAt := n.compare.askedAt // so short a question puts off no comparison
		n.sendWant(now, best.peer, []lacked{{hashOf(wanted.key, wanted.version), true}})
		n.compare.askedAt = askedAt
	}
}

func (n *News) lacks(x witness) bool {
	_, mine := n.find(x.key)
	return mine < x.version
}

// begun returns when a gap's clock began. A witness sets that back only until it has come: the gap may stay open for fresher news.
func (n *News) begun(g *gap) time.Duration {
	from := min(g.from, n.lifelineFrom(g))
	for _, v := range g.late {
		if n.lacks(v.witness) {
			from = min(from, n.lackedFrom(g, v))
		}
	}
	return from
}

// lackedFrom returns since when a witness has been lacking in one island. A link that has been too poor since it was named ends that time, as it does the gap's.
func (n *News) lackedFrom(g *gap, v lateVersion) time.Duration {
	joinedAt := g.excusedAt
	if line := n.lifelines[g.peer]; line != nil {
		joinedAt = min(joinedAt, line.from)
	}
	return max(v.from, joinedAt)
}

// lifelineFrom returns since when a gap's news may have been waiting at a relay, or wire.Never.
func (n *News) lifelineFrom(g *gap) time.Duration {
	line := n.lifelines[g.peer]
	switch {
	case line == nil:
		return wire.Never
	case n.mayDateFromStart(g, line):
		return min(line.copyingAt, line.from)
	}
	return line.copyingAt
}
