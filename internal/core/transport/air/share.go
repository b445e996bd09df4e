package air

import (
	"math"
	"time"
)

// Carrier sense gives every sender an equal turn, whatever it has to send, and reaches much further than a frame does.
// So a sender seldom hears whom it keeps waiting. All that it knows is that its own frames wait, and what copies are usually worth.

const (
	// leastShare is the part of the periods that any copy keeps.
	leastShare = 0.1
	// The usual grade moves by at least usualStep with each piece: an octave in about a minute of busy air.
	usualStep = 0.001
	// A device's writes may take one part in writerPart of the channel, which it can save up for writerSavings.
	// Beyond that they keep writerShare of the periods: the sender that they keep waiting may have a repair, and no way to say so.
	writerPart, writerSavings, writerShare = 5, 10 * time.Second, 0.4
)

// share decides which periods this device leaves to the senders that it senses.
type share struct {
	usual      float64 // the median grade of the copies heard and sent in the company of other groups
	pieces     int
	writesPaid time.Duration // when this device's part will have made up for the writes that it has sent
	drawnIn    int64         // the period for which least holds
	least      float64       // the share that copies must be due to go in it
}

func (sh *share) follow(grade Grade) {
	if sh.pieces++; sh.pieces == 1 {
		sh.usual = float64(grade)
	}
	off, step := float64(grade)-sh.usual, max(16*Octave/float64(sh.pieces), usualStep)
	sh.usual += min(max(off, -step), step)
}

// wrote counts a piece of a write. The debt is bounded, since most of a long burst may have had the air to itself.
func (sh *share) wrote(now, frameTime time.Duration) {
	sh.writesPaid = min(max(sh.writesPaid, now)+writerPart*frameTime, now+writerSavings*3/2)
}

// due returns the share of the periods that a grade may take while frames have to wait. It is in proportion to worth, and 1 from half the usual worth up.
// The least goes to what only fills free room, to placements with no deadline, and to a group's copies among itself:
// whoever that one senses is out of earshot, and cannot tell a need.
func (s *Scheduler) due(now time.Duration, grade Grade) float64 {
	switch {
	case grade >= Write && grade < Note && s.share.writesPaid > now+writerSavings:
		return writerShare
	case grade >= Urgent && grade != Repair, now < s.route.until:
		return 1
	case grade == Repair || grade < Idle || s.plain || s.apart:
		return leastShare
	case !s.Busy(now): // frames also wait when two holders answer one read, and a few pieces say little of what is usual
		return 1
	}
	return max(2*math.Exp2((float64(grade)-s.share.usual)/Octave), leastShare)
}

// leavesAir reports whether bulk of a grade leaves the present period to others.
func (s *Scheduler) leavesAir(now time.Duration, grade Grade) bool {
	sh, due := &s.share, s.due(now, grade)
	if due >= 1 {
		return false
	}
	if number := s.clock.number(now); number != sh.drawnIn {
		pace := s.Pace(now)
		if s.apart { // members that answer a read together keep each other waiting, with nobody else in need of the air
			pace -= s.queue.explained
		}
		if sh.drawnIn, sh.least = number, 0; pace > s.frameTime*3/2 && !s.inEarshot() {
			sh.least = s.rand.Float64()
		}
	}
	return due < sh.least
}
