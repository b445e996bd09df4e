package air

import (
	"slices"
	"time"
)

const (
	// handshakeFrames is the air that a write takes beyond its pieces: to find a backup, and for its news.
	handshakeFrames = 5
	// retriedFrames is for a handshake's frames that busy air loses.
	retriedFrames = 10
	// ownerFrames is as much of one owner's backlog as delays another's write, since owners take turns.
	ownerFrames = 100
	// So many owners may be ahead by chance, and are no overload: they are done within two seconds.
	ownersAhead = 2
	// However late the repairs are, large writes are admitted for one part in newWritePart of the channel,
	// and those that are signed already get one in signedPart.
	newWritePart, signedPart = 32, 10
	// Repairs are endangered unless they take under one part in worstPart of the time left: further losses may come, and strangers.
	worstPart = 10
)

// Need is air that something must have: so many frames by such a time.
type Need struct {
	Grade     Grade
	Frames    int
	Since, By time.Duration
}

// WriteNeed is that of so many writes, which have so many pieces left between them.
func WriteNeed(writes, pieces int, since, by time.Duration) Need {
	return Need{WriteGrade(pieces), pieces + writes*handshakeFrames, since, by}
}

// shared is the part of a need that delays others.
func (n Need) shared() Need {
	if n.Grade >= Write {
		n.Frames = min(n.Frames, ownerFrames)
	}
	return n
}

// urgency is how a need stands. It is also the number of hops for which others make room.
type urgency byte

const (
	onTime urgency = 0
	// behind is a need that would take over half of its time at the present pace. Two hops are about as far as a sender is sensed.
	behind urgency = 2
	// endangered is a repair that has little to spare. The way to a sensed sender can be longer than two hops.
	endangered urgency = 4
)

// State replaces this device's needs, of which each class has one at most. It keeps the slice.
func (s *Scheduler) State(needs []Need) {
	s.own, s.writing = needs, 0
	for at, n := range needs {
		if needs[at] = n.shared(); n.Grade >= Write {
			s.writing = n.Frames
		}
	}
}

// ahead adds up the frames that are needed here and nearby, at a grade or above.
func (s *Scheduler) ahead(now time.Duration, grade Grade) (frames int) {
	for _, n := range s.own {
		if n.Grade >= grade {
			frames += n.Frames
		}
	}
	for n := range s.told.standing(now) {
		if n.Grade >= grade {
			frames += n.Frames
		}
	}
	return frames
}

// overHalf reports whether a need would take more than half of its time, if so much air had yet to pass.
// The other half is for what cannot be foreseen: a lost frame, a second lost disk, a crew that walks up.
func (n Need) overHalf(now, air time.Duration) bool { return now+air > (n.Since+n.By)/2 }

func (s *Scheduler) urgency(now time.Duration, n Need) urgency {
	frames := time.Duration(n.Frames + retriedFrames)
	if n.Grade.Class() == Repair { // the others are short, and do not wait for one another for long
		frames = time.Duration(s.ahead(now, min(n.Grade, dueRepair)))
	}
	switch {
	case n.Grade.Class() == Repair && n.Grade >= dueRepair && now+frames*s.frameTime*worstPart > n.By:
		return endangered
	case n.overHalf(now, frames*s.Pace(now)+2*shortestPeriod): // room takes that long to make
		return behind
	}
	return onTime
}

func (s *Scheduler) repairsEndangered(now time.Duration) bool {
	return s.anyNeed(now, Repair, endangered)
}

// RepairsHaveTime reports whether there are repairs here or nearby, which need under a third of their minute and have over half of it left.
func (s *Scheduler) RepairsHaveTime(now time.Duration) bool {
	const halfGone = dueRepair + Grade(longestNotice/2/deadlineStep)
	air := time.Duration(s.ahead(now, dueRepair)) * s.frameTime
	return air > 0 && air < longestNotice/3 && s.ahead(now, halfGone) == 0
}

// anyNeed reports whether a need of a class stands so, here or nearby.
func (s *Scheduler) anyNeed(now time.Duration, class Grade, u urgency) bool {
	for n := range s.told.standing(now) {
		if n.urgency == u && n.Grade.Class() == class {
			return true
		}
	}
	return slices.ContainsFunc(s.own, func(n Need) bool { return n.Grade.Class() == class && s.urgency(now, n) == u })
}

// Full reports whether needs will take all of the air for some periods, so that talk about copies is in vain.
func (s *Scheduler) Full(now time.Duration) bool {
	return s.ahead(now, dueRepair) > int(needLasts*s.clock.period/s.frameTime)
}

// Admits reports whether a write of so many pieces can have the air within its wait, and leave the repairs theirs.
// If so it counts as begun.
func (s *Scheduler) Admits(now time.Duration, pieces int, wait time.Duration) bool {
	grade := WriteGrade(pieces)
	if grade < Note { // such writes rise as they wait, so any of them may come first
		grade = Write
	}
	ahead := s.ahead(now, grade)
	air := 2 * time.Duration(ahead+pieces) * s.frameTime // handshakes, losses and strangers take as much again
	if ahead > ownersAhead*ownerFrames && (Need{Since: now, By: now + wait}).overHalf(now, air) {
		return false
	}
	if grade < Note { // a note goes ahead of this device's other writes, and delays no repair
		behindOwn := s.writing > 0 && time.Duration(s.writing+pieces)*s.frameTime > wait
		if behindOwn || now < s.load.newWritesPaid && s.repairsEndangered(now) {
			return false
		}
	}
	s.writing += pieces + handshakeFrames
	return true
}

// Yields reports whether a signed write of this grade must wait for the repairs, since large writes have had their floor.
func (s *Scheduler) Yields(now time.Duration, grade Grade) bool {
	return grade < Note && now < s.load.signedPaid && s.repairsEndangered(now)
}
