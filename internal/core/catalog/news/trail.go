package news

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

// While writes go on, a device that gets a neighbour's news a few seconds late never includes its latest state, so their gap
// never closes. Yet nothing has been lacking for long. So a gap keeps the states before, and its clock runs from the last that is included.
const (
	// trailStep is the least time between two states that are kept, and between two looks at one.
	trailStep = 3 * time.Second
	// looksPerTick bounds the work, since a look at a wide digest takes milliseconds.
	looksPerTick = 2
	// searchedChanges is how many a look tries on each side of where the masses meet.
	searchedChanges = (8*maxDigestBytes - checkBits) / 2
	// One part in latestPart of a digest's reach goes to the changes that came last, whenever they were saved.
	latestPart = 8
)

// pastState is one that this catalog is not known to include.
type pastState struct {
	state
	heardAt, lookedAt time.Duration
	count             uint64 // of this device's changes at the last look
}

// trail has such states of one device, oldest first.
type trail []pastState

func (t *trail) add(heardAt time.Duration, s *state) {
	if last := len(*t) - 1; last >= 0 && (*t)[last].fingerprint() == s.fingerprint() && (*t)[last].bytes >= s.bytes {
		(*t)[last].heardAt = heardAt
	} else if last < 0 || heardAt >= (*t)[last].heardAt+trailStep {
		t.dropUpTo(heardAt - doubtAfter)
		*t = append(*t, pastState{state: *s, heardAt: heardAt, lookedAt: heardAt})
	}
}

func (t *trail) dropUpTo(at time.Duration) {
	*t = slices.DeleteFunc(*t, func(p pastState) bool { return p.heardAt <= at })
}

// A neighbour that has missed a device's states cannot tell fresh news from news as old as their meeting.
// So one that calls, or wants a tally, is also told the state of earlierBy ago.
const earlierBy = overdueAfter

// earlierState returns that state, if this run knows it and it is not the present one.
func (n *News) earlierState(now time.Duration) (s state, ok bool) {
	since := n.changesSince(now - earlierBy)
	if since == 0 || since == rememberedChanges || !n.start.level || now < n.start.at+earlierBy {
		return s, false
	}
	s = n.order.state
	for back := range since {
		c := n.changeBack(back)
		effect := c.effect(n.Store.Entry(c.index).Key)
		xor(s.digest[:], effect[:])
		s.mass -= c.mass()
	}
	return s, true
}

// hearEarlier follows the state that it came with. It counts as if it had been heard at its time.
func (n *News) hearEarlier(now time.Duration, from item.DeviceID, theirs *state) {
	g, p := n.gaps.byPeer[from], pastState{state: *theirs, heardAt: now - earlierBy, lookedAt: now - earlierBy}
	if g == nil || p.heardAt <= n.gaps.included[from].at {
		return
	}
	if n.includes(theirs) {
		g.catchUp(n, now, p)
	} else if len(g.trail) == 0 || p.heardAt < g.trail[0].heardAt {
		g.trail = slices.Insert(g.trail, 0, p)
	}
}

// reviewTrails moves up the clocks that are overdue, as far as this catalog has caught up. The states take turns.
func (n *News) reviewTrails(now time.Duration) {
	for range looksPerTick {
		var next *pastState
		var included func(*News, time.Duration, pastState)
		offer := func(t trail, then func(*News, time.Duration, pastState)) {
			for at := range t {
				p := &t[at]
				if p.mass <= n.order.mass && p.count != n.count && now >= p.lookedAt+trailStep && (next == nil || p.lookedAt < next.lookedAt) {
					next, included = p, then
				}
			}
		}
		for _, g := range n.gaps.list {
			if g.counts && (now > g.from+overdueAfter || g.smothered) || g.unheard.holds(now) && now > g.unheard.from+overdueAfter {
				g.trail.add(g.heardAt, &g.theirs) // a neighbour that is seldom heard may never send another
				offer(g.trail, g.catchUp)
			}
		}
		for _, peer := range slices.Sorted(maps.Keys(n.gaps.quoted)) {
			if q := n.gaps.quoted[peer]; n.claims.Names(now, peer) {
				offer(q.trail, q.catchUp)
			}
		}
		if next == nil {
			return
		}
		if next.lookedAt, next.count = now, n.count; n.includes(&next.state) || n.includesPast(&next.state) {
			included(n, now, *next)
		}
	}
}

// catchUp notes that whatever is still lacking reached the neighbour after a state. If it was late by then, a witness says so.
func (g *gap) catchUp(n *News, now time.Duration, p pastState) {
	if p.fingerprint() == g.theirs.fingerprint() {
		n.include(now, g.peer, &g.theirs, g.heardAt)
		return
	}
	n.gaps.included[g.peer] = inclusion{p.fingerprint(), p.mass, p.heardAt, n.sourceOfState(g.peer, p.heardAt)}
	g.from = max(g.from, p.heardAt)
	g.trail.dropUpTo(p.heardAt)
}

// includesPast is includes for a state that may lack more changes than its digest reaches. In the order of their saving,
// it has nearly all up to some point and nearly none after, and its mass says where that is. So only the changes around that point need
// solving for. That guess decides only whether an explanation is found: one that is has the usual checkBits.
func (n *News) includesPast(theirs *state) bool {
	changes := slices.Clone(n.changes)
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(b.savedAt, a.savedAt) })
	point := 0
	for mass := n.order.mass; mass > theirs.mass; point++ {
		if point == len(changes) {
			return false
		}
		mass -= changes[point].mass()
	}
	b, reach := newBasis((theirs.bytes+7)/8), int(theirs.reach())
	effect := func(c change) []uint64 {
		d := c.effect(n.Store.Entry(c.index).Key)
		return d[:b.words]
	}
	// What a straggler has brought is among the latest. They are numbered above all others, so that they stay in the basis.
	latest := min(reach/latestPart, len(changes))
	b.count = rememberedChanges
	for back := range latest {
		b.add(effect(n.changeBack(back)))
	}
	b.count, reach = 0, reach-latest

	difference := n.order.digest
	xor(difference[:], theirs.digest[:])
	side := min(reach, searchedChanges)
	first, end := max(point-side, 0), min(max(point, side)+side, len(changes))
	for at, lacked := first, 0; at < end; at++ {
		b.add(effect(changes[at]))
		for ; lacked < max(first, at+1-reach); lacked++ {
			xor(difference[:], effect(changes[lacked]))
		}
		if at+1 < min(first+reach, end) {
			continue
		}
		rest := difference
		if _, ok := b.explain(rest[:b.words], 8*theirs.bytes, uint64(lacked-first)); ok {
			return true
		}
	}
	return false
}
