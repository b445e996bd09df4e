package air

import (
	"iter"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// A need stands for needLasts periods after it was told, since the next telling may be lost.
	// One that takes longer stands for up to longestNeed, since a weak link lets few tellings through.
	needLasts, longestNeed = 4, 12
	// enoughEchoes of a need make another needless.
	enoughEchoes = 3
	// What many could say, about drawnTellers are drawn to say.
	drawnTellers = 16
	maxNeeds     = 128
	// handshakeTime is for a need's word to spread, the queues to drain, and its own messages to go back and forth.
	handshakeTime = 20 * tick
)

// heardNeed is another device's need, without its times.
type heardNeed struct {
	Need
	from       uint16 // enough of its name to tell it from others nearby
	urgency    urgency
	hops       byte
	at, lapses time.Duration
	pass       bool // it has yet to be passed on
	echoes     int
}

// told is what this device has heard and said of needs. Carrier sense gives every sender an equal turn,
// and none to a device between senders that do not sense each other, so only the others can make room.
type told struct {
	heard      []heardNeed   // in the order of hearing
	write      Need          // this device's, as last told
	precaution Need          // the same, until it is withdrawn
	neededAt   time.Duration // when it last had a need of that class
	saidAt     time.Duration
	window     time.Duration // a moment in the next window
	passAt     time.Duration
}

func (t *told) standing(now time.Duration) iter.Seq[*heardNeed] {
	return func(yield func(*heardNeed) bool) {
		for at := range t.heard {
			if n := &t.heard[at]; now < n.lapses && n.Frames > 0 && !yield(n) {
				return
			}
		}
	}
}

// reserved returns until when bulk of a grade leaves the air to needs that are behind, which go one after another.
// What has a deadline itself yields only to pieces that it hears, since room made from afar is often left empty.
// A precaution yields only to one that is at much more risk.
func (s *Scheduler) reserved(now time.Duration, grade Grade) (until time.Duration) {
	if until = wire.LongAgo; grade >= dueRepair {
		return until
	}
	for n := range s.told.standing(now) {
		if n.urgency != onTime && s.Rank(now, n.Grade) > s.Rank(now, grade) && (n.Grade >= dueRepair || grade < Precaution || n.Grade > grade+1) {
			begins := max(until, n.at)
			if n.Grade != News { // whose questions have their own turn
				begins = max(until, n.at+handshakeTime)
			}
			until = max(until, min(begins+time.Duration(n.Frames)*s.frameTime*5/4, n.lapses))
		}
	}
	return until
}

// met counts a neighbour's piece against its need.
func (t *told) met(from item.DeviceID, label Label) {
	for at := range t.heard {
		if n := &t.heard[at]; n.from == uint16(from) && n.Grade.Class() == label.Grade.Class() {
			if n.Frames--; label.Ending && label.Grade >= Write && label.Next < Write {
				n.Frames = min(n.Frames, handshakeFrames/2)
			}
		}
	}
}

// Tell says what this device needs, passes on the needs that are behind, and returns when it is due again.
func (s *Scheduler) Tell(now time.Duration, out *wire.Outbox) time.Duration {
	t := &s.told
	var w wire.Writer
	if s.toTell(now, out.Open()) {
		for _, n := range s.own {
			if (heardNeed{Need: n, from: uint16(s.self), urgency: s.urgency(now, n)}).write(&w); n.Grade >= Write {
				t.write = n
			} else if n.Grade.Class() == Repair {
				t.precaution = n
			}
		}
		t.saidAt = now
	}
	s.withdraw(now, &w)
	if now >= t.passAt {
		drawn := s.drawn()
		for n := range t.standing(now) {
			if n.pass && n.echoes < enoughEchoes && drawn {
				n.write(&w)
			}
			n.pass = false
		}
		t.passAt = wire.Never
	}
	if len(w) > 0 {
		out.Add(wire.Needs, w)
	}
	if len(s.own) == 0 {
		return t.passAt
	}
	return min(t.passAt, t.window)
}

// withdraw takes back the need of a precaution that has ended, mostly since its silent partner was heard again.
// The neighbours would otherwise leave the air empty for seconds. A gap between two batches is shorter than a period.
func (s *Scheduler) withdraw(now time.Duration, w *wire.Writer) {
	t := &s.told
	if slices.ContainsFunc(s.own, func(n Need) bool { return n.Grade.Class() == Repair }) {
		t.neededAt = now
	} else if grade := t.precaution.Grade; grade != 0 && now >= t.neededAt+s.clock.period {
		if t.precaution = (Need{}); grade < Starved {
			heardNeed{Need: Need{Grade: grade}, from: uint16(s.self)}.write(w)
		}
	}
}

// toTell reports whether this device's needs are to be told now. A new write's rides in the frame that asks for a backup.
// Repairs last, so they are told at once and then in each hush, and anything else in each while it is behind.
func (s *Scheduler) toTell(now time.Duration, riding bool) bool {
	t := &s.told
	if len(s.own) == 0 {
		return false
	}
	inWindow := now >= t.window && s.Quiet(now)
	if now >= t.window {
		t.window = s.NextWindow(now)
	}
	return slices.ContainsFunc(s.own, func(n Need) bool {
		switch {
		case n.Grade >= Write && riding && (n.Since != t.write.Since || n.Frames > t.write.Frames):
			return true
		case !inWindow:
			return false
		case n.Grade.Class() == Repair:
			return now > t.saidAt+s.clock.cycle()+s.clock.window || s.clock.began(now) == s.clock.hushBegan(now)
		}
		return s.urgency(now, n) != onTime && (s.reserved(now, Copy) < now+s.clock.period || s.drawn())
	})
}

func (s *Scheduler) drawn() bool { return s.rand.IntN(s.neighbours+1) < drawnTellers }

func (n heardNeed) write(w *wire.Writer) {
	const roundUp = 1.1 // Scale rounds down by a tenth on average
	w.Fixed(uint64(n.from), 2)
	w.Raw([]byte{byte(n.urgency)<<4 | (n.hops + 1), byte(n.Grade), byte(Scale(float32(n.Frames) * roundUp))})
}

// HearNeeds takes what a neighbour's Tell has sent.
func (s *Scheduler) HearNeeds(now time.Duration, r *wire.Reader) {
	t := &s.told
	t.heard = slices.DeleteFunc(t.heard, func(n heardNeed) bool { return now >= n.lapses })
	for r.More() {
		n, reach := heardNeed{from: uint16(r.Fixed(2)), at: now}, r.Byte()
		n.urgency, n.hops = min(urgency(reach>>4), endangered), reach&0xf
		n.Grade, n.Frames = Grade(r.Byte()), int(min(Grade(r.Byte()).Amount(), 1<<20))
		n.lapses = now + min(max(time.Duration(n.Frames)*s.frameTime, needLasts*s.clock.period), longestNeed*s.clock.period)
		if r.OK() && n.from != uint16(s.self) && n.Grade >= Repair {
			s.hearNeed(now, n)
		}
	}
}

func (s *Scheduler) hearNeed(now time.Duration, n heardNeed) {
	t := &s.told
	at := slices.IndexFunc(t.heard, func(old heardNeed) bool { return old.from == n.from && old.Grade.Class() == n.Grade.Class() })
	if at >= 0 {
		old := &t.heard[at]
		if echo := n.hops > 1 && n.hops >= old.hops && old.urgency != onTime && now < old.at+s.clock.period*3/4; echo {
			if n.hops > old.hops {
				old.echoes++
			}
			return
		}
		t.heard = slices.Delete(t.heard, at, at+1)
	} else if len(t.heard) == maxNeeds {
		return
	}
	if n.pass = n.hops < byte(n.urgency); n.pass {
		t.passAt = min(t.passAt, now+wire.Between(s.rand, 0, s.clock.window))
	}
	t.heard = append(t.heard, n)
}
