package air

import (
	"time"

	"example.com/cairn/internal/wire"
)

const (
	// A report makes room for this many periods, since the next may be lost.
	shortageLasts = 3
	// enoughEchoes of a report make another needless.
	enoughEchoes = 3
	// A writer is starved if it gets fewer than one frame in so many.
	starvedWriter  = 15
	drawnReporters = 16

	// A speaker whose frames take starvedPace times their length says so. Those whose weight is sitMargin lower then mostly sit out.
	starvedPace = 3
	sitChance   = 0.9
	sitMargin   = 6
)

// lasting is a grade that holds for a while.
type lasting struct {
	grade Grade
	until time.Duration
}

func (l lasting) at(now time.Duration) Grade {
	if now < l.until {
		return l.grade
	}
	return 0
}

func (l *lasting) raise(now time.Duration, grade Grade, until time.Duration) {
	if grade >= l.at(now) {
		*l = lasting{grade, until}
	}
}

// shortages are the reports of devices that get too little of the air. Carrier sense gives every sender an equal
// turn, and none to a device between senders that do not sense each other, so only the others can make room.
type shortages struct {
	own     lasting
	heard   lasting // from one or two hops away
	starved lasting // the weight of a neighbour's copies
	pass    Grade   // heard at first hand, and to be repeated
	echoes  int
	due     time.Duration
	drawnIn int64 // the period for which draw holds
	draw    float64
}

// Short says that something of this grade will be late at the present pace. It is called for as long as that holds.
func (s *Scheduler) Short(now time.Duration, grade Grade) {
	s.shortages.own.raise(now, grade, now+s.clock.period*3/2)
}

// Writing says that a client waits for a write here. A starved device must ask for room at once, or the handshake alone takes seconds.
func (s *Scheduler) Writing(now time.Duration) {
	if s.Pace(now) > starvedWriter*s.frameTime || s.shortages.own.at(now).Class() == Write { // until the end, or the others would be back
		s.Short(now, Write)
	}
}

// Shortage returns the highest grade that is short of air within two hops, or 0.
func (s *Scheduler) Shortage(now time.Duration) Grade {
	return max(s.shortages.own.at(now), s.shortages.heard.at(now))
}

// weight is what one more frame of a device's copies is worth: its grade, and more the fewer it gets.
func (s *Scheduler) weight(now time.Duration, grade Grade) Grade {
	const fewFrames = 5
	share := float32(s.clock.period/s.Pace(now)+fewFrames) / float32(s.clock.period/s.frameTime+fewFrames)
	return Grade(min(int(grade)+int(Scale(1))-int(Scale(share)), int(Urgent)-1))
}

// Report sends the period's one report, if there is anything to say, and returns when the next is due.
func (s *Scheduler) Report(now time.Duration, out *wire.Outbox) time.Duration {
	sh := &s.shortages
	if now >= sh.due {
		own, passed := sh.own.at(now), sh.pass
		if own == 0 && !s.plain && s.Shortage(now) == 0 && s.turn.grade < Urgent && s.Speaking(now) && s.Pace(now) > starvedPace*s.frameTime {
			own = s.weight(now, s.turn.grade)
		}
		// What many could say, a few are drawn to say.
		if sh.echoes >= enoughEchoes || s.rand.IntN(s.neighbours+1) >= drawnReporters {
			if passed = 0; own >= Repair && own.Class() != Pressed && sh.heard.at(now) >= own.Class() {
				own = 0
			}
		}
		if own|passed != 0 {
			out.Add(wire.Shortage, []byte{byte(own), byte(passed)})
		}
		sh.pass, sh.echoes, sh.due = 0, 0, s.NextWindow(now)
	}
	if sh.pass == 0 && sh.own.at(now) == 0 && !s.Speaking(now) {
		return wire.Never
	}
	return sh.due
}

// HearReport takes a neighbour's Report.
func (s *Scheduler) HearReport(now time.Duration, r *wire.Reader) {
	sh, own, passed := &s.shortages, Grade(r.Byte()), Grade(r.Byte())
	if !r.OK() {
		return
	}
	if grade := max(own, passed); grade >= Urgent {
		lasts := shortageLasts * s.clock.period
		if grade.Class() == Pressed {
			lasts *= 2 // a repair goes on for long, and cannot afford a gap
		}
		sh.heard.raise(now, grade, s.clock.began(now)+lasts)
	}
	if own < Urgent {
		sh.starved.raise(now, own, s.clock.began(now)+2*s.clock.period)
	} else if own > sh.pass {
		sh.pass, sh.echoes = own, 0
		if now >= sh.due || s.Quiet(now) {
			sh.due = now + wire.Between(s.rand, 0, s.clock.window)
		}
	}
	if passed >= sh.pass {
		sh.echoes++
	}
}

// sitsOut reports whether this device leaves the present period to others.
func (s *Scheduler) sitsOut(now time.Duration, grade Grade) bool {
	sh := &s.shortages
	if short := s.Shortage(now); short.Class() != grade.Class() && s.Rank(now, short) > s.Rank(now, grade) {
		return true
	} else if grade >= Urgent {
		return false
	}
	if number := s.clock.number(now); number != sh.drawnIn {
		sh.drawnIn, sh.draw = number, s.rand.Float64()
		if s.plain || grade < Idle { // these take only what others leave
			if sh.draw += 2; s.Pace(now) > s.frameTime*3/2 && s.rand.Float64() > 0.1 {
				sh.draw = -1
			}
		}
	}
	return sh.draw < 0 || sh.draw < sitChance && int(sh.starved.at(now)) > int(s.weight(now, grade))+sitMargin
}
