// Package link measures a device's radio links from the frames that it hears:
// how well each carries frames now, how long it is likely to last, how its two
// ends move together, and which neighbours hear each other.
package link

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
)

const (
	// MaxLinks bounds the table. When it is full, a new device takes the place of
	// a former neighbour, or is ignored if there is none.
	MaxLinks = 1024

	// A link is down after this long a silence, or three beacon intervals if that is longer.
	downAfter = 15 * time.Second
	// A former neighbour is remembered for this long, so that its history counts when it returns.
	forgetAfter = 15 * time.Minute
	// assumedInterval stands in until a neighbour's first beacon is heard.
	assumedInterval = 8 * time.Second
	// A device that starts in company hears some of it within firstHeardIn seconds.
	firstHeardIn = 3.0
)

// Link is what a device knows of one other device. Tick keeps it current.
type Link struct {
	// These come first because every frame touches them.
	ID        item.DeviceID
	up        bool
	counter   uint64
	before    uint64 // the counter until its last jump
	twinned   bool   // that jump was back to the one before
	lastHeard time.Duration
	delivery  delivery

	// Slot is below MaxLinks, and stays the same for as long as the device is remembered.
	Slot int
	// Age is how long the link has been up without a break.
	Age time.Duration
	// UpShare is the share of recent time, since the two met, for which it was up.
	UpShare float64
	// Located says that both ends have a fix. If not, the next three fields are 0.
	Located bool
	// Distance is in metres.
	Distance float64
	// RelativeSpeed is the recent mean length of the difference in velocity, in metres a second.
	RelativeSpeed float64
	// SpatialDependence is the recent mean, while either end moved, of the cosine
	// between the two velocities times the ratio of their speeds: 1 when they travel together.
	SpatialDependence float64
	// Near is how close the two have been in the last half minute, and Bond in the
	// last several minutes: from 0, at the edge of range or beyond, to 1, well inside it.
	Near, Bond float64

	upSince   time.Duration
	placeless bool
	known     float64 // seconds since the two met
	interval  time.Duration
	motion    relativeMotion
	cover     cover
	reply     reply
	history   history
	arrival   arrival
}

// Table holds one device's links. It is not safe for concurrent use.
type Table struct {
	WithholdPosition bool // from the beacons

	self       item.DeviceID
	rng        *rand.Rand
	byID       sparse.ByID[item.DeviceID, Link]
	slots      []*Link // nil where free
	neighbours []*Link
	lastTick   time.Duration
	ticking    bool
	watched    float64 // see Watched
	par        float64 // the usual quality of the closest links: what interference leaves of a perfect one

	track     track
	curve     curve
	horizon   horizon
	lifetimes lifetimes
	good      goodSet
	announced announced
}

// New returns an empty table for the device self.
func New(self item.DeviceID, rng *rand.Rand) *Table {
	return &Table{self: self, rng: rng, curve: newCurve(), par: 1}
}

// Heard notes a frame. A sender's counter rises by one a frame and jumps when it restarts.
// It returns how many frames of that sender have been lost since its last.
func (t *Table) Heard(now time.Duration, from item.DeviceID, counter uint64) (lost int) {
	l := t.byID.Get(from)
	if l == nil {
		if l = t.add(from); l == nil {
			return 0
		}
	}
	gap := counter - l.counter
	switch {
	case !l.up:
		l.up, l.upSince, l.Age, l.reply, l.arrival = true, now, 0, reply{}, arrival{}
		l.delivery = delivery{quality: firstQuality, usualHeard: float64(firstQuality), usualTrials: 1}
		t.neighbours = append(t.neighbours, l)
	case gap == 0 || -gap <= maxCounterGap: // a repeat says nothing about the link
		return 0
	case gap > maxCounterGap:
		l.twinned, l.before = l.before != 0 && counter-l.before <= maxCounterGap, l.counter
		l.delivery.count(1)
	default:
		l.delivery.count(int32(gap))
		lost = int(gap) - 1
	}
	l.counter, l.lastHeard = counter, now
	return lost
}

// Run tells apart the runs of a neighbour, by its last frame. Twinned reports that two of them have been heard by turns.
func (l *Link) Run() (run uint32, twinned bool) {
	return wire.Header{Counter: l.counter}.Session(), l.twinned
}

func (t *Table) add(id item.DeviceID) *Link {
	if id == t.self {
		return nil
	}
	slot := slices.Index(t.slots, nil)
	if slot < 0 && len(t.slots) < MaxLinks {
		slot, t.slots = len(t.slots), append(t.slots, nil)
	}
	if slot < 0 {
		if slot = slices.IndexFunc(t.slots, func(l *Link) bool { return !l.up }); slot < 0 {
			return nil
		}
		t.byID.Delete(t.slots[slot].ID)
	}
	l := &Link{ID: id, Slot: slot, interval: assumedInterval, UpShare: 1}
	t.slots[slot] = l
	t.byID.Put(id, l)
	return l
}

// Tick brings every measure up to date. Call it about once a second.
func (t *Table) Tick(now time.Duration) {
	seconds := 1.0
	if t.ticking {
		seconds = (now - t.lastTick).Seconds()
	}
	if seconds <= 0 {
		return
	}
	t.lastTick, t.ticking = now, true
	if t.watched += seconds; !slices.ContainsFunc(t.slots, func(l *Link) bool { return l != nil }) {
		t.watched = min(t.watched, firstHeardIn)
	}

	t.neighbours = slices.DeleteFunc(t.neighbours, func(l *Link) bool {
		l.Age = now - l.upSince
		t.locate(now, l)
		t.rate(now, l, seconds)
		l.up = now-l.lastHeard <= l.downAfter()
		if !l.up {
			t.lifetimes.broke(l)
			l.Age, l.delivery.quality = 0, 0
		}
		t.good.update(l, t.par)
		t.noteArrival(now, l)
		return !l.up
	})
	t.updatePar(seconds)
	t.curve.tick(seconds)
	t.followUp(seconds)

	for slot, l := range t.slots {
		if l == nil {
			continue
		}
		t.remember(l, seconds)
		if !l.up && now-l.lastHeard > forgetAfter {
			t.byID.Delete(l.ID)
			t.slots[slot] = nil
		}
	}
}

// Watched returns for how many seconds links have been measured. A device that remembers none is as one that has just started:
// its radio may have been off, so the time says nothing of those whom it hears next.
func (t *Table) Watched() float64 { return t.watched }

func (l *Link) downAfter() time.Duration { return max(downAfter, 3*l.interval) }

// Neighbours returns the links that are up, oldest first. The slice is the
// table's own, and is valid until the next call of Heard or Tick.
func (t *Table) Neighbours() []*Link { return t.neighbours }

// HeardAt returns when the neighbour's last frame came.
func (l *Link) HeardAt() time.Duration { return l.lastHeard }

// Interval returns the time between the neighbour's beacons.
func (l *Link) Interval() time.Duration { return l.interval }

// Link returns the link to a neighbour, or nil if that device has not been heard lately.
func (t *Table) Link(id item.DeviceID) *Link {
	if l := t.byID.Get(id); l != nil && l.up {
		return l
	}
	return nil
}

// approach moves a running mean towards value, forgetting with a time constant of memory seconds.
func approach(mean *float64, value, seconds, memory float64) {
	*mean += (value - *mean) * min(seconds/memory, 1)
}

func clamp(v, low, high float64) float64 { return min(max(v, low), high) }
