package medium

import (
	"cmp"
	"slices"
	"time"
)

const (
	slot    = 20 * time.Microsecond
	idleGap = 50 * time.Microsecond
)

// contender is a device that counts down to send its next frame.
type contender struct {
	at        point
	countFrom time.Duration // on the slot grid: when the count runs again
	sendAt    time.Duration // when it ends, if the air stays idle
	device    int
	place     int        // in the list of contenders, during a step
	next      *contender // in the same slot of the agenda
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
	c := &m.counts[device]
	*c = contender{at: s.at, device: device, countFrom: firstSlotAfter(m.now)}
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
	m.now += Tick
	m.sensing.clear()
	for place, c := range m.contenders {
		c.at, c.place = m.stations[c.device].at, place
		m.sensing.add(c.at, c)
		m.expect(c)
	}
	for n := range m.agenda {
		if first := m.agenda[n]; first != nil {
			m.agenda[n] = nil
			m.playSlot(m.now-Tick+time.Duration(n)*slot, first)
		}
	}
	m.finish(m.now)
	slices.SortFunc(m.ended, func(a, b *transmission) int {
		return cmp.Or(cmp.Compare(a.end, b.end), cmp.Compare(a.serial, b.serial))
	})
	m.audible.clear()
	for _, t := range m.ended {
		m.audible.add(t.at, t)
	}
	m.measureIdle()
}

// expect puts a contender on the agenda if its count may end in this step. A yield only ever puts that off, so it is moved when its slot comes.
func (m *Medium) expect(c *contender) {
	if c.sendAt < m.now {
		first := &m.agenda[c.sendAt%Tick/slot]
		c.next, *first = *first, c
	}
}

// playSlot lets those of a slot's contenders send whose counts end now.
func (m *Medium) playSlot(now time.Duration, first *contender) {
	due := m.due[:0]
	for first != nil {
		c := first
		if first = c.next; c.sendAt == now {
			due = append(due, c)
		} else {
			m.expect(c)
		}
	}
	if m.due = due; len(due) == 0 {
		return
	}
	m.finish(now)
	earlier := len(m.onAir)
	slices.SortFunc(due, func(a, b *contender) int { return b.place - a.place }) // the order of the draws
	for _, c := range due {
		t := m.transmit(c.device, now)
		if s := &m.stations[c.device]; len(s.waiting) > 0 {
			c.countFrom, c.sendAt = t.clearAt, t.clearAt+m.backoff()
			m.expect(c)
		} else {
			s.contending = false
			last := m.contenders[len(m.contenders)-1]
			m.contenders[c.place], last.place = last, c.place
			m.contenders = m.contenders[:len(m.contenders)-1]
		}
	}
	for _, t := range m.onAir[earlier:] {
		for _, c := range m.sensing.near(t.at) {
			if m.senses(c.at, t) {
				c.yield(now, t)
			}
		}
	}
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
