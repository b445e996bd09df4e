package news

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	// ListenFor is how long a starting device waits to hear a neighbour.
	ListenFor     = 2 * time.Second
	helloInterval = 300 * time.Millisecond
	// gatherFor gives slower neighbours time to show a fuller catalog.
	gatherFor = 300 * time.Millisecond
	// deafAfter is when neighbours that never answer are taken not to hear this device.
	deafAfter = 10 * time.Second
	maxEchoes = 32

	usableLink = 0.2
	solidLink  = 0.8
)

// start is the levelling that follows every start, since the disk may be old.
// Neighbours echo a fresh token, so that replayed frames cannot vouch for it.
type start struct {
	at, helloDue    time.Duration
	token           uint32
	level           bool
	heardAt, echoAt time.Duration
	firstEcho       time.Duration
	target          uint64          // the most mass heard while gathering
	targetAt        time.Duration   // when a neighbour last had that much
	matched         uint64          // the most mass of a neighbour that this catalog includes, plus 1
	echoers         []item.DeviceID // neighbours known to be live
	echoes          []uint32        // tokens to echo
}

func newStart(now time.Duration, random *rand.Rand) start {
	return start{
		at: now, helloDue: now + time.Duration(random.Int64N(int64(helloInterval))), token: random.Uint32(),
		heardAt: wire.LongAgo, echoAt: wire.LongAgo, firstEcho: wire.Never,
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

func (n *News) stepStart(now time.Duration) {
	s := &n.start
	if s.level {
		return
	}
	if s.matched > s.target && now-gatherFor >= s.firstEcho {
		s.level, s.helloDue, s.echoers = true, wire.Never, nil
		return
	}
	if now < s.helloDue {
		return
	}
	if s.helloDue = now + n.turn(helloInterval, helloInterval); s.matched > s.target && s.firstEcho != wire.Never {
		return
	}
	if n.Unvouched(now) {
		if s.helloDue = wire.Never; now > s.heardAt+ListenFor {
			return // the next neighbour heard is greeted
		}
	}
	w := n.writer()
	w.Fixed(uint64(s.token), 4)
	writeState(w, n.order.state)
	n.Out.Add(wire.Hello, *w)
}

func (n *News) hearHello(now time.Duration, from item.DeviceID, r *wire.Reader) {
	token, theirs := uint32(r.Fixed(4)), readState(r)
	s := &n.start
	if !r.OK() {
		return
	}
	n.heardState(now, from, theirs)
	if len(s.echoes) < maxEchoes && !slices.Contains(s.echoes, token) {
		s.echoes = append(s.echoes, token)
	}
	crowd := time.Duration(min(len(n.Links.Neighbours()), 25))
	n.compare.levelDue = min(n.compare.levelDue, now+n.turn(0, (crowd+5)*10*time.Millisecond))
}

// SendLevel says what state the catalog is in, and echoes the greetings heard.
func (n *News) SendLevel() {
	w := n.writer()
	writeState(w, n.order.state)
	for _, token := range n.start.echoes {
		w.Fixed(uint64(token), 4)
	}
	n.Out.Add(wire.Level, *w)
	n.start.echoes, n.compare.levelDue = n.start.echoes[:0], wire.Never
}

// HearLevel takes a neighbour's state, and reports whether this catalog includes all of the neighbour's.
func (n *News) HearLevel(now time.Duration, from item.DeviceID, r *wire.Reader) (includes bool) {
	s, theirs := &n.start, readState(r)
	if !r.OK() {
		return false
	}
	for r.More() {
		token := uint32(r.Fixed(4))
		if token == s.token && !s.level {
			s.echoAt, s.firstEcho = now, min(s.firstEcho, now)
			if !slices.Contains(s.echoers, from) && len(s.echoers) < maxEchoes {
				s.echoers = append(s.echoers, from)
			}
		}
		if at := slices.Index(s.echoes, token); at >= 0 && theirs.mass >= n.order.mass {
			if s.echoes = slices.Delete(s.echoes, at, at+1); len(s.echoes) == 0 {
				n.compare.levelDue = wire.Never
			}
		}
	}
	return n.heardState(now, from, theirs)
}

func (n *News) heardState(now time.Duration, from item.DeviceID, theirs state) (includes bool) {
	if s := &n.start; !s.level {
		if theirs.mass >= s.target {
			s.targetAt = now
		}
		if now > min(s.echoAt, s.targetAt)+deafAfter/2 && s.firstEcho != wire.Never {
			s.target, s.matched, s.firstEcho = 0, 0, wire.Never // whoever set the target has gone
		}
		if now-gatherFor < s.firstEcho {
			s.target = max(s.target, theirs.mass)
		}
		s.heardAt, s.helloDue = now, min(s.helloDue, now+helloInterval)
	}
	if includes = n.compared(now, from, theirs); theirs == n.order.state {
		return true
	}
	if quality := n.Links.Quality(now, from); quality < usableLink && n.start.level && from != n.self { // a twin has no link
		return includes
	}
	if includes {
		n.repeatSince(now, from, theirs)
	} else if n.order.lacks(theirs) {
		n.pursue(now, from, theirs)
	}
	return includes
}

// compared notes what a neighbour's state says about this catalog.
func (n *News) compared(now time.Duration, from item.DeviceID, theirs state) (includes bool) {
	includes = theirs == n.order.state || n.wasOnce(theirs)
	if s := &n.start; includes && slices.Contains(s.echoers, from) {
		s.matched = max(s.matched, theirs.mass+1)
	}
	n.noteLead(now, from, theirs)
	return includes
}
