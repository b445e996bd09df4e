package news

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// usualTries are for a link that needs nothing told twice.
	usualTries = 4
	// An unanswered question is not repeated if a link that is so many times better would do.
	farBetter = 1.5
	// After a filter that brings fewer notices than this, a sketch may show the rest.
	fruitfulAnswer = 32
	// manyDifferences is more differences than are ever just in flight, or than a sketch finds cheaply.
	manyDifferences = 200
	// busyChanges within a digest's span mean that too many are in flight for a narrow sketch.
	busyChanges = 80
	// resumeWithin is how long the place where the last filter ended is of use.
	resumeWithin = 10 * time.Second
	// askDigestBytes lets a peer find about 450 missed changes from a question alone.
	askDigestBytes = 64
	maxWanted      = 300
)

// method is how the next question of a comparison asks. Each is dearer than the one before, and finds more differences.
type method int

const (
	byDigest method = iota // the peer sends what the digest shows to be missing, or else its sketch
	byHashes               // what a sketch has shown
	byFilter               // a range of versions at a time, from the top
)

// comparison is this device's pursuit of one neighbour's catalog.
type comparison struct {
	peer   item.DeviceID
	method method
	due    time.Duration // wire.Never between comparisons
	tries  int           // since the last answer that led anywhere
	missed bool          // a question of this comparison has had to be repeated
	count  uint64        // of this device's changes at the last question

	askedAt, pause time.Duration // the last question, and what its comparison has cost

	detail     detail   // of the sketches to ask for
	unsketched partMask // the parts whose sketches have yet to be read
	blurred    bool     // a sketch has had too many differences
	lacked     []lacked
	lackedIDs  uint64   // the XOR of the IDs of what the sketched parts have, and this catalog still lacks
	unnamed    []lacked // notices of the answer that were of no use without their names
	sketchMass uint64

	pass
	filtered bool // the filters of this comparison have reached the bottom
	highAt   time.Duration
	farAt    time.Duration // when a peer was last found to be far ahead
	fedAt    time.Duration // when a backlog last brought something
}

// lacked is a version that a sketch or a notice has shown to be missing.
type lacked struct {
	hash    uint32
	unnamed bool
}

func (n *News) beginComparison(now time.Duration, with *gap) {
	c := &n.compare
	c.peer, c.due, c.tries, c.missed, c.filtered, c.pause = with.peer, now, 0, false, false, 0
	// A device that is overdue probably lacks more than a few versions, and has no time to find that out again.
	if !n.late() {
		c.detail = 0
	}
	c.turnToDigest(detail(b2i(!n.start.level || n.late()) + 2*b2i(n.busy(now))))
	if now > c.highAt+resumeWithin {
		c.pass = pass{}
	}
	// To be told again that it needs filters would take two more frames, over what may be a poor link.
	if n.awaitsBacklog(now, with) {
		c.beginFilters(now)
	}
}

// endComparison leaves a gap that is still open for later, and tells the neighbours if they may now be behind.
func (n *News) endComparison(now time.Duration) {
	c := &n.compare
	if open := n.gaps.byPeer[c.peer]; open != nil {
		open.rest = min(2*open.rest+n.patience(), maxRest)
		open.askAt = now + open.rest
		n.gaps.due = min(n.gaps.due, open.askAt)
	}
	c.due, c.lacked = wire.Never, nil
}

func (n *News) maxTries(pressing bool) int {
	return usualTries * max(n.tellings, pressingPace*b2i(pressing))
}

// stepComparison asks the next question if it is due.
func (n *News) stepComparison(now time.Duration) {
	c := &n.compare
	if now < c.due {
		return
	}
	if open := n.gaps.byPeer[c.peer]; open != nil && n.review(now, open) {
		return
	}
	backlog, forMany := n.awaitsBacklog(now, n.gaps.byPeer[c.peer]) && n.jam == 0, n.asksForMany()
	pressing := backlog || forMany
	if c.tries++; c.tries > n.maxTries(pressing) || c.tries > 1 && n.outdone(now, c.peer) {
		n.endComparison(now)
		return
	}
	if c.method == byHashes && c.tries == n.maxTries(pressing) {
		c.turnToDigest(0) // they may have been superseded meanwhile
	}
	if c.method == byDigest && c.blurred {
		if c.blurred, c.tries = false, 1; c.detail < maxDetail {
			c.detail++
		} else if n.turnToFilters(now, c.sketchMass); c.due == wire.Never {
			return
		}
	}
	c.due, c.count, c.missed = now+n.patience(), n.count, c.missed || c.tries > 1
	switch {
	case forMany:
		c.due = min(now+n.patience()/pressingPace, n.Air.NextHush(now))
	case backlog:
		c.due = now + n.patience()/pressingPace
	// Just after a start no link is known to be good yet, so a lost question is no sign of hidden senders.
	case n.drowning() && (n.start.level || now > n.start.at+silentAfter):
		c.due = n.Air.NextHush(now) // tries at other times would be used up before an answer could come
	}
	switch c.method {
	case byDigest:
		n.sendAsk(now)
	case byHashes:
		n.sendWant(now, c.peer, c.lacked)
	case byFilter:
		low := n.sendFilter(now, c.peer, cmp.Or(c.high, aboveAll), false)
		for more := 1; backlog && c.tries > 1 && more < filtersOnRetry && low != bottom; more++ {
			low = n.sendFilter(now, c.peer, low, false)
		}
	}
}

// askForNames follows up an answer, even one whose end has ended the comparison.
func (n *News) askForNames(now time.Duration) {
	if c := &n.compare; len(c.unnamed) > 0 {
		n.sendWant(now, c.peer, c.unnamed)
		c.unnamed = nil
	}
}

func (n *News) beginQuestion(to item.DeviceID) *wire.Writer {
	w := n.writer()
	w.Fixed(uint64(to), 4)
	w.Uint(uint64(n.order.items()<<3 | b2i(!n.start.level)<<2 | b2i(n.drowning())<<1 | b2i(n.order.wasEmpty)))
	return w
}

func (n *News) sendAsk(now time.Duration) {
	c, w := &n.compare, n.beginQuestion(n.compare.peer)
	digestBytes := max(n.digestBytes(now), askDigestBytes)
	if n.late() { // it may reach back to what is lacking, and spare the full frames of sketches, which a noisy place loses
		digestBytes = maxDigestBytes
	}
	n.order.write(w, digestBytes)
	w.Raw([]byte{byte(c.detail), byte(c.unsketched)})
	sketchBytes := 0
	for parts := range c.detail.parts {
		if parts&c.unsketched != 0 {
			sketchBytes += markBytes * sketchRows * c.detail.width() / 2 // the peer pays the other half
		}
	}
	n.ask(now, wire.Ask, w, sketchBytes)
}

// turnToDigest goes on with a digest, and sketches of at least the given detail.
func (c *comparison) turnToDigest(least detail) {
	c.method, c.unsketched, c.lacked, c.blurred, c.detail = byDigest, allParts, nil, false, max(c.detail, least)
	c.lackedIDs = 0
}

func (n *News) sendWant(now time.Duration, to item.DeviceID, wanted []lacked) {
	w := n.beginQuestion(to)
	for _, l := range wanted[:min(len(wanted), maxWanted)] {
		hash := l.hash &^ 1 // the last bit asks for the name
		if l.unnamed {
			hash++
		}
		w.Fixed(uint64(hash), 4)
	}
	n.ask(now, wire.Want, w, 0)
}

// turnToFilters goes on with a peer whose catalog differs widely. If that has less, it is the peer's turn to ask.
// But it may take minutes to catch up, and what it alone has cannot wait for that.
func (n *News) turnToFilters(now time.Duration, mass uint64) {
	c := &n.compare
	if g := n.gaps.byPeer[c.peer]; mass < n.order.mass {
		if g == nil || !n.overdue(now, g) || now < g.siftedAt+overdueAfter {
			n.levelDue = now
			n.endComparison(now)
			return
		}
		g.siftedAt = now
	} else {
		c.farAt = now
	}
	c.beginFilters(now)
}

func (c *comparison) beginFilters(now time.Duration) {
	c.method, c.due, c.tries, c.detail = byFilter, now, 0, 0
}

// askBack turns to a neighbour whose own question has shown that it has much that this device lacks.
func (n *News) askBack(now time.Duration, peer item.DeviceID) {
	if c := &n.compare; !n.fills() && (c.due == wire.Never || c.method != byFilter) {
		c.peer, c.pass, c.lacked = peer, pass{}, nil
		c.beginFilters(now)
	}
}

// received notes a notice that a sketch may have shown to be missing.
func (c *comparison) received(v *notice) {
	hash := hashOf(v.key, v.Version)
	c.lacked = slices.DeleteFunc(c.lacked, func(l lacked) bool {
		if l.hash == hash {
			c.lackedIDs ^= item.VersionHash(v.key, v.Version)
		}
		return l.hash == hash
	})
}

// endSketch follows the arrival of all that the sketches have shown. If the IDs do not
// add up, a short hash has stood for another version, and filters look for the right one.
func (n *News) endSketch(now time.Duration) {
	switch c := &n.compare; {
	case c.lackedIDs == 0:
		n.closeGap(now, c.peer, c.sketchMass)
	case c.filtered:
		n.endComparison(now) // the next has other salts
	default:
		c.beginFilters(now)
	}
}

// afterNotices follows up a message of notices, of which the unnamed were of no use.
func (n *News) afterNotices(now time.Duration, from item.DeviceID, fed bool, unnamed []lacked) {
	c := &n.compare
	switch {
	case c.due == wire.Never:
	case c.method == byHashes && len(c.lacked) == 0:
		n.endSketch(now)
	case from == c.peer:
		if c.tries > 0 && fed {
			c.due = max(c.due, now+2*n.patience()) // the answer is still coming
		}
		// Only the asker wants the names. Any other who stays without them gets them in its own comparison.
		c.unnamed = append(c.unnamed, unnamed...)
	}
}

func (n *News) hearAnswered(now time.Duration, from item.DeviceID, r *wire.Reader) {
	to, theirs := item.DeviceID(r.Fixed(4)), readState(r)
	sent, low := r.Uint(1<<31), readBound(r, aboveAll)
	far := r.Byte() != 0
	c := &n.compare
	if !r.OK() || to != n.self || from != c.peer || c.due == wire.Never {
		return
	}
	learned := n.count - c.count
	if min(sent, learned) >= fruitfulAnswer {
		c.pause = 0 // questions that bring much are no waste
	}
	if n.heardState(now, from, &theirs); c.due == wire.Never || n.gaps.byPeer[from] == nil {
		return
	}
	switch {
	case low == aboveAll:
		n.turnToFilters(now, theirs.mass)
	case sent > learned+fruitfulAnswer && learned > 0 && n.Store.Refusal() == nil:
		c.due, c.tries, c.highAt = now, 0, now // much of the answer was lost
	case c.method != byFilter:
		// Some of the answer was lost, or names are on their way.
		if c.due = now + wire.Between(n.Rand, n.patience()/3, n.patience()); n.count > c.count {
			c.tries = 0
		}
	case low == bottom && n.Store.Refusal() != nil:
		c.pass = pass{}
		n.endComparison(now) // the catalog is full
	default:
		c.filtered = low == bottom
		c.advance(low, sent > 0)
		// In a busy flood a sketch is blurred by what is in flight, and a filter is not.
		if c.highAt, c.due, c.tries = now, now, 0; !far && (low == bottom || sent == 0 || sent < fruitfulAnswer && !n.busy(now)) {
			c.turnToDigest(1)
		}
		if low == bottom && theirs.mass < n.order.mass && far {
			n.gaps.byPeer[from].siftedAt = now
			n.turnToFilters(now, theirs.mass)
		} else if low == bottom && learned == 0 && sent > 0 {
			n.endComparison(now) // nothing gets through
		}
	}
}

// outdone reports whether a neighbour that surely has news is heard far better than the one that is being asked.
func (n *News) outdone(now time.Duration, peer item.DeviceID) bool {
	return slices.ContainsFunc(n.gaps.list, func(g *gap) bool {
		return g.theirs.mass > n.order.mass && now < g.heardAt+silentAfter && n.reachable(g) > farBetter*n.Links.Quality(peer)
	})
}
