package air

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/wire"
)

// spread returns how far the stations' clocks are apart, and the one that is furthest ahead.
func (c *channel) spread() (apart, foremost time.Duration) {
	var ahead []time.Duration
	for _, s := range c.stations {
		ahead = append(ahead, s.clock.ahead)
	}
	return slices.Max(ahead) - slices.Min(ahead), slices.Max(ahead)
}

func TestClocksAlongARowMergeToOnePhase(t *testing.T) {
	for seed := range uint64(50) {
		c := newChannel(seed, make([]Grade, 6)...).inARow()
		c.stations[c.random.IntN(6)].clock.ahead += wire.Between(c.random, 0, 100*time.Hour) // of an island that has been on for long
		if apart, _ := c.meet().spread(); apart > c.stations[0].clock.window {
			t.Errorf("on seed %d they are %v apart over five hops, which is more than a window", seed, apart)
		}
		for n, s := range c.stations[1:] {
			if apart := (s.clock.ahead - c.stations[n].clock.ahead).Abs(); apart > 2*clockUnit {
				t.Errorf("on seed %d, neighbours are %v apart", seed, apart)
			}
		}
	}
}

func TestBeaconsNeverPushTheSharedTimeOnHoweverLongTheyWait(t *testing.T) {
	c := newChannel(1, make([]Grade, 8)...).meet()
	_, before := c.spread()
	for range 10_000 {
		c.beacon(c.random.IntN(8), tick+wire.Between(c.random, 0, time.Second)*time.Duration(c.random.IntN(2)))
	}
	if _, after := c.spread(); after != before {
		t.Errorf("it has run on by %v", after-before)
	}
}

func TestTheWindowsOfUnequalRadiosNest(t *testing.T) {
	c := newChannel(1, 0, 0)
	fast, slow := c.stations[0], c.stations[1]
	fast.Measure(54_000_000, 1)
	slow.Measure(250_000, 1)
	slow.clock.ahead = fast.clock.ahead
	for range 1000 {
		c.now += wire.Between(c.random, 0, time.Second)
		if began := slow.clock.began(c.now); !fast.Quiet(began) || !slow.Quiet(began) {
			t.Fatalf("the slow radio's window at %v is none for the fast one", began)
		}
		for _, s := range c.stations {
			if next := s.NextWindow(c.now); next <= c.now || next > c.now+s.Period()+s.clock.window || !s.Quiet(next) {
				t.Fatalf("at %v, %v is given as the next window", c.now, next)
			}
		}
	}
	if slow.clock.window < 2*slow.FrameTime() {
		t.Errorf("a window of %v has no room for frames of %v", slow.clock.window, slow.FrameTime())
	}
}
