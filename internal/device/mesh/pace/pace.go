// Package pace finds how fast a device may send frames over a network that never holds a sender back, such as a mesh
// radio at the end of a cable. The only signs of too much are a queue that grows somewhere on the way, and loss.
//
// Each path to a neighbour is probed, and has a rate. The device's pace follows the slowest path, but one poor path
// cannot hold up the rest: it gets only some of the large frames, as a poor radio link would.
// Rates are in bits a second of frames, each counted once however many copies are sent. The package is pure.
package pace

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/model/wire"
)

const (
	// Floor is the lowest pace. It carries beacons and news.
	Floor = 50_000
	// firstRate is low enough that a slow network is not swamped before the first answers come.
	firstRate = 1_000_000

	// A path is probed so often while large frames flow, while an answer is missing, and otherwise.
	busyProbes, repeatedProbes, idleProbes = 100 * time.Millisecond, 500 * time.Millisecond, 2500 * time.Millisecond
	maxUnanswered                          = 64
	// More paths than these share their probes, since the queue that they watch is mostly the same.
	busyPaths = 8
	// largeBytes parts pieces from talk.
	largeBytes = 700

	// longQueue is a wait that jitter seldom explains twice in a row, and that speech can still bear.
	longQueue = 50 * time.Millisecond
	// A path is stalled once a probe is so late. Most paths at once mean a queue too long to wait for the answers.
	stalledAfter, stalledPart = 150 * time.Millisecond, 4
	// The quickest round trip is remembered for one or two of these, since routes change.
	baseLasts = 20 * time.Second
	// A network with short queues shows overload as the loss of one frame in lossPart, over lossFrames or more.
	lossPart, lossFrames = 5, 30

	// After an overload a path falls to this share of what it carried, and takes creepFor to come back. That air is left to others.
	backOff, creepFor = 0.7, time.Second
	// It creeps fairStep further, which is the same for all, so senders that share a queue tend to equal rates.
	fairStep = 50_000
	// Beyond that each prompt answer raises it by a step, which doubles with each second that has gone well.
	busyStep, longestStep, idleStep = 30_000, 100_000, 40_000
	// The channel's rate is the best pace of one or two of these. A lower one may only be a turn among other senders.
	rateLasts = 5 * time.Second
)

// probe is what was so when one was sent.
type probe struct {
	at     time.Duration
	frames uint32 // sent on the path so far
	rate   float64
	busy   bool
}

// Path is the way to one neighbour.
type Path struct {
	rate, carried float64 // carried is what it took at the last overload
	cutAt         time.Duration
	credit        float64 // of large frames, while it is slower than the pace

	frames     uint32
	busy       bool // since the last probe
	probedAt   time.Duration
	unanswered []probe

	base              recent // negated, to keep the least
	lastAt, lastQueue time.Duration
	counted           bool
	sent, heard       uint32 // when loss was last judged
}

// recent is the highest value of the present span of time and the one before.
type recent struct {
	values [2]float64
	until  time.Duration
	begun  bool
}

func (r *recent) note(now, span time.Duration, value float64) float64 {
	if !r.begun {
		*r = recent{[2]float64{value, value}, now + span, true}
	} else if now >= r.until {
		r.values, r.until = [2]float64{value, r.values[0]}, now+span
	}
	r.values[0] = max(r.values[0], value)
	return r.best()
}

func (r *recent) best() float64 { return max(r.values[0], r.values[1]) }

func (p *Path) quickest() time.Duration { return time.Duration(-p.base.best()) }

// Controller is one device's pace.
type Controller struct {
	ceiling, pace float64
	paths         []*Path
	rate          recent
	// What got through when the pace was last cut, and until when it is believed.
	carried      float64
	carriedUntil time.Duration
}

// New returns a controller that never goes above ceiling.
func New(ceiling int) *Controller {
	return &Controller{ceiling: float64(ceiling), pace: float64(min(ceiling, firstRate))}
}

// Add begins a path at the present pace.
func (c *Controller) Add(now time.Duration) *Path {
	p := &Path{rate: c.pace, cutAt: wire.LongAgo, probedAt: now - idleProbes}
	c.paths = append(c.paths, p)
	return p
}

// Remove ends a path.
func (c *Controller) Remove(p *Path) {
	c.paths = slices.DeleteFunc(c.paths, func(other *Path) bool { return other == p })
	c.settle()
}

// Pace returns how fast frames may leave now.
func (c *Controller) Pace(now time.Duration) int {
	measured, stalled := 0, 0
	for _, p := range c.paths {
		if !p.base.begun {
			continue
		}
		if measured++; len(p.unanswered) > 1 && now > p.unanswered[0].at+p.quickest()+stalledAfter {
			stalled++
		}
	}
	if 2*stalled > measured {
		return int(max(c.pace/stalledPart, Floor))
	}
	return int(c.pace)
}

// Rate returns what the network has lately been able to carry. Call it several times a second.
func (c *Controller) Rate(now time.Duration) int {
	rate := c.pace
	if now < c.carriedUntil { // the pace overshoots before each cut
		rate = min(rate, c.carried)
	}
	return int(c.rate.note(now, rateLasts, rate))
}

// Admit reports whether a frame is to go on a path, and counts it if so.
func (c *Controller) Admit(p *Path, bytes int) bool {
	if bytes >= largeBytes {
		p.busy = true
		if p.credit += min(p.rate/c.pace, 1); p.credit < 1 {
			return false
		}
		p.credit--
	}
	p.frames++
	return true
}

// Probe reports whether a probe is to follow the frames that have been admitted, and counts it if so.
func (c *Controller) Probe(now time.Duration, p *Path) bool {
	every := idleProbes
	if p.busy {
		every = busyProbes * time.Duration(max(len(c.paths), busyPaths)) / busyPaths
	} else if len(p.unanswered) > 0 {
		every = repeatedProbes
	}
	if now < p.probedAt+every {
		return false
	}
	if len(p.unanswered) == maxUnanswered {
		p.unanswered = slices.Delete(p.unanswered, 1, 2)
	}
	p.unanswered = append(p.unanswered, probe{now, p.frames, min(p.rate, c.pace), p.busy})
	p.probedAt, p.busy = now, false
	return true
}

// Answered takes the answer to the probe that was sent at some time, with the far end's count of frames from this device.
func (c *Controller) Answered(now time.Duration, p *Path, sentAt time.Duration, heard uint32) {
	at, found := slices.BinarySearchFunc(p.unanswered, sentAt, func(sent probe, at time.Duration) int { return cmp.Compare(sent.at, at) })
	if !found {
		return
	}
	sent := p.unanswered[at]
	p.unanswered = slices.Delete(p.unanswered, 0, at+1)
	p.base.note(now, baseLasts, -float64(now-sentAt))
	queue := now - sentAt - p.quickest()
	// A queue that grows by a second each second is being given twice what it passes.
	growth := float64(queue-p.lastQueue) / float64(max(sentAt-p.lastAt, busyProbes))
	standing := queue > longQueue && p.lastQueue > longQueue/2 && growth > -0.1
	delivered := p.delivered(sent.frames, heard)
	p.lastAt, p.lastQueue = sentAt, queue

	switch {
	case sentAt <= p.cutAt: // it tells of a rate that has been given up
	case standing || delivered < 1:
		p.carried = sent.rate * max(delivered/(1+max(growth, 0)), 0.25)
		p.rate, p.cutAt = min(p.rate, backOff*p.carried), now
	case queue > longQueue/2:
	case now < p.cutAt+creepFor:
		p.rate = max(p.rate, backOff*p.carried+((1-backOff)*p.carried+fairStep)*float64(now-p.cutAt)/float64(creepFor))
	case sent.busy:
		p.rate += min(busyStep*math.Exp2((now-p.cutAt-creepFor).Seconds()), longestStep)
	default:
		p.rate += idleStep
	}
	p.rate = min(max(p.rate, Floor), c.ceiling)
	before := c.pace
	if c.settle(); c.pace < before {
		c.carried, c.carriedUntil = c.pace/backOff, now+rateLasts
	}
}

// delivered returns the share of the latest frames that has arrived, or 1 unless that shows an overload.
func (p *Path) delivered(sent, heard uint32) float64 {
	frames, arrived := sent-p.sent, heard-p.heard
	if p.counted && frames < lossFrames {
		return 1
	}
	known := p.counted
	if p.counted, p.sent, p.heard = true, sent, heard; !known || arrived > frames-frames/lossPart {
		return 1
	}
	return float64(arrived) / float64(frames)
}

func (c *Controller) settle() {
	var rates []float64
	for _, p := range c.paths {
		if p.base.begun {
			rates = append(rates, p.rate)
		}
	}
	if slices.Sort(rates); len(rates) > 0 {
		c.pace = max(rates[0], rates[len(rates)/2]/2)
	}
}
