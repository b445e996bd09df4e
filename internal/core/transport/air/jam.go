package air

import (
	"math"
	"time"

	"example.com/cairn/internal/model/wire"
)

// Talk is all that is not bulk. Most of it is repeated until it is answered, and carrier sense does nothing about many
// who speak at once, so a crowd that falls behind would talk so much that it stayed behind. Each device therefore
// measures the talk around it. As that grows, what it says unasked is held to its part of a share for each topic.
// Custody's handshakes lapse in seconds, so their share has a limit to its silences (allowance.go).

// shares are the parts of a jammed channel for a device and its neighbours.
var shares = [wire.Topics]float64{
	wire.OfStates: 0.03, wire.OfChallenges: 0.01, wire.OfRelays: 0.01, wire.OfWants: 0.01, wire.OfReminders: 0.005,
}

const (
	// A jam begins where the neighbours' talk takes the first share of the channel, and is full at the second.
	// Nearly three times as many devices are sensed as heard.
	jamFrom, jamFull = 0.18, 0.4
	// A neighbour counts for this share at most: a few who talk much take turns, and lose little.
	mostPerTalker = 0.01
	// A longer gap in a neighbour's frames is an absence.
	mostLostInARow = 7
	// The talk is measured each second, and remembered for about so many.
	jamMemory = 3
)

// jam is how much the neighbours talk, and what this device may still say.
type jam struct {
	measuredAt time.Duration
	heard      time.Duration // of talk since then
	talk       float64       // its share of the channel
	level      float64       // from 0, for no jam, to 1
	credit     [wire.Topics]time.Duration
	earnedAt   time.Duration
}

// HeardTalk counts a neighbour's frame of talk, and the frames that were lost before it. A backlog of news is bulk, unless it collides.
func (s *Scheduler) HeardTalk(now, airtime time.Duration, lost int, backlog bool) {
	s.rollJam(now)
	if s.jam.heard += airtime * time.Duration(min(lost, mostLostInARow)); !backlog {
		s.jam.heard += airtime
	}
}

func (s *Scheduler) rollJam(now time.Duration) {
	j := &s.jam
	passed := now - j.measuredAt
	if passed < time.Second {
		return
	}
	s.earn(now)
	j.talk += (j.heard.Seconds()/passed.Seconds() - j.talk) * min(passed.Seconds()/jamMemory, 1)
	j.level = min(max((min(j.talk, mostPerTalker*float64(s.neighbours))-jamFrom)/(jamFull-jamFrom), 0), 1)
	j.heard, j.measuredAt = 0, now
}

// Jam says how far the neighbours' talk jams the channel, from 0 to 1.
func (s *Scheduler) Jam(now time.Duration) float64 {
	s.rollJam(now)
	return s.jam.level
}

// part is the share of the channel that this device may use for a topic. It falls by
// equal factors as the jam grows, so that a few who have much to say get what the others leave.
func (s *Scheduler) part(t wire.Topic) float64 {
	return math.Pow(shares[t]/float64(s.neighbours+1), s.jam.level)
}

func (s *Scheduler) earn(now time.Duration) {
	j := &s.jam
	for t := range wire.Topics {
		if j.level == 0 {
			j.credit[t] = s.frameTime / 2
		} else if now > j.earnedAt {
			j.credit[t] = min(j.credit[t]+time.Duration(s.part(t)*float64(now-j.earnedAt)), s.frameTime/2)
		}
	}
	j.earnedAt = max(j.earnedAt, now)
}

// Said counts so many frames of talk, with so many bytes between them, against their topic.
func (s *Scheduler) Said(now time.Duration, t wire.Topic, frames, bytes int) {
	if s.Jam(now) > 0 {
		s.earn(now)
		s.jam.credit[t] -= s.frameTime * time.Duration(frames*FrameCost+bytes) / (wire.MaxFrameBytes + FrameCost)
	}
}

// SaidOrAnswered is Said for frames that may be answers. Those add to no debt, or whoever kept asking would keep this device from its turn.
func (s *Scheduler) SaidOrAnswered(now time.Duration, t wire.Topic, frames, bytes int) {
	if s.MaySayAt(now, t) == now {
		s.Said(now, t, frames, bytes)
	}
}

// MaySayAt returns now if the device may speak of a topic unasked, and otherwise when to ask again.
func (s *Scheduler) MaySayAt(now time.Duration, t wire.Topic) time.Duration {
	j := &s.jam
	if s.Jam(now) == 0 || j.credit[t] >= 0 {
		return now
	}
	paidAt := j.earnedAt + time.Duration(float64(-j.credit[t])/s.part(t))
	return max(min(paidAt, j.measuredAt+time.Second), now) // by then the jam may have eased
}
