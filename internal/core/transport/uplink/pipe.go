package uplink

import (
	"time"

	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/wire"
)

const (
	// A connection is given up when a packet has gone unanswered for stallAfter. Both ends send one at least every standingEvery.
	stallAfter = 15 * time.Second
	// maxRoundTrip is the slowest that is used. A time that crosses the link can be out by half of it, and an age by 2 s in all.
	maxRoundTrip = 2500 * time.Millisecond
	// driftShare is how far two running clocks may part: one part in so many.
	driftShare = 1000
	// ackWithin lets an acknowledgement wait for a packet to ride in.
	ackWithin = 100 * time.Millisecond
	// On a LAN it waits less, and not at all for lanAckBytes, so that a small window does for a high rate.
	lanAckWithin, lanAckBytes = 50 * time.Millisecond, 128 << 10
	// queueTarget is how long this device's packets should wait on the path, and so hold up its news and urgent items.
	queueTarget = 400 * time.Millisecond
	// burst is how far ahead of its rate a link may send, since it is stepped only now and then.
	burst = 50 * time.Millisecond

	minWindow, firstWindow, maxWindow = 600, 10_000, 8 << 20
	minFill, maxFill                  = 250, 16_000

	// The rate counts what TLS and the driver add to a packet, and what TCP and IP add to each segment.
	recordOverhead, segmentOverhead, segmentBytes = 26, 52, 1208
	// It also counts what each end has sent to set up TCP and TLS, and TCP's answer to each segment that comes.
	handshakeBytes = 2600
)

func costOf(packetBytes int) int {
	return packetBytes + recordOverhead + headersOf(packetBytes)
}

// headersOf returns the bytes of TCP and IP around a packet. TCP's answers take at most as many.
func headersOf(packetBytes int) int {
	return segmentOverhead * ((packetBytes + recordOverhead + segmentBytes - 1) / segmentBytes)
}

// pipe paces one connection. The kernel would take seconds' worth of bodies at once, and news would queue behind them.
// So every packet is acknowledged, and no more are under way than the path carries without a queue.
//
// A packet's header has its sender's time, how many packets it newly acknowledges, and how long ago the last of those came.
type pipe struct {
	began         time.Duration // times travel as the milliseconds since
	bitsPerSecond int
	paidUntil     time.Duration // when the rate will have made up for all that was sent

	flying           []flight // oldest first
	inFlight, window int      // bytes
	queued           bool     // a queue has been seen on the path
	spread           spread

	onLAN                 bool
	unacked, unackedBytes int
	heardAt, ackAt        time.Duration
	cameAt                time.Duration // that packet, to the machine. Its wait for this device is no queue on the path

	roundTrip time.Duration // the latest
	// quickest is the way out without a queue of this device's, plus the difference of the two clocks. The way back has the far end's queue.
	quickest time.Duration
	clock    farClock

	sentBytes, receivedBytes uint64
}

// flight is a packet that has yet to be acknowledged.
type flight struct {
	sentAt time.Duration
	bytes  int
	alone  bool // it left with no more than minWindow under way
	cargo
}

// cargo is what must be sent again, on the next connection, if a packet is not acknowledged.
type cargo struct {
	told   []pending
	said   []errand       // of the comparison
	pushed []transfer.Ref // writes that end in it, which their keeper would ask for
}

// spread paces a pipe of which either end has been held up, and which so has had a whole window acknowledged at once.
// Sent at once, the next would queue on the path, and the window would shrink to what the path carries in queueTarget.
type spread struct {
	over          time.Duration // how long that window took
	until, nextAt time.Duration
}

// spreadGain lets a window that is spread still grow.
const spreadGain = 1.5

// leastSpread is a window of so few packets that they overshoot it. A slow link acknowledges several at once though nobody is held up.
const leastSpread = 16 * minFill

// farClock is the best measure of the far end's clock: the one with the quickest round trip, allowing for drift since.
type farClock struct {
	offset, roundTrip, at time.Duration
}

func (c farClock) doubt(now time.Duration) time.Duration {
	return c.roundTrip + 2*(now-c.at)/driftShare
}

func newPipe(now time.Duration, bitsPerSecond int, onLAN bool) pipe {
	p := pipe{
		began: now, onLAN: onLAN, sentBytes: handshakeBytes, receivedBytes: handshakeBytes, paidUntil: now, window: firstWindow, heardAt: now, cameAt: now, ackAt: wire.Never,
		quickest: wire.Never, clock: farClock{roundTrip: stallAfter, at: now},
	}
	p.limit(bitsPerSecond)
	return p
}

// limit takes either end's rate. The lower one holds in both directions, from the first byte on.
func (p *pipe) limit(bitsPerSecond int) {
	if bitsPerSecond != 0 && (p.bitsPerSecond == 0 || bitsPerSecond < p.bitsPerSecond) {
		p.bitsPerSecond = max(bitsPerSecond, MinBitsPerSecond)
		p.paidUntil = p.began + p.timeFor(int(p.sentBytes))
	}
}

func (p *pipe) timeFor(bytes int) time.Duration {
	if p.bitsPerSecond == 0 {
		return 0
	}
	return time.Duration(bytes) * 8 * time.Second / time.Duration(p.bitsPerSecond)
}

// bytesPerSecond is the rate, or what the path has carried when it had a queue if that is less. It is 0 if neither is known.
func (p *pipe) bytesPerSecond() int {
	rate := p.bitsPerSecond / 8
	if carried := int(float64(p.window) / (p.clock.roundTrip + queueTarget).Seconds()); p.queued && (rate == 0 || carried < rate) {
		return carried
	}
	return rate
}

func (p *pipe) spend(now time.Duration, bytes int) {
	if p.sentBytes += uint64(bytes); p.bitsPerSecond != 0 {
		p.paidUntil = max(p.paidUntil, now) + p.timeFor(bytes)
	}
}

// blur is how far a time that crosses the link may be out.
func (p *pipe) blur(now time.Duration) time.Duration { return p.clock.doubt(now) / 2 }

func (p *pipe) timed() bool { return p.clock.roundTrip <= maxRoundTrip }

func (p *pipe) stalled(now time.Duration) bool {
	return now > p.heardAt+stallAfter || len(p.flying) > 0 && now > p.flying[0].sentAt+stallAfter
}

func (p *pipe) full() bool { return p.inFlight >= p.window }

func (p *pipe) holdsBack(now time.Duration) bool { return p.full() || now < p.spread.nextAt-burst }

// roomAt returns when a pipe that holds back will no longer, though nothing has been acknowledged.
func (p *pipe) roomAt(now time.Duration) time.Duration {
	if at := p.spread.nextAt - burst; now < at && !p.full() {
		return at
	}
	return wire.Never
}

func (p *pipe) sendAt() time.Duration { return p.paidUntil - burst }

// packetBytes is small enough that what comes next waits only a fraction of a second.
func (p *pipe) packetBytes() int {
	bytes := p.window / 8
	if p.bitsPerSecond != 0 {
		bytes = min(bytes, p.bitsPerSecond/8/5)
	}
	return min(max(bytes, minFill), maxFill)
}

// seal makes a packet of messages, and counts it as sent.
func (p *pipe) seal(now time.Duration, messages []byte, c cargo) []byte {
	w := make(wire.Writer, 0, len(messages)+12)
	w.Age(now-p.began, time.Millisecond)
	if w.Uint(uint64(p.unacked)); p.unacked > 0 {
		w.Age(now-p.cameAt, time.Millisecond)
	}
	w.Raw(messages)
	cost := costOf(len(w))
	p.unacked, p.unackedBytes, p.ackAt = 0, 0, wire.Never
	p.spend(now, cost)
	p.receivedBytes += uint64(headersOf(len(w)))
	if len(messages) == 0 {
		cost = 0 // it is acknowledged only in passing, and must not fill the window meanwhile
	}
	if s := &p.spread; now < s.until {
		s.nextAt = max(s.nextAt, now) + time.Duration(float64(s.over)*float64(cost)/float64(p.window)/spreadGain)
	}
	p.flying, p.inFlight = append(p.flying, flight{now, cost, p.inFlight+cost <= minWindow, c}), p.inFlight+cost
	return w
}

// open takes a packet's header, and returns when it was sent, by this device's clock. That holds once the pipe is timed.
func (p *pipe) open(now, waited time.Duration, r *wire.Reader) (sentAt time.Duration) {
	p.receivedBytes += uint64(costOf(r.Len()))
	p.spend(now, headersOf(r.Len()))
	stamp, acked := r.Age(time.Millisecond), int(r.Uint(uint64(len(p.flying))))
	p.cameAt = max(now-waited, p.cameAt)
	if acked > 0 {
		if held := r.Age(time.Millisecond); r.OK() {
			p.acknowledge(now, acked, held, stamp)
		}
	}
	if p.unacked, p.heardAt = p.unacked+1, now; r.More() {
		p.unackedBytes += r.Len()
		p.ackAt = min(p.ackAt, now+p.ackDelay())
	}
	return min(stamp+p.clock.offset, now)
}

func (p *pipe) ackDelay() time.Duration {
	switch {
	case !p.onLAN:
		return ackWithin
	case p.unackedBytes < lanAckBytes:
		return lanAckWithin
	}
	return 0
}

func (p *pipe) acknowledge(now time.Duration, packets int, held, stamp time.Duration) {
	last, flew, wasFull, firstAt := p.flying[packets-1], p.inFlight, p.holdsBack(now), now
	for _, f := range p.flying[:packets] {
		if f.bytes > 0 {
			firstAt = min(firstAt, f.sentAt)
		}
		p.inFlight -= f.bytes
	}
	clear(p.flying[:packets])
	p.flying, p.roundTrip = p.flying[packets:], max(p.cameAt-last.sentAt-held, 0)
	if p.roundTrip <= p.clock.doubt(now) {
		p.clock = farClock{p.cameAt - p.roundTrip/2 - stamp, p.roundTrip, p.cameAt}
	}
	if took := now - firstAt; took > p.roundTrip+ackWithin+queueTarget && p.window > leastSpread {
		p.spread.over, p.spread.until = took, now+2*took
	}
	out := stamp - held - last.sentAt
	// So little makes no queue: the path itself has become slower. If that was taken for a queue, none has been seen.
	if p.quickest = min(p.quickest, out); p.window == minWindow || last.alone && p.roundTrip <= maxRoundTrip {
		p.quickest, p.queued = out, p.queued && out <= p.quickest+queueTarget
	}
	// The window doubles in each round trip until a queue forms. From then on it moves in proportion to the queue's distance from its target.
	short, acked := 1-(out-p.quickest).Seconds()/queueTarget.Seconds(), float64(flew-p.inFlight)
	switch p.queued = p.queued || short < 0; {
	case short < 0:
		p.window = max(p.window+int(acked*max(short/4, -0.75)), minWindow)
	case wasFull && !p.queued:
		p.window = min(p.window+int(acked), maxWindow)
	case wasFull:
		p.window = min(p.window+int(acked*short/4), maxWindow)
	}
}
