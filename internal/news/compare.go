package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	answerTimeout = 1200 * time.Millisecond
	// A question is repeated if its answer has not begun within questionTimeout.
	questionTimeout = 500 * time.Millisecond
	maxTries        = 4
	// After a filter that brings fewer notices than this, a sketch may show the rest.
	fruitfulAnswer = 32
	// manyDifferences is more differences than are ever just in flight, or than a sketch finds cheaply.
	manyDifferences = 200
	// busyChanges within a digest's span mean that too many are in flight for a narrow sketch.
	busyChanges = 160
	// resumeWithin is how long the place where the last filter ended is of use.
	resumeWithin = 10 * time.Second
	// holesFor is how long after a backlog its holes are the likeliest difference.
	holesFor = 30 * time.Second
	// askDigestBytes lets a peer find about 450 missed changes from a question alone.
	askDigestBytes = 64
	maxWanted      = 300
)

// step is the next question of a comparison. Each is dearer than the one before, and finds more differences.
type step int

const (
	byAge    step = iota // a filter of the youngest versions, which comes first while many are in flight
	byDigest             // the peer sends what the digest shows to be missing, or else its sketch
	byHashes             // what a sketch has shown
	byFilter             // a range of versions at a time, from the top
)

// comparison is this device's pursuit of one neighbour's catalog.
type comparison struct {
	peer  item.DeviceID
	step  step
	due   time.Duration // wire.Never between comparisons
	tries int           // since the last answer that led anywhere
	count uint64        // of this device's changes at the last question

	detail     detail   // of the sketches to ask for
	unsketched partMask // the parts whose sketches have yet to be read
	blurred    bool     // a sketch has had too many differences
	lacked     []lacked
	sketchMass uint64

	high     item.Version // where the next filter begins; 0 is the top
	filtered bool         // the filters of this comparison have reached the bottom
	highAt   time.Duration
	youngAt  time.Duration // when the last filter by age was sent
	fedAt    time.Duration // when a backlog last brought something
}

// lacked is a version that a sketch or a notice has shown to be missing.
type lacked struct {
	hash    uint32
	unnamed bool
}

func (n *News) busy(now time.Duration) bool { return n.changesSince(now-digestSpan) > busyChanges }

func (n *News) beginComparison(now time.Duration, with *gap) {
	c := &n.compare
	c.peer, c.due, c.tries, c.filtered = with.peer, now, 0, false
	// A device that is overdue probably lacks more than a few versions, and has no time to find that out again.
	if !n.overdue() {
		c.detail = 0
	}
	c.turnToDigest(detail(b2i(!n.start.level || n.overdue()) + 2*b2i(n.busy(now))))
	// What a backlog has left out is not young.
	afterBacklog := n.order.copied || now < c.highAt+resumeWithin || now < c.fedAt+holesFor
	if n.busy(now) && !afterBacklog && (now < with.since+overdueAfter || now > c.youngAt+overdueAfter) {
		c.step = byAge
	}
	if now > c.highAt+resumeWithin {
		c.high = 0
	}
}

// endComparison leaves a gap that is still open for later, and tells the neighbours if they may now be behind.
func (n *News) endComparison(now time.Duration) {
	c := &n.compare
	if open := n.gaps.byPeer[c.peer]; open != nil {
		open.rest = min(2*open.rest+questionTimeout, maxRest)
		open.askAt = now + open.rest
		n.gaps.due = min(n.gaps.due, open.askAt)
	}
	c.due, c.lacked = wire.Never, nil
}

// stepComparison asks the next question if it is due. Stuck says that the last may still be in the radio.
func (n *News) stepComparison(now time.Duration, stuck bool) {
	c := &n.compare
	if now < c.due {
		return
	}
	if stuck && c.tries > 0 {
		c.due = now + questionTimeout
		return
	}
	if open := n.gaps.byPeer[c.peer]; open != nil && n.review(now, open) {
		return
	}
	// A first filter is what the questions before it were paid for.
	spent := n.start.level && now < n.mayAskAt()-n.costOfAsking(questionBurst) && (c.step != byFilter || c.tries > 1)
	if c.tries++; c.tries > maxTries || spent {
		n.endComparison(now)
		return
	}
	if c.step == byHashes && c.tries == maxTries {
		c.turnToDigest(0) // they may have been superseded meanwhile
	}
	if c.step == byDigest && c.blurred {
		if c.blurred, c.tries = false, 1; c.detail < maxDetail {
			c.detail++
		} else if n.turnToFilters(now, c.sketchMass); c.due == wire.Never {
			return
		}
	}
	switch c.due, c.count = now+n.turn(questionTimeout, questionTimeout), n.count; c.step {
	case byAge:
		c.youngAt = now
		n.sendYoungest(now)
	case byDigest:
		n.sendAsk(now)
	case byHashes:
		n.sendWant(now, c.lacked)
	case byFilter:
		n.sendRange(now)
	}
}

func (n *News) beginQuestion() *wire.Writer {
	w := n.writer()
	w.Fixed(uint64(n.compare.peer), 4)
	w.Uint(uint64(n.order.items())<<1 | uint64(b2i(n.order.copied)))
	return w
}

func (n *News) sendAsk(now time.Duration) {
	c, w := &n.compare, n.beginQuestion()
	n.order.write(w, max(n.digestBytes(now), askDigestBytes))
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
	c.step, c.unsketched, c.lacked, c.blurred, c.detail = byDigest, allParts, nil, false, max(c.detail, least)
}

func (n *News) sendWant(now time.Duration, wanted []lacked) {
	w := n.beginQuestion()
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
func (n *News) turnToFilters(now time.Duration, mass uint64) {
	c := &n.compare
	if mass < n.order.mass {
		n.levelDue = now
		n.endComparison(now)
		return
	}
	c.beginFilters(now)
}

func (c *comparison) beginFilters(now time.Duration) {
	c.step, c.due, c.tries, c.detail = byFilter, now, 0, 0
}

// askBack turns to a neighbour whose own question has shown that it has much that this device lacks.
func (n *News) askBack(now time.Duration, peer item.DeviceID) {
	if c := &n.compare; c.due == wire.Never || c.step != byFilter {
		c.peer, c.high, c.lacked = peer, 0, nil
		c.beginFilters(now)
		n.refundQuestions(now)
	}
}

// received notes a notice that a sketch may have shown to be missing.
func (c *comparison) received(v *notice) {
	if len(c.lacked) > 0 {
		hash := hashOf(v.key, v.Version)
		c.lacked = slices.DeleteFunc(c.lacked, func(l lacked) bool { return l.hash == hash })
	}
}

// afterNotices follows up a message of notices, of which the unnamed were of no use.
func (n *News) afterNotices(now time.Duration, from item.DeviceID, fed bool, unnamed []lacked) {
	c := &n.compare
	switch {
	case c.due == wire.Never:
	case c.step == byHashes && len(c.lacked) == 0:
		n.settle(now, c.peer, c.sketchMass)
	case from == c.peer:
		if c.tries > 0 && fed {
			c.due = max(c.due, now+answerTimeout) // the answer is still coming
		}
		// Only the asker wants the names. Any other who stays without them gets them in its own comparison.
		if len(unnamed) > 0 {
			n.sendWant(now, unnamed)
		}
	}
}

func (n *News) hearAnswered(now time.Duration, from item.DeviceID, r *wire.Reader) {
	to, theirs := item.DeviceID(r.Fixed(4)), readState(r)
	sent, low := r.Uint(1<<31), item.Version(r.Uint(uint64(aboveAll)))
	far := r.Byte() != 0
	c := &n.compare
	if !r.OK() || to != n.self || from != c.peer || c.due == wire.Never {
		return
	}
	learned := n.count - c.count
	if min(sent, learned) >= fruitfulAnswer {
		n.refundQuestions(now)
	}
	if n.heardState(now, from, &theirs); c.due == wire.Never || n.gaps.byPeer[from] == nil {
		return
	}
	switch {
	case low == aboveAll:
		n.turnToFilters(now, theirs.mass)
	case c.step == byAge && learned >= manyDifferences && sent >= manyDifferences:
		c.beginFilters(now)
	case sent > learned+fruitfulAnswer && learned > 0 && n.Store.Refusal() == nil:
		c.due, c.tries, c.highAt = now, 0, now // much of the answer was lost
	case c.step == byAge && far:
		n.turnToFilters(now, theirs.mass)
	case c.step == byAge && n.start.level && now < n.gaps.byPeer[from].since+overdueAfter:
		n.endComparison(now) // the flood may bring the last few
	case c.step == byAge:
		c.step, c.due, c.tries = byDigest, now, 0
	case c.step != byFilter:
		// Some of the answer was lost, or names are on their way.
		if c.due = now + wire.Between(n.Rand, answerTimeout/6, answerTimeout/2); n.count > c.count {
			c.tries = 0
		}
	case low == 0 && n.Store.Refusal() != nil:
		c.high = 0
		n.endComparison(now) // the catalog is full
	default:
		c.filtered = low == 0
		if c.high, c.highAt, c.due, c.tries = low, now, now, 0; !far && (low == 0 || sent < fruitfulAnswer) {
			c.turnToDigest(1)
		}
		if low == 0 && theirs.mass < n.order.mass && far {
			n.turnToFilters(now, theirs.mass)
		} else if low == 0 && learned == 0 && sent > 0 {
			n.endComparison(now) // nothing gets through
		}
	}
}
