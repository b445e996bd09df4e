package exchange

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
)

// Grades order only the senders who hear each other. Over many hops, fetching ahead by those who do not would drown
// a waiting read at each one, so it pauses wherever the want of a read that can wait for such a way is heard.

const (
	// patientWait is longer than a usual read waits.
	patientWait = 6 * time.Second
	// Copies from unhurried up save over a third of a read a kilobyte. They go on, or reads that wait in vain would starve them.
	unhurried = air.Idle + 11*air.Octave
)

// patient reports whether a read waits long enough for a far way. One lost frame on it would end the search, so such a want is repeated at every hop.
func (w *want) patient(now time.Duration) bool { return w.waits(now) && w.deadline > now+patientWait }

func (x *Exchange) heedPatient(now time.Duration, w *want) {
	if w.patient(now) {
		x.patientUntil = max(x.patientUntil, w.deadline)
	}
}

// heldBack reports whether sending an item at this grade must wait for such a read, or for a plea.
func (x *Exchange) heldBack(now time.Duration, e *entry, grade air.Grade) bool {
	if x.yieldsToPleas(now, e, grade) {
		return true
	} else if grade >= unhurried || now >= x.patientUntil {
		return false
	} else if now < x.legs[e.index].until {
		return x.nextHop(now, e) == nil
	}
	return !slices.ContainsFunc(e.wants, func(w want) bool { return w.waits(now) })
}
