package air

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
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

func TestOnlyASenderThatMayBeOutOfStepVoidsAHush(t *testing.T) {
	c := newChannel(1, 0, 0, 0).meet()
	listener, neighbour := c.stations[0], c.stations[1].self
	voids := func(from item.DeviceID) bool {
		c.now = listener.NextHush(c.now+2*listener.HushEvery()) + tick*3/2
		listener.Heard(c.now, from, Label{Grade: Write}, 1)
		return !listener.Hushed(c.now)
	}
	if c.beacon(1, tick); voids(neighbour) {
		t.Error("a late piece from a neighbour with the same time voided it")
	}
	if !voids(99) {
		t.Error("a piece from a stranger did not")
	}
	if c.now += inStepFor; !voids(neighbour) {
		t.Error("nor one from a neighbour whose time has long not been heard")
	}
	c.beacon(1, tick)
	c.stations[2].clock.ahead += time.Second
	if c.beacon(2, tick); !voids(neighbour) {
		t.Error("nor one from a neighbour that has yet to follow a jump")
	}
}

func TestBeaconsOfBulkSendersKeepClearOfCalls(t *testing.T) {
	c := newChannel(1, Write, 0).meet()
	c.run(10 * time.Second)
	sender, listener, hushes := c.stations[0], c.stations[1], 0
	into := func(at time.Duration) time.Duration { return at - sender.clock.hushBegan(at) }
	sender.clock.lag = 0 // the listener has caught up
	for range 100 {
		c.run(wire.Between(c.random, 0, time.Second))
		if due := into(sender.BeaconWindow(c.now)); due < sender.Period() {
			if hushes++; due > 0 {
				t.Fatalf("the sender's beacon is due %v into a hush", due)
			}
		}
		if call := into(listener.NextHush(c.now)); call < tick || call+tick > hushParts*sender.clock.part() {
			t.Fatalf("a call is due %v into a hush, in a tick in which the sender may talk", call)
		}
	}
	if hushes < 10 {
		t.Errorf("only %d of its beacons were in a hush", hushes)
	}
}
