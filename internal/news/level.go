package news

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// ListenFor is how long a starting device waits to hear a neighbour.
	ListenFor     = 2 * time.Second
	helloInterval = 300 * time.Millisecond
	// gatherFor gives slower neighbours time to show a fuller catalog.
	gatherFor = 300 * time.Millisecond
	// othersFor is how long a device that has matched the fullest catalog goes on after the others. Some may be out of reach, or recordings.
	othersFor = 3 * time.Second
	// deafAfter is when neighbours that never answer are taken not to hear this device.
	deafAfter = 10 * time.Second
	maxEchoes = 32
	// digestSpan is how far back the changes that a beacon's digest can explain should reach.
	digestSpan = 10 * time.Second
)

// start is the levelling that follows every start, since the disk may be old.
// Neighbours echo a fresh token, so that replayed frames cannot vouch for it.
type start struct {
	at, helloDue    time.Duration
	token           uint32
	level           bool
	heardAt, echoAt time.Duration
	firstEcho       time.Duration   // of this attempt
	joinedAt        time.Duration   // the first echo since the device last heard nobody
	target          uint64          // the most mass heard while gathering
	targetAt        time.Duration   // when a neighbour last had that much
	matched         uint64          // the most mass of a neighbour that this catalog includes, plus 1
	matchedAt       time.Duration   // when that reached the target
	echoers         []item.DeviceID // neighbours known to be live
	echoes          []uint32        // tokens to echo
	echoMass        uint64          // this catalog's, when the first of them came
}

func newStart(now time.Duration, random *rand.Rand) start {
	return start{
		at: now, helloDue: now + time.Duration(random.Int64N(int64(helloInterval))), token: random.Uint32(),
		heardAt: wire.LongAgo, echoAt: wire.LongAgo, firstEcho: wire.Never, joinedAt: wire.Never, matchedAt: wire.Never,
	}
}

// Resume starts the levelling again, after the device has stood still for a while.
func (n *News) Resume(now time.Duration) { n.start = newStart(now, n.Rand) }

// Level reports whether the catalog has been brought level with the neighbours' since the start.
func (n *News) Level() bool { return n.start.level }

// Unvouched reports that the device has found nobody to get level with.
func (n *News) Unvouched(now time.Duration) bool {
	s := &n.start
	if s.level || now < s.at+ListenFor {
		return false
	}
	return now > s.heardAt+ListenFor || now > max(s.echoAt, s.at)+deafAfter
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
	if s.matched > s.target && now-gatherFor >= s.firstEcho && !n.awaitsOthers(now) {
		s.level, s.helloDue, s.echoers, n.order.copied = true, wire.Never, nil, false
		for _, c := range n.gaps.list {
			c.since, c.evidence = now, evidence{} // a neighbour has just vouched for this catalog
		}
		return
	}
	if now < s.helloDue {
		return
	}
	s.helloDue = now + max(helloInterval, n.turn(0, 0.3))
	if s.firstEcho != wire.Never && (s.matched > s.target || now < s.echoAt+ListenFor && now > s.firstEcho+gatherFor) {
		return
	}
	if n.Unvouched(now) {
		if s.helloDue = wire.Never; now > s.heardAt+ListenFor {
			return // the next neighbour heard is greeted
		}
	}
	w := n.writer()
	w.Fixed(uint64(s.token), 4)
	n.order.write(w, n.digestBytes(now))
	n.Out.Add(wire.Hello, *w)
}

// awaitsOthers reports whether a neighbour may still have news that the fullest lacks, as where two islands are just meeting.
func (n *News) awaitsOthers(now time.Duration) bool {
	s := &n.start
	s.matchedAt = min(s.matchedAt, now)
	return now < s.matchedAt+othersFor && slices.ContainsFunc(slices.Clone(n.gaps.list), func(c *gap) bool {
		return c.since <= s.matchedAt && c.peer != n.self && !n.review(now, c)
	})
}

func (n *News) hearHello(now time.Duration, from item.DeviceID, r *wire.Reader) {
	token, theirs := uint32(r.Fixed(4)), readState(r)
	s := &n.start
	if !r.OK() {
		return
	}
	if n.heardState(now, from, &theirs); len(s.echoes) == 0 {
		s.echoMass = n.order.mass
	}
	if len(s.echoes) < maxEchoes && !slices.Contains(s.echoes, token) {
		s.echoes = append(s.echoes, token)
	}
	n.levelDue = min(n.levelDue, now+n.turn(0, 0.125))
}

// digestBytes is as much of the digest as the pace of changes calls for.
func (n *News) digestBytes(now time.Duration) int {
	return min(minDigestBytes+n.changesSince(now-digestSpan)/8, maxDigestBytes)
}

// SendLevel says what state the catalog is in, and echoes the greetings heard.
func (n *News) SendLevel(now time.Duration) {
	w := n.writer()
	n.order.write(w, n.digestBytes(now))
	w.Uint(uint64(n.ages.count))
	n.writeAlarm(now, w)
	for _, token := range n.start.echoes {
		w.Fixed(uint64(token), 4)
	}
	n.Out.Add(wire.Level, *w)
	if len(n.start.echoes) == 0 { // a device that is starting will ask for itself
		n.sendReminders(now)
	}
	if !n.reminders.unheard || now > n.reminders.since+overdueAfter {
		n.reminders = reminders{}
	}
	n.start.echoes, n.levelDue = n.start.echoes[:0], wire.Never
	n.sampleAge(now)
}

// HearLevel takes a neighbour's state, and reports whether this catalog includes all of the neighbour's.
func (n *News) HearLevel(now time.Duration, from item.DeviceID, r *wire.Reader) (includes bool) {
	s, theirs, guessed, raised := &n.start, readState(r), int(r.Uint(store.MaxItems)), readAlarm(now, r)
	if !r.OK() {
		return false
	}
	for r.More() {
		token := uint32(r.Fixed(4))
		if token == s.token && !s.level {
			s.echoAt, s.firstEcho, s.joinedAt = now, min(s.firstEcho, now), min(s.joinedAt, now)
			if !slices.Contains(s.echoers, from) && len(s.echoers) < maxEchoes {
				s.echoers = append(s.echoers, from)
			}
		}
		if at := slices.Index(s.echoes, token); at >= 0 && theirs.mass >= s.echoMass {
			if s.echoes = slices.Delete(s.echoes, at, at+1); len(s.echoes) == 0 {
				n.levelDue = wire.Never
			}
		}
	}
	// Whatever this catalog has beyond the neighbour's is young, and so measured.
	if includes = n.heardState(now, from, &theirs); includes && guessed < n.ages.count && theirs.mass > 0 && n.Links.Quality(from) >= usableLink {
		n.surveyAges(now)
	}
	if includes {
		n.remind(now, from, &theirs)
	}
	n.hearAlarm(now, from, raised, &theirs)
	return includes
}

func (n *News) heardState(now time.Duration, from item.DeviceID, theirs *state) (includes bool) {
	if s := &n.start; !s.level {
		// One that does not hear this device would hold it to a target that it can never ask for.
		if theirs.mass >= s.target && (now-gatherFor < s.firstEcho || slices.Contains(s.echoers, from)) {
			s.targetAt = now
		}
		if now > min(s.echoAt, s.targetAt)+deafAfter/2 && s.firstEcho != wire.Never {
			s.target, s.matched, s.firstEcho, s.matchedAt = 0, 0, wire.Never, wire.Never // whoever set the target has gone
		}
		if now-gatherFor < s.firstEcho {
			s.target = max(s.target, theirs.mass)
		}
		s.heardAt, s.helloDue = now, min(s.helloDue, now+helloInterval)
	}
	return n.account(now, from, theirs)
}

// match notes that this catalog includes a neighbour's of the given mass.
func (s *start) match(neighbour item.DeviceID, mass uint64) {
	if slices.Contains(s.echoers, neighbour) {
		s.matched = max(s.matched, mass+1)
	}
}
