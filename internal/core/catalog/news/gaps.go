package news

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	usableLink = 0.2
	// overdueAfter is when a gap that bears on the promise goes before all others.
	overdueAfter = 12 * time.Second
	// An overdue gap waits only this part of the pause between comparisons, since few devices have one at a time.
	overduePause = 8
	// busyDelay is how much longer the flood takes while it moves in batches.
	busyDelay = 5 * time.Second
	maxRest   = 8 * time.Second
	// A neighbour that has been silent for this long may have left.
	silentAfter = 8 * time.Second
)

// gap is open while this catalog is not known to include a neighbour's.
type gap struct {
	peer     item.DeviceID
	theirs   state         // as last heard
	run      uint32        // of the device that told it
	runAt    time.Duration // when a state first showed that run
	heardAt  time.Duration
	count    uint64 // of this device's changes at the time
	greeting bool   // it is starting itself
	richer   bool   // it had at least this catalog's mass then
	foreign  int    // about how many names of other sites it knows, if it is at this device's
	trail    trail
	heads    *heads

	since    time.Duration // when it opened
	askAt    time.Duration
	rest     time.Duration // after a comparison that failed
	siftedAt time.Duration // when filters last asked that neighbour for its news, though it had less
	// A mass of the neighbour's that was above this catalog's, and when it was heard.
	lead    uint64
	leadAt  time.Duration
	late    []lateVersion // of the neighbour's, that were lacking here
	witness lateVersion   // the last that it has named
	evidence
}

// gaps are the open ones, oldest first.
type gaps struct {
	list     []*gap
	byPeer   map[item.DeviceID]*gap
	due      time.Duration
	included map[item.DeviceID]inclusion
	quoted   map[item.DeviceID]*quoted
	copiers  map[item.DeviceID]time.Duration // when each was last heard to be one
	quotedAt time.Duration                   // when this device last heard its own state quoted
	copierAt time.Duration                   // when a neighbour was last heard to be filling an empty catalog
}

// inclusion is a neighbour's last state that this catalog included, so that one which stands still needs no new proof.
type inclusion struct {
	fingerprint, mass uint64
	at                time.Duration // when it was heard
	source            source
}

func newGaps() gaps {
	return gaps{byPeer: map[item.DeviceID]*gap{}, included: map[item.DeviceID]inclusion{}, copiers: map[item.DeviceID]time.Duration{}, quoted: map[item.DeviceID]*quoted{}, due: wire.Never, copierAt: wire.LongAgo, quotedAt: wire.LongAgo}
}

// fingerprint is what all digests of one state have in common.
func (s *state) fingerprint() uint64 { return s.digest[0] ^ s.mass }

// isEmpty goes by the digest too, since a version that was signed by a clock at its very beginning has no mass.
func (s *state) isEmpty() bool { return s.mass == 0 && s.digest[0] == 0 }

// account takes a neighbour's state, and reports whether this catalog includes it.
func (n *News) account(now time.Duration, from item.DeviceID, theirs *state) (includes bool) {
	gs := &n.gaps
	if theirs.copied {
		n.noteCopier(now, from, theirs)
	}
	if n.awaitsTwinOf(now, from) {
		return n.includes(theirs)
	}
	if theirs.isEmpty() || gs.included[from].fingerprint == theirs.fingerprint() || n.includes(theirs) {
		n.include(now, from, theirs, now)
		return true
	}
	// One that is filling an empty catalog has only what its neighbours have, and makes claims on them if that takes long.
	// A start cannot wait for that, and the neighbours may be others than its own.
	if theirs.copied && theirs.mass < n.order.mass && n.start.level {
		if line := n.lifelines[from]; line != nil {
			line.copyingAt = min(line.copyingAt, now)
		}
		if n.holdClaims(now, from); gs.byPeer[from] != nil {
			n.dropGap(now, from)
		}
		return false
	}
	if g := gs.byPeer[from]; g != nil {
		n.review(now, g)
	}
	g := gs.byPeer[from]
	if g == nil {
		if n.Links.Link(from) == nil && from != n.self {
			return false
		}
		g = &gap{peer: from, since: now, askAt: wire.Never, evidence: evidence{from: now, wellFrom: now}}
		if at, copied := gs.copiers[from]; copied && !theirs.copied {
			g.from = max(min(at, now-overdueAfter), gs.included[from].at) // its own writes may have been hidden for so long
		}
		gs.list, gs.byPeer[from] = append(gs.list, g), g
	}
	if l := n.Links.Link(from); l != nil {
		if run, _ := l.Run(); run != g.run {
			g.run, g.runAt = run, now
		}
		if !l.OneWay() {
			g.calls = 0
		}
	}
	if g.attended = false; g.lead <= n.order.mass {
		g.lead, g.leadAt = theirs.mass, now
	}
	g.theirs, g.heardAt, g.count, g.richer = *theirs, now, n.count, theirs.mass >= n.order.mass
	if now > g.since { // most gaps close before a second state
		g.trail.add(now, theirs)
	}
	g.askAt = min(g.askAt, now+max(n.askDelay(now, g), g.rest))
	gs.due = min(gs.due, g.askAt)
	return false
}

// askDelay leaves time for the flood, which mostly brings what a beacon has shown.
func (n *News) askDelay(now time.Duration, g *gap) time.Duration {
	if !n.start.level {
		return wire.Between(n.Rand, 0, 2*n.hop())
	}
	delay := n.turn(0.6, 1.6)
	if n.busy(now) {
		delay += busyDelay
	}
	if !g.richer {
		delay += overdueAfter / 2 // that neighbour surely lacks something, and so asks first
	}
	return delay
}

// include notes that this catalog includes a neighbour's state.
func (n *News) include(now time.Duration, peer item.DeviceID, theirs *state, heardAt time.Duration) {
	n.gaps.included[peer] = inclusion{theirs.fingerprint(), theirs.mass, heardAt, n.sourceOfState(peer, heardAt)}
	n.closeGap(now, peer, theirs.mass)
}

// closeGap notes that this catalog includes all that a neighbour had when it was last heard.
func (n *News) closeGap(now time.Duration, peer item.DeviceID, mass uint64) {
	if line := n.lifelines[peer]; line != nil {
		line.copyingAt = wire.Never
	}
	if g := n.gaps.byPeer[peer]; g != nil { // a sketch names no state, but the next gap must not be dated back beyond it
		last := n.gaps.included[peer]
		last.at, last.source = max(last.at, min(g.since, g.heardAt)), n.sourceOfState(peer, g.since)
		n.gaps.included[peer] = last
	}
	n.start.match(peer, mass)
	n.dropGap(now, peer)
}

func (n *News) dropGap(now time.Duration, peer item.DeviceID) {
	n.start.unmatched = slices.DeleteFunc(n.start.unmatched, func(id item.DeviceID) bool { return id == peer })
	if gs := &n.gaps; gs.byPeer[peer] != nil {
		gs.list = slices.DeleteFunc(gs.list, func(g *gap) bool { return g.peer == peer })
		delete(gs.byPeer, peer)
	}
	if c := &n.compare; c.peer == peer && c.due != wire.Never {
		c.pass = pass{}
		n.endComparison(now)
	}
}

// review closes a gap if the news that has come since is enough, and reports whether it was.
func (n *News) review(now time.Duration, g *gap) bool {
	if n.count == g.count || !n.includes(&g.theirs) {
		return false
	}
	n.include(now, g.peer, &g.theirs, g.heardAt)
	return true
}

func (n *News) reviewGaps(now time.Duration) {
	for _, g := range slices.Clone(n.gaps.list) {
		switch {
		case n.review(now, g) || !n.hasLeft(now, g):
		case g.unheard.holds(now) && !g.counts:
			g.excuse(now) // only that narrower doubt is left of it
		default:
			n.dropGap(now, g.peer)
		}
	}
	if len(n.gaps.included) > link.MaxLinks {
		clear(n.gaps.included)
	}
	maps.DeleteFunc(n.gaps.copiers, func(_ item.DeviceID, at time.Duration) bool { return now > at+maxClaim })
}

// hasLeft reports whether a gap's neighbour is gone. Silence shows that only of one that did not count anyway.
func (n *News) hasLeft(now time.Duration, g *gap) bool {
	if g.peer == n.self {
		return now > g.heardAt+2*silentAfter
	}
	l := n.Links.Link(g.peer)
	if g.callsLeft() <= 0 && (l == nil || !l.OneWay()) {
		return true
	}
	// One that was close, and has not been heard enough to be proven live, keeps its clock in case it is heard again.
	return l == nil && !g.counts && !(g.sudden && !g.credible && now < g.heardAt+maxClaim)
}

// stepGaps starts a comparison once a gap is due.
func (n *News) stepGaps(now time.Duration) {
	gs := &n.gaps
	if now < gs.due || n.compare.due != wire.Never {
		return
	}
	if n.fills() || now < n.fullUntil {
		gs.due = now + n.turn(0.2, 1)
		return
	}
	var best *gap
	for _, g := range slices.Clone(gs.list) {
		switch {
		case now < g.askAt:
		case !n.worthAsking(now, g):
			g.askAt = now + n.turn(0.2, 0.6)
		case n.review(now, g):
		case best == nil || n.priority(now, g) > n.priority(now, best):
			best = g
		}
	}
	if best != nil {
		if !n.overdue(now, best) {
			best = n.standIn(best)
		}
		n.beginComparison(now, best)
		n.postponeGaps(now)
	}
	gs.due = wire.Never
	for _, g := range gs.list {
		gs.due = min(gs.due, g.askAt)
	}
}

// overdue reports whether a gap will put the device in doubt unless it is closed soon.
func (n *News) overdue(now time.Duration, g *gap) bool {
	return g.counts && n.start.level && now > g.since+overdueAfter*time.Duration(2-b2i(g.richer))
}

func (n *News) worthAsking(now time.Duration, g *gap) bool {
	l, c := n.Links.Link(g.peer), &n.compare
	switch {
	case g.peer == n.self:
		return true // a twin has no link
	case l == nil || now > l.HeardAt()+silentAfter && !n.onlyHope(now, g, l):
		return false
	case !n.start.level:
		return true
	case l.Quality() < usableLink && !n.onlyHope(now, g, l):
		return false
	case n.overdue(now, g):
		// In a crowd even that part can be most of the time that is left, and the doubt of one device stops all.
		return now >= c.askedAt+c.pause/overduePause || g.lead > n.order.mass && now >= c.askedAt+n.patience()
	case now < c.askedAt+c.pause || now < c.fedAt+n.patience():
		return false
	}
	// After more changes than a digest reaches, the next beacon tells more than the last.
	return n.count-g.count < g.theirs.reach() && (g.richer || !n.bypassed(now, l))
}

// drowned reports whether a neighbour that is hardly heard says that it hears this device well.
// It is then within reach, and senders that it cannot sense are in the way.
func (n *News) drowned(l *link.Link) bool {
	return !n.Links.Steady(l) && l.Regard().Well
}

// onlyHope reports whether a poor link is worth asking over, since no better one has brought what the neighbour surely has.
func (n *News) onlyHope(now time.Duration, g *gap, l *link.Link) bool {
	return n.drowned(l) || n.overdue(now, g) && now < g.heardAt+silentAfter || g.theirs.mass > n.order.mass && now > g.since+behindAfter && !l.OneWay()
}

// reachable is higher for a neighbour that is likely to answer.
func (n *News) reachable(g *gap) float64 {
	return n.Links.Quality(g.peer) - g.rest.Seconds()/maxRest.Seconds()
}

// priority ranks the gaps that are due.
func (n *News) priority(now time.Duration, g *gap) float64 {
	rank := n.reachable(g) + float64(b2i(g.richer))
	if n.overdue(now, g) {
		rank += float64(now-g.since) / float64(overdueAfter)
	}
	return rank
}

// standIn returns the best neighbour to ask among those that still show at least as much as a gap that is due.
func (n *News) standIn(due *gap) *gap {
	best, most := due, due.theirs.mass
	for _, g := range n.gaps.list {
		most = max(most, g.theirs.mass)
	}
	// One that lacks something itself would blur a sketch.
	rank := func(g *gap) float64 { return n.reachable(g) + float64(b2i(g.theirs.mass == most))/4 }
	for _, g := range n.gaps.list {
		if due.theirs.mass > n.order.mass && g.theirs.mass >= due.theirs.mass && rank(g) > rank(best) {
			best = g
		}
	}
	return best
}

// postponeGaps leaves time for an answer that may close them too.
func (n *News) postponeGaps(now time.Duration) {
	until := now + wire.Between(n.Rand, n.patience(), 2*n.patience())
	for _, g := range n.gaps.list {
		n.postpone(now, g, until)
	}
}

func (n *News) postpone(now time.Duration, g *gap, until time.Duration) {
	if n.start.level && now < g.since+2*overdueAfter {
		g.askAt = max(g.askAt, until)
	}
}

// ahead returns the good neighbours that have had more for a while. Old news is probably old to them too.
func (n *News) ahead(now time.Duration) (m link.Mask) {
	for _, g := range n.gaps.list {
		if g.richer && now > g.since+time.Second || now > g.since+overdueAfter {
			m = m.With(n.Links.MaskOf(g.peer))
		}
	}
	return m
}
