package news

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A neighbour that is not heard may have left, or be drowned by senders that it cannot sense. Silence cannot tell
// which, so a device that may lack its news calls it by name in each hush, and it answers in the next.
const (
	// unansweredCalls, all made while the hushes were kept, show that a neighbour has left.
	// It takes drownedCalls if it has said that it hears this device well, or has stood close, while it was hardly heard itself.
	unansweredCalls, drownedCalls = 7, 21
	// callShare of the channel would go to calls if a device and all its neighbours called as often as they may.
	callShare = 0.02
	callBytes = 100 // about, with the state that it rides in
	// maxNamed bounds the neighbours that one message calls, and those that it answers.
	maxNamed = 16
	// maxClaim is the oldest that a call can say a gap is.
	maxClaim = time.Minute
)

// calls ride in a device's state.
type calls struct {
	due, nextAt time.Duration // of the next message, and the earliest for another call
	sentAt      time.Duration
	callers     []item.DeviceID // to answer
}

// hail is one neighbour's entry in such a message.
type hail struct {
	to   item.DeviceID
	call bool // it wants an answer
	// well says that the sender hears that neighbour well, and apart for how long their catalogs have differed meanwhile.
	well  bool
	apart time.Duration
}

// wantsCall reports whether a gap bears on the promise, or soon may, and beacons alone may not settle it.
func (n *News) wantsCall(now time.Duration, g *gap) bool {
	l := n.Links.Link(g.peer)
	old := now > g.from+overdueAfter
	switch {
	case l != nil && l.OneWay():
		return n.sound(l) && now > g.wellFrom+overdueAfter // for its own sake, as long as it takes
	// A gap over a poor link may count at its full age once that turns good. An answer before then ends it, or shows the link poor at both ends.
	case !g.credible:
		return l != nil && !l.Late() && l.Quality() >= usableLink && now > max(g.from, g.heardAt)+max(doubtAfter/2, 2*l.Interval())
	case g.attended || g.callsLeft() <= 0:
		return false
	case l == nil || l.Late() || now > g.heardAt+max(silentAfter, 2*l.Interval()):
		return g.counts || old // those who stand for it may lose it too, and by then it would be too late to begin
	}
	return old && g.counts && !(n.Links.Steady(l) && l.Regard().Well)
}

// owesAnswer reports whether the silence of a neighbour that is called says anything. Over a poor link it does not.
func (n *News) owesAnswer(g *gap) bool { return g.credible || n.Links.Link(g.peer).OneWay() }

func (e *evidence) callsLeft() int {
	if e.drowned || e.faint {
		return drownedCalls - e.calls
	}
	return unansweredCalls - e.calls
}

// callPause is the least time between two calls.
func (n *News) callPause() time.Duration {
	return time.Duration(float64(wire.Airtime(callBytes, n.BitsPerSecond)) * float64(len(n.Links.Neighbours())+1) / callShare)
}

// callsLast returns how long a gap will stay open at least, even if its neighbour has left.
func (n *News) callsLast(now time.Duration, g *gap) time.Duration {
	if !n.Air.Hushed(now) {
		return wire.Never
	}
	return time.Duration(max(g.callsLeft()-1, 1)) * n.Air.HushEvery()
}

// Straining reports whether the device is trying to get through to a neighbour that may hear few of its frames.
func (n *News) Straining(now time.Duration) bool {
	c := &n.compare
	l := n.Links.Link(c.peer)
	return now == n.calls.sentAt || c.due != wire.Never && l != nil && !(l.Good() && l.Regard().Well) && !n.Links.Crowded()
}

// planCalls is called once a second, and after each message.
func (n *News) planCalls(now time.Duration) {
	if c := &n.calls; c.due == wire.Never && slices.ContainsFunc(n.gaps.list, func(g *gap) bool { return n.wantsCall(now, g) }) {
		c.due = n.Air.NextHush(max(now, c.nextAt-n.Air.HushEvery()))
	}
}

// dueHails returns the answers and calls that are due, and counts the calls.
func (n *News) dueHails(now time.Duration) (hails []hail) {
	c := &n.calls
	if now < c.due {
		return nil
	}
	var called []*gap
	if now >= c.nextAt-n.Air.HushEvery() {
		called = slices.DeleteFunc(slices.Clone(n.gaps.list), func(g *gap) bool { return !n.wantsCall(now, g) })
		slices.SortStableFunc(called, func(a, b *gap) int { return cmp.Or(b2i(n.owesAnswer(b))-b2i(n.owesAnswer(a)), a.calls-b.calls) })
	}
	for _, g := range called[:min(len(called), maxNamed)] {
		hails = append(hails, n.hailOf(now, g.peer, true))
		g.calls += b2i(n.Air.Hushed(now) && n.owesAnswer(g))
		c.callers = slices.DeleteFunc(c.callers, func(id item.DeviceID) bool { return id == g.peer })
		c.nextAt = now + n.callPause()
	}
	for _, id := range c.callers {
		hails = append(hails, n.hailOf(now, id, false))
	}
	if c.callers, c.due = c.callers[:0], wire.Never; len(hails) > 0 {
		c.sentAt = now
	}
	n.planCalls(now)
	return hails
}

func (n *News) hailOf(now time.Duration, to item.DeviceID, call bool) hail {
	l := n.Links.Link(to)
	h := hail{to: to, call: call, well: l != nil && n.sound(l)}
	if g := n.gaps.byPeer[to]; g != nil && l != nil && (n.Links.HeardWell(l) || n.Links.Close(l)) {
		h.apart = min(now-g.wellFrom, maxClaim)
	}
	return h
}

func writeHails(w *wire.Writer, hails []hail) {
	w.Uint(uint64(len(hails)))
	for _, h := range hails {
		w.Fixed(uint64(h.to), 4)
		w.Byte(byte(int(h.apart/time.Second)<<2 | b2i(h.well)<<1 | b2i(h.call)))
	}
}

func readHails(r *wire.Reader) (hails []hail) {
	for range r.Uint(2 * maxNamed) {
		to, bits := item.DeviceID(r.Fixed(4)), r.Byte()
		hails = append(hails, hail{to, bits&1 != 0, bits&2 != 0, min(time.Duration(bits>>2)*time.Second, maxClaim)})
	}
	return hails
}

// hearHail follows the state that it came with.
func (n *News) hearHail(now time.Duration, from item.DeviceID, h hail) {
	l := n.Links.Link(from)
	if h.to != n.self || l == nil {
		return
	}
	if c := &n.calls; h.call && len(c.callers) < maxNamed && !slices.Contains(c.callers, from) {
		c.callers, c.due = append(c.callers, from), min(c.due, n.Air.NextHush(now))
	}
	l.NoteRegard(now, h.well)
	g := n.gaps.byPeer[from]
	if g == nil {
		return
	}
	// This may be the first frame to get through from a neighbour that has long been there.
	if n.weighLink(now, g, l); h.well && (!n.Links.Steady(l) || l.Age < h.apart) {
		g.from = min(g.from, max(now-h.apart, n.gaps.included[from].at, n.start.at))
		g.drowned = g.drowned || h.apart >= overdueAfter && !n.Links.Steady(l)
	}
}
