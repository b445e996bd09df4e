package air

import (
	"math"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Frames in a radio cannot be taken back, so they run on into most windows. Before every hushEvery-th, all bulk
// senders let their queues run dry, however lately they began. That hush has three parts of half a window, which is a tick or more.
// In the first, those senders say what they must. The second is for calls, and the third for clocks and ticks that differ.
const hushEvery, hushParts = 4, 3

func (c *clock) part() time.Duration { return c.window / 2 }

// hushBegan returns when the latest hush began.
func (c *clock) hushBegan(now time.Duration) time.Duration { return now - (now+c.ahead)%c.cycle() }

func (c *clock) cycle() time.Duration { return hushEvery * c.period }

// NextHush returns a moment in the middle of the first hush that begins after now.
func (s *Scheduler) NextHush(now time.Duration) time.Duration {
	return s.clock.hushBegan(now) + s.clock.cycle() + wire.Between(s.rand, s.clock.part()*5/4, s.clock.part()*7/4)
}

// inHush moves a beacon that is due in a hush to its sender's part of it.
func (s *Scheduler) inHush(after, due time.Duration) time.Duration {
	c := &s.clock
	switch began := c.began(due); {
	case began != c.hushBegan(due):
		return due
	case len(s.own) > 0 || after < s.turn.sentAt+2*c.cycle():
		return began
	}
	return s.NextHush(after)
}

// HushEvery is the time from one hush to the next.
func (s *Scheduler) HushEvery() time.Duration { return s.clock.cycle() }

// Hushed reports whether the senders in earshot have kept this device's latest hushes.
func (s *Scheduler) Hushed(now time.Duration) bool { return now > s.clock.intrudedAt+2*s.clock.cycle() }

// Hush returns when the present hush ends, which may have passed, and whether its part for calls has begun.
// On busy air other talk waits too, since one short frame from a hidden sender spoils a call as well as a piece does.
func (s *Scheduler) Hush(now time.Duration) (ends time.Duration, calling bool) {
	c := &s.clock
	began := c.hushBegan(now)
	if ends = began + hushParts*c.part(); now >= ends || !s.Busy(now) {
		return wire.LongAgo, false
	}
	return ends, now >= began+c.part()
}

// NewsTurn returns when the present period ends if it belongs to news, and otherwise a time that has passed. While news
// is behind within two hops, each hush lasts for its whole period. So news has a quarter of the air, whatever else is waiting.
func (s *Scheduler) NewsTurn(now time.Duration) time.Duration {
	if ends := s.clock.hushBegan(now) + s.clock.period; now < ends && s.anyNeed(now, News, behind) {
		return ends
	}
	return wire.LongAgo
}

// heardBulk allows a tick for a frame to cross from the radio. A piece from a sender that is in step has only
// been held up, as some always are in a busy district. One from any other may be of a stream that fills every hush.
func (c *clock) heardBulk(now time.Duration, from item.DeviceID) {
	if into := now - c.hushBegan(now); into > c.part()*3/2+tick && into <= c.part()*5/2+tick {
		if at, ok := c.inStep[from]; !ok || now > at+inStepFor {
			c.intrudedAt = now
		}
	}
}

// beforeHush returns how many frames can leave the radio before the next hush.
func (s *Scheduler) beforeHush(now time.Duration) int {
	left := s.clock.hushBegan(now) + s.clock.cycle() - now
	if left > s.clock.period {
		return math.MaxInt
	}
	return int((left + s.frameTime) / s.Pace(now))
}

// resumesAt returns when bulk of a grade may go in the present period. Every class keeps a hush. The other windows
// let starved devices speak, of which there are none on idle air, or where room has been made for a repair.
func (s *Scheduler) resumesAt(now time.Duration, grade Grade) time.Duration {
	c := &s.clock
	switch began := c.began(now); {
	case began == c.hushBegan(now):
		return max(began+hushParts*c.part(), s.NewsTurn(now))
	case s.Busy(now) && grade.Class() != Repair:
		return began + c.window
	}
	return wire.LongAgo
}
