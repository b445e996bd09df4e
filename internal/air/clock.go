package air

import (
	"time"

	"example.com/cairn/internal/tune"
	"example.com/cairn/internal/wire"
)

const (
	// A period is the shortest of these doublings that holds periodFrames, so that those of unequal radios nest.
	shortestPeriod, longestPeriod = 500 * time.Millisecond, 2 * time.Second
	periodFrames                  = 40
	lagFor                        = 15 * time.Second
	clockUnit                     = 4 * time.Millisecond
)

var windowShare = tune.F("window", 0.08)

// clock is the time that neighbours share. Whoever is ahead is right, so islands that meet agree at once,
// and a beacon that has waited in a queue misleads nobody.
type clock struct {
	ahead          time.Duration // of device time
	period, window time.Duration
	lag            time.Duration // of the last neighbour that was heard out of step
	lagUntil       time.Duration
}

func (c *clock) fit(frameTime time.Duration) {
	for c.period = shortestPeriod; c.period < periodFrames*frameTime && c.period < longestPeriod; {
		c.period *= 2
	}
	c.window = time.Duration(float64(c.period) * windowShare)
}

func (c *clock) number(now time.Duration) int64 { return int64((now + c.ahead) / c.period) }

// began returns when the present period, and its window, began.
func (c *clock) began(now time.Duration) time.Duration { return now - (now+c.ahead)%c.period }

// Quiet reports whether this is the window in which beacons and news go.
func (s *Scheduler) Quiet(now time.Duration) bool { return now < s.clock.began(now)+s.clock.window }

// NextWindow returns a moment early in the first window that begins after now.
func (s *Scheduler) NextWindow(now time.Duration) time.Duration {
	return s.clock.began(now) + s.clock.period + wire.Between(s.rand, 0, s.clock.window*2/3)
}

// BeaconWindow is NextWindow, but every other time it is that of a neighbour who is behind.
// Beside senders that this device does not sense, that neighbour can hear at no other time.
func (s *Scheduler) BeaconWindow(after time.Duration) time.Duration {
	if c := &s.clock; after < c.lagUntil && s.rand.IntN(2) == 0 {
		return s.NextWindow(after-c.lag) + c.lag
	}
	return s.NextWindow(after)
}

// Period is the time from one window to the next.
func (s *Scheduler) Period() time.Duration { return s.clock.period }

// AppendBeacon writes the shared time.
func (s *Scheduler) AppendBeacon(now time.Duration, w *wire.Writer) {
	w.Age(now+s.clock.ahead, clockUnit)
}

// ReadBeacon takes a neighbour's.
func (s *Scheduler) ReadBeacon(now time.Duration, r *wire.Reader) {
	// Counting a little less than the least delay keeps two clocks from pushing each other on.
	if theirs := r.Age(clockUnit) + s.queue.fastest - clockUnit; r.OK() {
		c := &s.clock
		if c.ahead = max(c.ahead, theirs-now); now+c.ahead-theirs > c.period {
			c.lag, c.lagUntil = (now+c.ahead-theirs)%c.period, now+lagFor
		}
	}
}
