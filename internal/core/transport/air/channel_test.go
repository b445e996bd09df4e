package air

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const rate, piecesEach = 2_000_000, 60

// station is a device with endless transfers of one grade to send, or none.
type station struct {
	*Scheduler
	grade Grade
	left  int  // pieces of the present transfer
	once  bool // it stops after that
	queue []frame
	out   wire.Outbox
	sent  int
}

type frame struct {
	label    Label // of a piece
	messages []byte
}

// channel is a radio without loss. One frame is on the air at a time, and the stations that have one get equal turns.
type channel struct {
	stations []*station
	random   *rand.Rand
	now      time.Duration
	inRange  func(a, b int) bool
	speakers []int // of each piece so far
}

func newChannel(seed uint64, grades ...Grade) *channel {
	c := &channel{random: seeded(seed), now: time.Hour, inRange: func(int, int) bool { return true }}
	for n, grade := range grades {
		s := &station{Scheduler: New(c.now, item.DeviceID(n+1), rate, false, c.random), grade: grade}
		s.Measure(rate, len(grades)-1)
		s.out.Emit = func(messages []byte, _ wire.Kind) { c.enqueue(s, frame{messages: slices.Clone(messages)}) }
		c.stations = append(c.stations, s)
	}
	return c
}

// inARow has each station hear only the next.
func (c *channel) inARow() *channel {
	c.inRange = func(a, b int) bool { return a-b == 1 || b-a == 1 }
	return c
}

func (c *channel) enqueue(s *station, f frame) {
	if s.Queue(c.now, false) {
		s.queue = append(s.queue, f)
	}
}

// beacon gives one station's time to those in range, after a wait in its queue.
func (c *channel) beacon(from int, wait time.Duration) {
	var w wire.Writer
	c.stations[from].AppendBeacon(c.now, &w)
	c.now += wait
	for to, s := range c.stations {
		if r := wire.NewReader(w); to != from && c.inRange(from, to) {
			s.ReadBeacon(c.now, c.stations[from].self, &r)
		}
	}
}

// meet has every station beacon once for each hop that there could be.
func (c *channel) meet() *channel {
	for range c.stations {
		for _, from := range c.random.Perm(len(c.stations)) {
			c.beacon(from, tick)
		}
	}
	return c
}

func (c *channel) run(length time.Duration) {
	for end := c.now + length; c.now < end; {
		for _, s := range c.stations {
			c.fill(s)
		}
		c.now += c.stations[0].frameTime
		for _, from := range c.random.Perm(len(c.stations)) {
			if len(c.stations[from].queue) > 0 {
				c.transmit(from)
				break
			}
		}
	}
}

func (c *channel) fill(s *station) {
	for s.grade != 0 && (s.left > 0 || !s.once) {
		if s.left == 0 {
			if s.grade >= Write && s.Yields(c.now, s.grade) {
				break
			}
			s.left = piecesEach
		}
		label := Label{Grade: s.grade, Next: s.grade, Ending: s.left <= Handover}
		if room, _ := s.Room(c.now, s.grade, func() int { return 0 }, label.Ending, &s.out); room == 0 {
			break
		}
		if s.once {
			label.Next = 0
		}
		c.enqueue(s, frame{label: label})
		s.Sent(c.now, label)
		s.left--
	}
	s.Tell(c.now, &s.out)
	s.out.Flush()
}

func (c *channel) transmit(from int) {
	sender := c.stations[from]
	f := sender.queue[0]
	sender.queue = sender.queue[1:]
	if sender.Left(c.now, 1); f.messages == nil {
		sender.sent, c.speakers = sender.sent+1, append(c.speakers, from)
	}
	for to, s := range c.stations {
		if to == from || !c.inRange(from, to) {
			continue
		}
		if f.messages == nil {
			s.Heard(c.now, sender.self, f.label, 1)
		}
		for kind, payload := range wire.Messages(f.messages) {
			if r := wire.NewReader(payload); kind == wire.Bid {
				s.HearBid(c.now, sender.self, &r, 1)
			} else {
				s.HearNeeds(c.now, &r)
			}
		}
	}
}

func (s *station) share(length time.Duration) float64 {
	return float64(time.Duration(s.sent)*s.frameTime) / float64(length)
}

// shares runs the channel, and returns the part of it that each station's pieces took.
func (c *channel) shares(length time.Duration) (each []float64) {
	for _, s := range c.stations {
		s.sent = 0
	}
	c.run(length)
	for _, s := range c.stations {
		each = append(each, s.share(length))
	}
	return each
}
