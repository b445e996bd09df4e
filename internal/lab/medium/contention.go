package medium

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	slot    = 20 * time.Microsecond
	idleGap = 50 * time.Microsecond
	never   = time.Duration(math.MaxInt64)
)

// contender is a device that counts down to send its next frame.
type contender struct {
	at        point
	countFrom time.Duration // on the slot grid: when the count runs again
	sendAt    time.Duration // when it ends, if the air stays idle
	device    int
}

// yield freezes the count from now, until the air has been idle long enough after t.
func (c *contender) yield(now time.Duration, t *transmission) {
	if t.clearAt > c.countFrom {
		c.sendAt += t.clearAt - max(c.countFrom, now)
		c.countFrom = t.clearAt
	}
}

// transmission is a frame on the air.
type transmission struct {
	at      point
	sender  int
	start   time.Duration
	end     time.Duration
	clearAt time.Duration // when the senders that sensed it may count again
	serial  uint64
	queued
	overlaps []overlap
	orphan   bool // its node has stopped
}

// overlap is another transmission at the same time, near enough to matter to some receiver.
type overlap struct {
	at     point
	sender int
}

func firstSlotAfter(idleFrom time.Duration) time.Duration {
	return (idleFrom + idleGap + slot - 1) / slot * slot
}

func (m *Medium) backoff() time.Duration {
	return time.Duration(m.random.IntN(int(m.radio.BackoffSlots))) * slot
}

// contend starts the count for a device whose queue had no waiting frame.
func (m *Medium) contend(device int) {
	s := &m.stations[device]
	s.contending = true
	c := contender{at: s.at, device: device, countFrom: firstSlotAfter(m.now)}
	c.sendAt = c.countFrom + m.backoff()
	for _, t := range m.onAir {
		if t.sender == device || m.senses(c.at, t) {
			c.yield(m.now, t)
		}
	}
	m.contenders = append(m.contenders, c)
}

func (m *Medium) senses(at point, t *transmission) bool {
	return at.squaredDistance(t.at) <= m.radio.SenseRangeM*m.radio.SenseRangeM
}

// Step plays the air for one Tick.
func (m *Medium) Step() {
	for _, t := range m.ended {
		*t = transmission{overlaps: t.overlaps[:0]}
	}
	m.spare, m.ended = append(m.spare, m.ended...), m.ended[:0]
	for i := range m.stations {
		s := &m.stations[i]
		s.left, s.discarded = s.discarded, 0
	}
	next := never
	for i := range m.contenders {
		c := &m.contenders[i]
		c.at = m.stations[c.device].at
		next = min(next, c.sendAt)
	}
	m.now += Tick
	for next < m.now {
		next = m.playSlot(next)
	}
	m.finish(m.now)
	slices.SortFunc(m.ended, func(a, b *transmission) int {
		return cmp.Or(cmp.Compare(a.end, b.end), cmp.Compare(a.serial, b.serial))
	})
	m.measureIdle()
}

// playSlot lets everyone whose count ends now send, and returns the next slot in which a count ends.
func (m *Medium) playSlot(now time.Duration) (next time.Duration) {
	m.finish(now)
	earlier := len(m.onAir)
	for i := len(m.contenders) - 1; i >= 0; i-- {
		c := &m.contenders[i]
		if c.sendAt != now {
			continue
		}
		t := m.transmit(c.device, now)
		if s := &m.stations[c.device]; len(s.waiting) > 0 {
			c.countFrom, c.sendAt = t.clearAt, t.clearAt+m.backoff()
		} else {
			s.contending = false
			last := len(m.contenders) - 1
			*c, m.contenders = m.contenders[last], m.contenders[:last]
		}
	}
	next = never
	started := m.onAir[earlier:]
	for i := range m.contenders {
		c := &m.contenders[i]
		for _, t := range started {
			if m.senses(c.at, t) {
				c.yield(now, t)
			}
		}
		next = min(next, c.sendAt)
	}
	return next
}

// transmit puts a device's first waiting frame on the air.
func (m *Medium) transmit(device int, now time.Duration) *transmission {
	s := &m.stations[device]
	frame := s.waiting[0]
	s.waiting = slices.Delete(s.waiting, 0, 1)
	s.onAir = 1
	duration := FrameTime(m.radio, len(frame.bytes))
	m.airtime[frame.purpose] += duration
	m.sent++

	if len(m.spare) == 0 {
		m.spare = append(m.spare, new(transmission))
	}
	t := m.spare[len(m.spare)-1]
	m.spare = m.spare[:len(m.spare)-1]
	t.at, t.sender, t.serial, t.queued = s.at, device, m.sent, frame
	t.start, t.end, t.clearAt = now, now+duration, firstSlotAfter(now+duration)

	near := 2 * m.longestLink()
	for _, other := range m.onAir {
		if t.at.squaredDistance(other.at) <= near*near {
			t.overlaps = append(t.overlaps, overlap{other.at, other.sender})
			other.overlaps = append(other.overlaps, overlap{t.at, device})
		}
	}
	m.onAir = append(m.onAir, t)
	return t
}

// finish takes the transmissions that are over by now off the air.
func (m *Medium) finish(now time.Duration) {
	going := m.onAir[:0]
	for _, t := range m.onAir {
		if t.end > now {
			going = append(going, t)
			continue
		}
		m.ended = append(m.ended, t)
		if !t.orphan {
			s := &m.stations[t.sender]
			s.onAir = 0
			s.left++
		}
	}
	m.onAir = going
}
