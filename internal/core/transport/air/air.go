// Package air decides when a device may use the channel. It holds all of the rules:
//
//   - Time is cut into periods that neighbours share. Each begins with a window in which bulk pauses (clock.go, hush.go).
//   - Of those who would be heard by the same devices, only the one with the highest grade sends bulk (turn.go).
//   - Between senders that only sense each other, copies get the air in proportion to their worth (share.go).
//   - The hops of one route send side by side, and the first leaves the next two their thirds (route.go).
//   - Writes, repairs and news state their needs: so many frames by such a time. A write that cannot be met is refused (need.go).
//   - Copies nearby leave a need that is behind as many frames as it asks for (tell.go).
//   - Everything leaves news that is behind one period in four (hush.go), and a place in the radio (queue.go).
//   - Lists have a fixed share of the channel, in equal parts for a device and its neighbours (allowance.go).
//   - Names that are looked up at other sites have a small share (far_names.go).
//   - Where a crowd's talk jams the channel, each kind of it is held to a share in the same way (jam.go).
package air

import (
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// tick is the slowest that a radio may be to pass on frames and say that they have left.
const tick = 20 * time.Millisecond

// Scheduler is one device's view of the channel. It is pure: the time comes with each call.
type Scheduler struct {
	self  item.DeviceID
	rand  *rand.Rand
	plain bool // copies yield to no other copies

	frameTime  time.Duration // of a full frame on an idle channel
	rate       int
	neighbours int
	apart      bool // all neighbours are members

	clock      clock
	queue      queue
	load       load
	jam        jam
	turn       turn
	share      share
	route      route
	own        []Need
	writing    int // the frames that all of this device's writes need
	told       told
	allowance  float64 // bytes of lists that may be sent
	allowedAt  time.Duration
	talkPaid   time.Duration // when the share of talk will have made up for what was sent
	talkTurnAt time.Duration
}

// New returns a scheduler that has heard nothing yet.
func New(now time.Duration, self item.DeviceID, bitsPerSecond int, plain bool, random *rand.Rand) *Scheduler {
	s := &Scheduler{self: self, rand: random, plain: plain, allowedAt: now, talkTurnAt: now}
	s.clock.ahead = wire.Between(random, 0, shortestPeriod) - now
	s.queue.fastest, s.told.passAt = tick, wire.Never
	s.load.activeAt, s.turn.sentAt, s.turn.silenced.at = wire.LongAgo, wire.LongAgo, wire.LongAgo
	s.clock.intrudedAt, s.jam.measuredAt = wire.LongAgo, now
	s.Measure(bitsPerSecond, 0)
	return s
}

// Measure gives the two figures from which every setting follows.
func (s *Scheduler) Measure(bitsPerSecond, neighbours int) {
	s.rate, s.neighbours, s.frameTime = bitsPerSecond, neighbours, wire.Airtime(wire.MaxFrameBytes, bitsPerSecond)
	s.clock.fit(s.frameTime)
}

// SetApart says whether the group is on its own.
func (s *Scheduler) SetApart(apart bool) { s.apart = apart }

// FrameTime is how long a full frame takes on an idle channel.
func (s *Scheduler) FrameTime() time.Duration { return s.frameTime }

// Describe gives the state for a person.
func (s *Scheduler) Describe(now time.Duration) string {
	return fmt.Sprintf("period %d of %v, quiet %t; %d frames queued, %v each; price %d; speaking %t at %d, against %v; needs %v, and copies make room for %v",
		s.clock.number(now), s.clock.period, s.Quiet(now), s.queue.frames, s.queue.pace, s.Price(now),
		s.Speaking(now), s.turn.grade, s.turn.speakers, s.own, max(s.reserved(now, Copy)-now, 0))
}
