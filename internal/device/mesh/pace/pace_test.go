package pace

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	frameBytes, probeBytes = 1400, 150
	ceiling                = 2_000_000
	tick                   = time.Millisecond
)

// network is one queue that all senders share, and that holds nobody back.
type network struct {
	bitsPerSecond float64
	longest       time.Duration // a packet that would wait longer is dropped
	jitter        time.Duration // on each answer
	loss          float64

	rand      *rand.Rand
	now, free time.Duration
	senders   []*sender
	events    map[time.Duration][]func()

	busy  time.Duration
	waits []time.Duration // that speech would have had
}

type sender struct {
	*Controller
	ends   []*farEnd
	next   time.Duration
	idle   bool
	frames int
}

type farEnd struct {
	*Path
	heard uint32
	dead  bool
	slow  *network // a second queue, on this path alone
}

func newNetwork(n network, senders, neighbours int) *network {
	n.rand, n.events = rand.New(rand.NewPCG(1, 2)), map[time.Duration][]func(){}
	for range senders {
		s := &sender{Controller: New(ceiling)}
		for range neighbours {
			s.ends = append(s.ends, &farEnd{Path: s.Add(0)})
		}
		n.senders = append(n.senders, s)
	}
	return &n
}

func (n *network) carry(at time.Duration, bytes int) (arrives time.Duration, ok bool) {
	if n.free-at > n.longest {
		return 0, false
	}
	takes := time.Duration(float64(bytes*8) / n.bitsPerSecond * 1e9)
	n.free, n.busy = max(n.free, at)+takes, n.busy+takes
	return n.free, true
}

func (n *network) reach(e *farEnd, bytes int) (arrives time.Duration, ok bool) {
	if arrives, ok = n.carry(n.now, bytes); ok && e.slow != nil {
		arrives, ok = e.slow.carry(arrives, bytes)
	}
	return arrives, ok && !e.dead && n.rand.Float64() >= n.loss
}

func (n *network) run(length time.Duration) {
	n.busy, n.waits = 0, nil
	for _, s := range n.senders {
		s.frames = 0
	}
	for end := n.now + length; n.now < end; n.now += tick {
		for _, event := range n.events[n.now] {
			event()
		}
		delete(n.events, n.now)
		for _, s := range n.senders {
			n.step(s)
		}
		n.waits = append(n.waits, max(n.free-n.now, 0))
	}
	slices.Sort(n.waits)
}

func (n *network) step(s *sender) {
	if !s.idle && n.now >= s.next {
		for _, at := range n.rand.Perm(len(s.ends)) {
			if e := s.ends[at]; s.Admit(e.Path, frameBytes) {
				if _, ok := n.reach(e, frameBytes); ok {
					e.heard++
				}
			}
		}
		s.next, s.frames = max(s.next, n.now-tick)+frameBytes*8*time.Second/time.Duration(s.Pace(n.now)), s.frames+1
	}
	s.Rate(n.now)
	for _, e := range s.ends {
		if !s.Probe(n.now, e.Path) {
			continue
		}
		if arrives, ok := n.reach(e, probeBytes); ok {
			sentAt, heard := n.now, e.heard
			at := (arrives + 3*tick + time.Duration(n.rand.Float64()*float64(n.jitter))).Truncate(tick)
			n.events[at] = append(n.events[at], func() { s.Answered(n.now, e.Path, sentAt, heard) })
		}
	}
}

func (n *network) wait(share float64) time.Duration {
	return n.waits[int(share*float64(len(n.waits)-1))]
}

// rate is what a sender got in the last run.
func (n *network) rate(s *sender) float64 {
	return float64(s.frames*frameBytes*8) / (time.Duration(len(n.waits)) * tick).Seconds()
}

func (n *network) used() float64 { return float64(n.busy) / float64(time.Duration(len(n.waits))*tick) }

func TestSendersFindTheRateAndLeaveAirForSpeech(t *testing.T) {
	for _, megabits := range []float64{3, 6, 12} {
		for _, senders := range []int{1, 3} {
			t.Run(fmt.Sprint(megabits, " Mbit/s for ", senders), func(t *testing.T) {
				n := newNetwork(network{bitsPerSecond: megabits * 1e6, longest: 5 * time.Second, jitter: 10 * tick}, senders, 7)
				n.run(10 * time.Second)
				n.run(2 * time.Minute)
				t.Logf("%.0f%% of the air; speech waits %v, at worst %v", 100*n.used(), n.wait(0.95), n.wait(1))
				if n.used() < 0.6 || n.used() > 0.95 || n.wait(0.95) > 100*tick || n.wait(1) > 300*tick {
					t.Error("that is too much or too little")
				}
				for _, s := range n.senders {
					if fair := megabits * 1e6 / 7 / float64(senders); n.rate(s) < fair/3 {
						t.Errorf("a sender got %.0f bit/s, of a fair %.0f", n.rate(s), fair)
					}
				}
			})
		}
	}
}

func TestAFastNetworkIsUsedUpToTheCeilingDespiteJitterAndLoss(t *testing.T) {
	n := newNetwork(network{bitsPerSecond: 50e6, longest: time.Second, jitter: 40 * tick, loss: 0.02}, 1, 7)
	n.run(5 * time.Second)
	if n.run(time.Minute); n.rate(n.senders[0]) < 0.95*ceiling || n.rate(n.senders[0]) > 1.01*ceiling {
		t.Errorf("it got %.0f bit/s", n.rate(n.senders[0]))
	}
}

func TestThePaceFollowsANetworkThatSlowsDownAndRecovers(t *testing.T) {
	n := newNetwork(network{bitsPerSecond: 20e6, longest: 10 * time.Second}, 1, 7)
	s := n.senders[0]
	n.run(10 * time.Second)
	n.bitsPerSecond = 3e6
	n.run(5 * time.Second)
	t.Logf("after the fall speech waits at worst %v", n.wait(1))
	if n.wait(1) > 1500*tick {
		t.Error("that is too long")
	}
	if n.run(10 * time.Second); n.wait(1) > 200*tick || s.Rate(n.now) > 600_000 {
		t.Errorf("later speech waits %v, and the rate is %d", n.wait(1), s.Rate(n.now))
	}
	n.bitsPerSecond = 20e6
	if n.run(10 * time.Second); s.Pace(n.now) != ceiling {
		t.Errorf("after the recovery the pace is %d", s.Pace(n.now))
	}
}

func TestTheRateIsWhatGetsThroughAndNotThePeakOfThePace(t *testing.T) {
	n := newNetwork(network{bitsPerSecond: 400_000, longest: 10 * time.Second}, 1, 1)
	n.run(15 * time.Second)
	for range 30 {
		if n.run(time.Second); n.senders[0].Rate(n.now) < 250_000 || n.senders[0].Rate(n.now) > 460_000 {
			t.Fatalf("at %v the rate is %d", n.now, n.senders[0].Rate(n.now))
		}
	}
}

func TestADeviceThatOnlyReadsForgetsALowRate(t *testing.T) {
	n := newNetwork(network{bitsPerSecond: 3e6, longest: time.Second}, 1, 7)
	n.run(10 * time.Second)
	n.senders[0].idle, n.bitsPerSecond = true, 20e6
	if n.run(2 * time.Minute); n.senders[0].Rate(n.now) != ceiling {
		t.Errorf("the rate is %d", n.senders[0].Rate(n.now))
	}
}

func TestLossShowsTheRateWhereQueuesAreShort(t *testing.T) {
	n := newNetwork(network{bitsPerSecond: 4e6, longest: 22 * tick}, 1, 7)
	s := n.senders[0]
	n.run(10 * time.Second)
	n.run(time.Minute)
	if offered := 7 * n.rate(s); offered > 1.25*n.bitsPerSecond || offered < n.bitsPerSecond/2 {
		t.Errorf("it offers %.0f bit/s", offered)
	}
}

func TestOnePoorOrDeadNeighbourDoesNotHoldUpTheRest(t *testing.T) {
	n := newNetwork(network{bitsPerSecond: 50e6, longest: time.Second}, 1, 7)
	s, slow := n.senders[0], &network{bitsPerSecond: 300_000, longest: 10 * time.Second}
	n.run(5 * time.Second)
	s.ends[0].dead = true
	if n.run(10 * time.Second); n.rate(s) < 0.95*ceiling {
		t.Errorf("beside a dead one it got %.0f bit/s", n.rate(s))
	}
	s.ends[1].slow = slow
	n.run(15 * time.Second)
	if n.run(time.Minute); n.rate(s) < 0.45*ceiling || slow.free-n.now > 300*tick {
		t.Errorf("beside a poor one it got %.0f bit/s, and that one's queue is %v", n.rate(s), slow.free-n.now)
	}
}

func TestLargeCrewsProbeNoMoreAndLeaveAirForSpeech(t *testing.T) {
	const neighbours = 17
	c, probes := New(ceiling), 0
	for range neighbours {
		c.Add(0)
	}
	for now := time.Duration(0); now < 10*time.Second; now += 10 * time.Millisecond {
		for _, p := range c.paths {
			if c.Admit(p, largeBytes); c.Probe(now, p) {
				probes++
			}
		}
	}
	if most := busyPaths * int(10*time.Second/busyProbes); probes > most {
		t.Errorf("it sent %d probes, and a small crew %d", probes, most)
	}
	for _, megabits := range []float64{12, 25, 50} {
		for _, senders := range []int{2, 4} {
			n := newNetwork(network{bitsPerSecond: megabits * 1e6, longest: 5 * time.Second, jitter: 10 * tick}, senders, neighbours)
			n.run(10 * time.Second)
			if n.run(time.Minute); n.used() < 0.6 || n.used() > 0.95 || n.wait(0.95) > 100*tick || n.wait(1) > 300*tick {
				t.Errorf("%v Mbit/s for %d: %.0f%% of the air; speech waits %v, at worst %v", megabits, senders, 100*n.used(), n.wait(0.95), n.wait(1))
			}
		}
	}
}
