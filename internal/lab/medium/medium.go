package medium

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
)

// The limits of the radio.
const (
	Tick          = 20 * time.Millisecond // frames and notices cross between node and radio this often
	MaxFrameBytes = 1400
	QueueFrames   = 16 // with the one on the air
)

const (
	preamble    = 192 * time.Microsecond
	headerBytes = 64
)

// FrameTime is how long a frame of this size holds the air.
func FrameTime(r scenario.Radio, frameBytes int) time.Duration {
	return preamble + time.Duration(frameBytes+headerBytes)*8*time.Second/time.Duration(r.BitsPerS)
}

type point struct{ x, y float64 }

func (p point) squaredDistance(q point) float64 {
	dx, dy := p.x-q.x, p.y-q.y
	return float64(dx*dx) + float64(dy*dy) // the conversions forbid fusing, which differs between processors
}

type queued struct {
	bytes   []byte
	purpose string
}

type station struct {
	at          point
	muted, deaf bool
	contending  bool
	waiting     []queued
	onAir       int // 0 or 1
	discarded   int // since the last step
	left        int // during the last step
}

// Medium is the air of one district. Heard, Left and Fix only read, so many
// goroutines may call them at once between the other calls.
type Medium struct {
	radio      scenario.Radio
	seed       uint64
	random     *rand.Rand
	now        time.Duration
	stations   []station
	counts     []contender // by device
	contenders []*contender
	sensing    grid[*contender] // those with which the step began
	agenda     [Tick / slot]*contender
	due        []*contender // scratch
	onAir      []*transmission
	ended      []*transmission     // during the last step, in order of their ends
	audible    grid[*transmission] // the same
	sensed     grid[*transmission] // scratch
	spare      []*transmission
	played     []*transmission // scratch
	idle       time.Duration
	sent       uint64
	airtime    map[string]time.Duration
}

// New returns silent air at time 0, with every device unmuted and at the origin.
func New(radio scenario.Radio, devices int, seed uint64) *Medium {
	m := &Medium{
		radio:    radio,
		seed:     mix(seed, 0),
		random:   rand.New(rand.NewPCG(seed, 0)),
		stations: make([]station, devices),
		counts:   make([]contender, devices),
		sensing:  newGrid[*contender](radio.SenseRangeM, devices),
		airtime:  map[string]time.Duration{},
	}
	m.audible, m.sensed = newGrid[*transmission](m.longestLink(), devices), newGrid[*transmission](radio.SenseRangeM, devices)
	return m
}

// Now is the time up to which the air has been played.
func (m *Medium) Now() time.Duration { return m.now }

// Move puts every device at its position.
func (m *Medium) Move(positions []mobility.Point) {
	for i, at := range positions {
		m.stations[i].at = point{at.X, at.Y}
	}
}

// Send queues a frame at Now, and keeps it: the caller must not change its
// bytes. A frame that is too long, or finds the queue full or the radio muted,
// is refused, and counts in the next step's Left.
func (m *Medium) Send(device int, frame []byte, purpose string) (accepted bool) {
	s := &m.stations[device]
	if s.muted || len(frame) > MaxFrameBytes || len(s.waiting)+s.onAir >= QueueFrames {
		s.discarded++
		return false
	}
	s.waiting = append(s.waiting, queued{frame, purpose})
	if !s.contending {
		m.contend(device)
	}
	return true
}

// Mute stops or restores a device's sending and hearing. Muting discards its
// waiting frames; one that is on the air finishes.
func (m *Medium) Mute(device int, muted bool) {
	s := &m.stations[device]
	s.muted = muted
	if muted {
		s.discarded += len(s.waiting)
		m.withdraw(device)
	}
}

// Deafen stops or restores a device's hearing. It still senses the carrier, and sends.
func (m *Medium) Deafen(device int, deaf bool) { m.stations[device].deaf = deaf }

// Reset empties the queue of a device whose node has stopped. Left will not
// count those frames, since the next node never sent them.
func (m *Medium) Reset(device int) {
	m.withdraw(device)
	s := &m.stations[device]
	s.onAir, s.discarded, s.left = 0, 0, 0
	for _, t := range m.onAir {
		if t.sender == device {
			t.orphan = true
		}
	}
}

func (m *Medium) withdraw(device int) {
	s := &m.stations[device]
	s.waiting, s.contending = nil, false
	m.contenders = slices.DeleteFunc(m.contenders, func(c *contender) bool { return c.device == device })
}

// Left is how many of a device's frames were finished, refused or discarded during the last step.
func (m *Medium) Left(device int) int { return m.stations[device].left }

// Airtime is how long frames have held the air so far, summed over senders, by purpose.
func (m *Medium) Airtime() map[string]time.Duration { return maps.Clone(m.airtime) }

// Totals is what Now, Idle and Airtime returned at one time.
type Totals struct {
	Now, Idle time.Duration
	Airtime   map[string]time.Duration
}

// Totals returns those of the present.
func (m *Medium) Totals() Totals { return Totals{m.now, m.idle, m.Airtime()} }

// FixDue is true for each device at one tick of every second. They take turns, so that no tick wakes them all.
func (m *Medium) FixDue(device int) bool {
	return (m.now+time.Duration(device)*Tick)%time.Second == 0
}

// Fix is the position that a device's receiver reports at Now, with its error.
// It is unknown if the scenario has no fix.
func (m *Medium) Fix(device int) item.Place {
	if m.radio.PositionErrorM < 0 {
		return item.Place{}
	}
	draw := mix(mix(m.seed^fixDraws, uint64(device)), uint64(m.now))
	at := m.stations[device].at
	return scenario.Place(at.x+m.radio.PositionErrorM*normal(draw), at.y+m.radio.PositionErrorM*normal(mix(draw, 0)))
}
