package news

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// ListenFor is how long a starting device waits to hear a neighbour.
	ListenFor     = 2 * time.Second
	helloInterval = 200 * time.Millisecond
	// The first to answer may have missed the same news, so the greetings go on for gatherFor. Each is another chance to hear one that has not.
	gatherFor = 1400 * time.Millisecond
	// othersFor is how long a device that has matched the fullest catalog goes on after neighbours that may be out of reach, or recordings.
	othersFor = 3 * time.Second
	// deafAfter is when neighbours that never answer are taken not to hear this device.
	deafAfter = 10 * time.Second
	maxEchoes = 32
)

// start is the levelling that follows every start, since the disk may be old.
// Neighbours echo a fresh token, so that replayed frames cannot vouch for it.
type start struct {
	at, helloDue    time.Duration
	token           uint32
	level           bool          // with the neighbours, or with a far end if there are none
	levelAfar       bool          // and with all far ends, see linked_start.go
	dialledFrom     time.Duration // when links that are down began to connect
	linkedAt        time.Duration // when the first of them did, or the start
	heardAt, echoAt time.Duration
	gatherUntil     time.Duration                // wire.Never before the first echo of this attempt
	joinedAt        time.Duration                // the first echo since the device last heard nobody
	heldUntil       time.Duration                // see start_behind.go
	vouched         bool                         // the same
	target          uint64                       // the most mass heard while gathering
	targetAt        time.Duration                // when a neighbour last had that much
	echoerMass      uint64                       // the most that an echoer has had
	lostTarget      bool                         // from then on only echoers set one
	matched         uint64                       // the most mass of a neighbour that this catalog includes, plus 1
	matchedLevel    bool                         // it includes that of a level neighbour
	matchedAt       time.Duration                // when that reached the target
	echoers         []item.DeviceID              // neighbours known to be live
	answered        []item.DeviceID              // the same, but kept once it is level
	unmatched       []item.DeviceID              // those of them whose first echo showed news that is still lacking
	neighbours      map[item.DeviceID]*neighbour // see way.go
	streamed        bool                         // its backlog comes as a stream
	covers          map[source]word              // see awaited.go
	answers         map[answered]time.Duration   // the same
	finalSums       map[item.DeviceID]bool       // see displaced.go
	echoes          []uint32                     // tokens to echo
	echoMass        uint64                       // this catalog's, when the first of them came
}

func newStart(now time.Duration, random *rand.Rand) start {
	return start{
		at: now, dialledFrom: now, linkedAt: now, helloDue: now + time.Duration(random.Int64N(int64(helloInterval))), token: random.Uint32(),
		heardAt: wire.LongAgo, echoAt: wire.LongAgo, gatherUntil: wire.Never, joinedAt: wire.Never, matchedAt: wire.Never, covers: map[source]word{},
		finalSums: map[item.DeviceID]bool{},
	}
}

// Resume starts the levelling again, after the device has stood still for a while.
func (n *News) Resume(now time.Duration) {
	if n.start.level {
		n.pedigree = newPedigree(now, &n.order.state)
	}
	n.start, n.lookups = newStart(now, n.Rand), lookups{}
	n.start.streamed = n.fills()
	clear(n.lifelines)
	clear(n.twinGaps)
	n.claims.Resume(now)
	for _, g := range n.gaps.list {
		g.excuse(now) // it was in no island meanwhile
	}
	n.parted = nil
	for _, f := range n.farEnds {
		f.metAt, f.ofStart = now, true
	}
}

// Level reports whether the catalog has been brought level with those of the neighbours and far ends since the start.
func (n *News) Level() bool { return n.start.levelAfar }

// Unvouched reports that the device has found nobody to get level with, by radio or link.
func (n *News) Unvouched(now time.Duration) bool {
	return n.HearsNobody(now) && !n.awaitsFarEnds(now, nil)
}

// HearsNobody reports that a starting device has found no neighbour to get level with.
func (n *News) HearsNobody(now time.Duration) bool {
	s := &n.start
	if s.level || now < s.at+ListenFor {
		return false
	}
	return now > s.heardAt+ListenFor || now > max(s.echoAt, s.at)+deafAfter
}

// hasGathered reports whether the greetings have found the neighbours, and the device has not got level with that.
// One that has more than any echoer may be drowned, and is waited for as the whole levelling waits for it.
// A new crew's devices would each wait for the others to catch up, though an empty disk has no old copy to be wary of.
func (s *start) hasGathered(now time.Duration, empty bool) bool {
	return now-deafAfter >= s.joinedAt ||
		s.gatherUntil != wire.Never && s.matched <= s.target && s.echoerMass >= s.target && (now >= s.gatherUntil || empty && now-gatherFor >= s.joinedAt)
}

// lateBy returns how long the device has been among live neighbours without getting level.
func (s *start) lateBy(now time.Duration) time.Duration {
	if s.level || now > s.heardAt+deafAfter {
		s.joinedAt = wire.Never
	}
	return now - min(s.joinedAt, now)
}

func (n *News) stepStart(now time.Duration) {
	s := &n.start
	if s.level {
		return
	}
	n.compare.pause = 0
	n.gatherWhileSearching(now)
	if now-othersFor > s.gatherUntil {
		n.Items.ForgoDisplaced(func(id item.DeviceID) bool { return n.mayBeOutOfReach(now, id) })
	}
	told := !n.Items.AwaitsDisplaced() && !n.awaitsLevelDevice(now)
	if s.matched > s.target && now >= s.gatherUntil && !n.awaitsOthers(now) && told && !n.fills() {
		n.becomeLevel(now)
		return
	}
	if now < s.helloDue {
		return
	}
	s.helloDue = now + max(helloInterval, n.turn(0, 0.15))
	// It greets again before a lull between beacons could pass for being alone.
	if now > s.gatherUntil && (s.matched > s.target && told || now < min(s.echoAt+ListenFor, s.heardAt+ListenFor/2)) {
		return
	}
	if n.HearsNobody(now) {
		if s.helloDue = wire.Never; now > s.heardAt+ListenFor {
			return // the next neighbour heard is greeted
		}
	}
	w := n.writer()
	w.Fixed(uint64(s.token), 4)
	n.order.write(w, n.digestBytes(now))
	n.Out.AddWith(wire.Hello, *w, n.wayField(now))
}

func (n *News) becomeLevel(now time.Duration) {
	s := &n.start
	s.level, s.helloDue, s.echoers, s.neighbours, n.order.copied = true, wire.Never, nil, nil, false
	n.pedigree, n.pages.verdicts.bySum = pedigree{}, nil // those that it has only passed on have rested on others
	s.covers, s.answers = map[source]word{}, nil
	for _, c := range n.gaps.list {
		c.since = now // so that they are asked about in turn, and not all as overdue
	}
}

// awaitsOthers reports whether a neighbour may still have news that the fullest lacks, as where two islands are just meeting.
func (n *News) awaitsOthers(now time.Duration) bool {
	s := &n.start
	s.matchedAt = min(s.matchedAt, now)
	return slices.ContainsFunc(slices.Clone(n.gaps.list), func(g *gap) bool {
		return now < s.matchedAt+n.awaitedFor(now, g) && g.since <= s.matchedAt && !n.review(now, g)
	})
}

// awaitedFor is how long a starting device goes on after a neighbour, once it has all that another has.
func (n *News) awaitedFor(now time.Duration, g *gap) time.Duration {
	if l := n.Links.Link(g.peer); l != nil && now < g.heardAt+deafAfter/2 && slices.Contains(n.start.echoers, g.peer) && (g.credible || n.Links.Steady(l)) {
		return deafAfter
	}
	return othersFor
}

// awaitsTwinOf reports whether a start lacks the news of another device with the name of the one that has just been heard.
// The two share one gap, which this one's word must not close.
func (n *News) awaitsTwinOf(now time.Duration, sender item.DeviceID) bool {
	if n.start.level {
		return false
	}
	g, l := n.gaps.byPeer[sender], n.Links.Link(sender)
	if g == nil || l == nil {
		return false
	}
	run, twinned := l.Run()
	return twinned && run != g.run && now < g.heardAt+othersFor
}

// mayBeOutOfReach reports whether a device is no far end, and is heard only poorly or no longer.
func (n *News) mayBeOutOfReach(now time.Duration, id item.DeviceID) bool {
	_, linked := n.metAfar(now, id)
	l := n.Links.Link(id)
	return !linked && (l == nil || !n.Links.Steady(l) || now > l.HeardAt()+deafAfter/2)
}

func (n *News) hearHello(now time.Duration, from item.DeviceID, r *wire.Reader) {
	token, theirs := uint32(r.Fixed(4)), readState(r)
	if !r.OK() {
		return
	}
	n.heardState(now, from, &theirs)
	if g := n.gaps.byPeer[from]; g != nil {
		g.greeting = true
	}
	n.oweEcho(token, now+n.turn(0, 0.125))
	n.noteGreeter(now, from, token, theirs.mass)
}

func (n *News) oweEcho(token uint32, due time.Duration) {
	s := &n.start
	if len(s.echoes) == 0 {
		s.echoMass = n.order.mass
	}
	if len(s.echoes) < maxEchoes && !slices.Contains(s.echoes, token) {
		s.echoes = append(s.echoes, token)
	}
	n.levelDue = min(n.levelDue, due)
}

// AnswersStart reports whether a state echoes the token of a start that is under way, and so is no recording.
func (n *News) AnswersStart(state []byte) bool {
	var token wire.Writer
	token.Fixed(uint64(n.start.token), 4)
	return !n.start.level && bytes.Contains(state, token)
}

func (n *News) hearEcho(now time.Duration, from item.DeviceID, token uint32, theirs *state, e echoed) {
	s, catchingUp := &n.start, e.catchingUp
	if token == s.token {
		n.hearOwnEcho(from, theirs)
	}
	switch at, l := slices.Index(s.echoes, token), n.Links.Link(from); {
	case token == s.token && !s.level:
		s.echoAt, s.gatherUntil, s.joinedAt = now, min(s.gatherUntil, now+gatherFor), min(s.joinedAt, now)
		if catchingUp {
			s.gatherUntil, s.matchedAt = max(s.gatherUntil, min(now+gatherFor, s.joinedAt+deafAfter)), wire.Never
		}
		s.heldUntil, s.vouched = max(s.heldUntil, now+e.holdsFor-tokenStep), s.vouched || e == echoed{}
		if s.isHeld(now) {
			s.gatherUntil, s.matchedAt = max(s.gatherUntil, s.heldUntil), wire.Never
		}
		if !slices.Contains(s.echoers, from) && len(s.echoers) < maxEchoes {
			s.echoers = append(s.echoers, from)
		}
	case at >= 0:
		if n.speaksFor(from, theirs) && (catchingUp || !n.catchingUp(now)) && (e.holdsFor > 0 || e == echoed{} || n.holdsStartsFor(now) == 0) {
			if s.echoes = slices.Delete(s.echoes, at, at+1); len(s.echoes) == 0 {
				n.levelDue = wire.Never
			}
		}
	case s.level && !catchingUp && l != nil && l.Age < overdueAfter && theirs.mass < n.order.mass:
		// It has only just come, and is vouching for a device out of earshot without knowing what it lacks.
		n.levelDue = min(n.levelDue, now+n.turn(0, 0.25))
	}
}

// catchingUp reports whether this device knows of news that is not just in flight, and so should not yet vouch for one that starts.
func (n *News) catchingUp(now time.Duration) bool {
	return n.Items.AwaitsDisplaced() || n.lacksFarNews(now) || slices.ContainsFunc(n.gaps.list, func(g *gap) bool { return n.isAhead(now, g) })
}

func (n *News) isAhead(now time.Duration, g *gap) bool {
	l := n.Links.Link(g.peer)
	if l == nil || l.OneWay() || l.Silent() || g.greeting || g.theirs.mass <= n.order.mass {
		return false
	}
	return l.Age < overdueAfter || g.counts && now > g.since+behindAfter
}

// speaksFor reports whether a neighbour's echo makes this device's needless. More mass
// is no proof that it has all that this device has, unless the two have been keeping level.
func (n *News) speaksFor(neighbour item.DeviceID, theirs *state) bool {
	if sum := n.Items.DisplacedSum(); theirs.mass < n.start.echoMass || sum != 0 && theirs.displaced != sum {
		return false
	}
	return n.includes(theirs) || n.Links.Linked(n.self, neighbour) && n.gaps.byPeer[neighbour] == nil
}

func (n *News) heardState(now time.Duration, from item.DeviceID, theirs *state) (includes bool) {
	if s := &n.start; !s.level {
		// One that does not hear this device would hold it to a target that it can never ask for.
		echoer := slices.Contains(s.echoers, from)
		gathered := now < s.gatherUntil && (echoer || !s.lostTarget)
		if echoer {
			s.echoerMass = max(s.echoerMass, theirs.mass)
		}
		if theirs.mass >= s.target && (gathered || echoer) {
			s.targetAt = now
		}
		if now > min(s.echoAt, s.targetAt)+deafAfter/2 && s.gatherUntil != wire.Never {
			s.target, s.matched, s.gatherUntil, s.matchedAt = 0, 0, wire.Never, wire.Never // whoever set the target has gone
			s.lostTarget, gathered = true, echoer
		}
		if gathered {
			s.target = max(s.target, theirs.mass)
		}
		s.heardAt, s.helloDue = now, min(s.helloDue, now+helloInterval)
	}
	n.greeters.heardState(from, theirs.mass, theirs.fingerprint() == n.order.fingerprint())
	return n.account(now, from, theirs)
}

// match notes that this catalog includes a neighbour's of the given mass.
func (s *start) match(neighbour item.DeviceID, mass uint64) {
	if known := s.neighbours[neighbour]; known != nil && known.level {
		s.matchedLevel = true
	}
	if slices.Contains(s.echoers, neighbour) {
		s.matched = max(s.matched, mass+1)
	}
}
