package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/link"
	"example.com/cairn/internal/wire"
)

const (
	usableLink = 0.2
	// Mostly the flood brings what a beacon has shown, so a device waits this long before it asks.
	minAskDelay, maxAskDelay = time.Second, 3 * time.Second
	// poorerDelay is added for a neighbour with less mass, which surely lacks something and so asks first.
	poorerDelay = 6 * time.Second
	// busyDelay is added while the flood moves in batches.
	busyDelay = 5 * time.Second
	// overdueAfter is when a claim is pressed even though the air is full of news.
	overdueAfter = 12 * time.Second
	maxRest      = 8 * time.Second
	// A neighbour that has been silent for this long may have left.
	silentAfter = 8 * time.Second
)

// claim is a neighbour's catalog that this one is not known to include.
type claim struct {
	peer    item.DeviceID
	theirs  state // as last heard
	heardAt time.Duration
	count   uint64 // of this device's changes at the time
	richer  bool   // it had at least this catalog's mass then

	since time.Duration // when the oldest state was heard that is still not known to be included
	askAt time.Duration
	rest  time.Duration // after a comparison that failed
	evidence
}

// claims are the open ones, oldest first.
type claims struct {
	list   []*claim
	byPeer map[item.DeviceID]*claim
	due    time.Duration
	// settled has the start of each neighbour's last digest that was included, so that one which stands still needs no new proof.
	settled map[item.DeviceID]uint64
}

func newClaims() claims {
	return claims{byPeer: map[item.DeviceID]*claim{}, settled: map[item.DeviceID]uint64{}, due: wire.Never}
}

// fingerprint is what all digests of one state have in common.
func (s *state) fingerprint() uint64 { return s.digest[0]<<(64-8*minDigestBytes) ^ s.mass }

// account takes a neighbour's state, and reports whether this catalog includes it.
func (n *News) account(now time.Duration, from item.DeviceID, theirs *state) (includes bool) {
	cs := &n.claims
	if theirs.mass == 0 || cs.settled[from] == theirs.fingerprint() || n.includes(theirs) {
		cs.settled[from] = theirs.fingerprint()
		n.settle(now, from, theirs.mass)
		return true
	}
	if c := cs.byPeer[from]; c != nil {
		n.review(now, c)
	}
	c := cs.byPeer[from]
	if c == nil {
		if n.Links.Link(from) == nil && from != n.self || theirs.copied && theirs.mass < n.order.mass {
			return false
		}
		c = &claim{peer: from, since: now, askAt: wire.Never}
		cs.list, cs.byPeer[from] = append(cs.list, c), c
	}
	c.theirs, c.heardAt, c.count, c.richer = *theirs, now, n.count, theirs.mass >= n.order.mass
	delay := n.turn(minAskDelay, maxAskDelay)
	if n.busy(now) {
		delay += busyDelay
	} else if len(n.Links.Neighbours()) < fewNeighbours {
		delay /= 4 // no second repeat is on its way
	}
	switch {
	case !n.start.level:
		delay = wire.Between(n.Rand, 0, 100*time.Millisecond)
	case !c.richer:
		delay += poorerDelay
	}
	c.askAt = min(c.askAt, now+max(delay, c.rest))
	cs.due = min(cs.due, c.askAt)
	return false
}

// settle notes that this catalog includes all that a neighbour had when it was last heard.
func (n *News) settle(now time.Duration, peer item.DeviceID, mass uint64) {
	n.start.match(peer, mass)
	n.dropClaim(now, peer)
}

func (n *News) dropClaim(now time.Duration, peer item.DeviceID) {
	if cs := &n.claims; cs.byPeer[peer] != nil {
		cs.list = slices.DeleteFunc(cs.list, func(c *claim) bool { return c.peer == peer })
		delete(cs.byPeer, peer)
	}
	if c := &n.compare; c.peer == peer && c.due != wire.Never {
		c.high = 0
		n.endComparison(now)
	}
}

// review settles a claim if the news that has come since is enough, and reports whether it was.
func (n *News) review(now time.Duration, c *claim) bool {
	if n.count == c.count || !n.includes(&c.theirs) {
		return false
	}
	n.claims.settled[c.peer] = c.theirs.fingerprint()
	n.settle(now, c.peer, c.theirs.mass)
	return true
}

func (n *News) reviewClaims(now time.Duration) {
	for _, c := range slices.Clone(n.claims.list) {
		if !n.review(now, c) && n.Links.Link(c.peer) == nil && (c.peer != n.self || now > c.heardAt+2*silentAfter) {
			n.dropClaim(now, c.peer)
		}
	}
	if len(n.claims.settled) > link.MaxLinks {
		clear(n.claims.settled)
	}
}

// stepClaims starts a comparison once a claim is due.
func (n *News) stepClaims(now time.Duration) {
	cs := &n.claims
	if now < cs.due || n.compare.due != wire.Never {
		return
	}
	if at := n.mayAskAt(); now < at && n.start.level {
		cs.due = min(at, now+time.Second)
		return
	}
	var best *claim
	for _, c := range slices.Clone(cs.list) {
		switch {
		case now < c.askAt || n.review(now, c):
		case !n.worthAsking(now, c):
			c.askAt = now + wire.Between(n.Rand, minAskDelay/4, minAskDelay)
		case best == nil || n.promise(now, c) > n.promise(now, best):
			best = c
		}
	}
	if best != nil {
		n.beginComparison(now, n.standIn(best))
		n.postponeClaims(now)
	}
	cs.due = wire.Never
	for _, c := range cs.list {
		cs.due = min(cs.due, c.askAt)
	}
}

func (n *News) worthAsking(now time.Duration, c *claim) bool {
	l := n.Links.Link(c.peer)
	switch {
	case c.peer == n.self:
		return true // a twin has no link
	case l == nil || now > l.HeardAt()+silentAfter:
		return false
	case !n.start.level:
		return true
	case l.Quality() < usableLink:
		return false
	}
	switch age := n.openUntil(now, c, l) - c.since; {
	case c.counts && (age > overdueAfter && c.richer || age > 2*overdueAfter):
		return true
	case !c.richer && n.bypassed(now, l):
		return false
	}
	// After more changes than a digest reaches, the next beacon tells more than the last.
	return n.count-c.count < c.theirs.reach() && now >= n.share.freeAt() && now > n.compare.fedAt+minAskDelay/2
}

// reachable is higher for a neighbour that is likely to answer.
func (n *News) reachable(c *claim) float64 {
	return n.Links.Quality(c.peer) - c.rest.Seconds()/maxRest.Seconds()
}

// promise ranks the claims that are due.
func (n *News) promise(now time.Duration, c *claim) float64 {
	rank := n.reachable(c)
	if c.richer {
		rank++
	}
	if c.counts && now > c.since+overdueAfter && n.start.level {
		rank++
	}
	return rank
}

// standIn returns the best neighbour to ask among those that still show at least as much as a claim that is due.
func (n *News) standIn(due *claim) *claim {
	best, most := due, due.theirs.mass
	for _, c := range n.claims.list {
		most = max(most, c.theirs.mass)
	}
	// One that lacks something itself would blur a sketch.
	rank := func(c *claim) float64 { return n.reachable(c) + float64(b2i(c.theirs.mass == most))/4 }
	for _, c := range n.claims.list {
		if due.theirs.mass > n.order.mass && c.theirs.mass >= due.theirs.mass && rank(c) > rank(best) {
			best = c
		}
	}
	return best
}

// postponeClaims leaves time for an answer that may settle them too.
func (n *News) postponeClaims(now time.Duration) {
	until := now + wire.Between(n.Rand, answerTimeout/3, answerTimeout)
	for _, c := range n.claims.list {
		if n.start.level && now < c.since+2*overdueAfter {
			c.askAt = max(c.askAt, until)
		}
	}
}

// ahead returns the good neighbours that have had more for a while. Old news is probably old to them too.
func (n *News) ahead(now time.Duration) (m link.Mask) {
	for _, c := range n.claims.list {
		if c.richer && now > c.since+minAskDelay || now > c.since+overdueAfter {
			m = m.With(n.Links.MaskOf(c.peer))
		}
	}
	return m
}
