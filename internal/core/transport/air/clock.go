package air

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// A period is the shortest of these doublings that holds periodFrames, so that those of unequal radios nest.
	shortestPeriod, longestPeriod = 500 * time.Millisecond, 2 * time.Second
	periodFrames                  = 40
	clockUnit                     = 2 * time.Millisecond
	// A neighbour whose beacon showed the same time is taken to keep it for inStepFor.
	inStepFor, maxInStep = 2 * time.Minute, 2048
)

// windowShare is the part of a period that is quiet.
const windowShare = 0.08

// clock is the time that neighbours share. Whoever is ahead is right, so islands that meet agree at once,
// and a beacon that has waited in a queue misleads nobody.
type clock struct {
	ahead          time.Duration // of device time
	period, window time.Duration
	lag            time.Duration                   // of a neighbour's window that was heard out of step, or 0
	intrudedAt     time.Duration                   // when bulk was last heard in the quiet part of a window
	inStep         map[item.DeviceID]time.Duration // when each neighbour's beacon last showed this time
	aimed          bool                            // the last beacon went in such a window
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
	c := &s.clock
	begins := c.began(now) + c.period
	if begins == c.hushBegan(begins) {
		return begins + wire.Between(s.rand, 0, c.part()/2)
	}
	return begins + wire.Between(s.rand, 0, c.window*2/3)
}

// BeaconWindow is NextWindow, but every other time it is that of a neighbour who is behind.
// Beside senders that this device does not sense, that neighbour can hear at no other time.
func (s *Scheduler) BeaconWindow(after time.Duration) time.Duration {
	c := &s.clock
	if c.aimed = c.lag > 0 && !c.aimed; !c.aimed {
		return s.inHush(after, s.NextWindow(after))
	}
	lag := c.lag
	c.lag = 0
	return s.NextHush(after-lag-c.cycle()/2) + lag
}

// Period is the time from one window to the next.
func (s *Scheduler) Period() time.Duration { return s.clock.period }

// AppendBeacon writes the shared time.
func (s *Scheduler) AppendBeacon(now time.Duration, w *wire.Writer) {
	w.Age(now+s.clock.ahead, clockUnit)
}

// ReadBeacon takes a neighbour's.
func (s *Scheduler) ReadBeacon(now time.Duration, from item.DeviceID, r *wire.Reader) {
	// Counting a little less than the least delay keeps two clocks from pushing each other on.
	if theirs := r.Age(clockUnit) + s.queue.fastest - clockUnit; r.OK() {
		c := &s.clock
		if theirs-now > c.ahead+c.window/2 {
			c.lag = (theirs - now - c.ahead) % c.cycle() // the others have yet to follow
			clear(c.inStep)
		} else if lag := (now + c.ahead - theirs) % c.cycle(); lag > c.window*3/4 {
			c.lag = lag
		}
		if c.ahead = max(c.ahead, theirs-now); now+c.ahead-theirs <= c.window*3/4 {
			if c.inStep == nil || len(c.inStep) == maxInStep {
				c.inStep = map[item.DeviceID]time.Duration{}
			}
			c.inStep[from] = now
		}
	}
}
