package exchange

import (
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
)

// A price, a higher class or the senders all around can keep the air from a want for ever, however many reads that has
// already cost. So an item that has been missed beside a holder for hungryAfter, and once for every bytesPerMiss, is
// no longer a copy among others: it goes at air.Starved, and its sender states a need.
const hungryAfter, bytesPerMiss = time.Minute, 2000

// A note delays backups little, so beside them it starves as soon as it is read again after a refusal, or at once if they have time. Among copies it must win by its worth.
// Such notes get one part in insistPart
// of the channel among all neighbours. Each waits out its own cost, so that a longer one does not use up a shorter one's share.
const insistPart = 32

// starvedReads is the worth by which a want says so. No other want but a write's has as much.
const starvedReads = 40_960

// hunger is a run of such misses, with no pause as long as a want stands.
type hunger struct {
	misses       int
	starved      bool
	insisted     bool // it is a note that was read again, within that share
	since, until time.Duration
}

// miss counts another read of an item that is in reach.
func (x *Exchange) miss(now time.Duration, e *entry) {
	h, bytes := &e.hunger, x.wholeBytes(e.index)
	if h.misses == 0 || now > h.until {
		*h = hunger{since: now}
	}
	h.misses, h.until = h.misses+1, now+wantLife
	if !h.insisted && (h.misses > 1 || x.Air.RepairsHaveTime(now)) && now >= e.deadline && isNote(bytes) && x.Air.Placing(now) {
		frames := (transfer.Pieces(bytes) + 1) * insistPart * (len(x.audience.listeners) + 1) // the want takes one too
		if now >= x.insistedAt+time.Duration(frames)*x.Air.FrameTime() {
			h.insisted, x.insistedAt = true, now
		}
	}
	h.starved = h.insisted || now >= h.since+hungryAfter && h.misses >= bytes/bytesPerMiss
}

// starving reports whether the run is that long. The item is then wanted for the next read too,
// since on slow or crowded air no sender could meet the deadline of any one.
func (h *hunger) starving(now time.Duration) bool { return h.starved && now < h.until }

func (w *want) starves() bool { return w.once == air.Scale(starvedReads) && !w.is(passed) }

// keepFloor returns the grade at which a copy goes now. Starved is below writes and due repairs, yet too high for the floor.
// So while those fill the air, it takes the floor's highest grade for that period.
func (x *Exchange) keepFloor(now time.Duration, grade air.Grade) air.Grade {
	if grade == air.Starved && x.Air.Floor(now) && x.Air.Price(now) > outbidding {
		return air.Repair
	}
	return grade
}

// starvedNeed is that of the job, if it feeds a starving reader. It is behind from the start.
func (x *Exchange) starvedNeed(now time.Duration) (air.Need, bool) {
	j := x.sending.job
	if j == nil || j.grade != air.Starved {
		return air.Need{}, false
	}
	return air.Need{Grade: air.Starved, Frames: j.stream.Left, Since: now, By: now}, true
}
