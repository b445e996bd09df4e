package exchange

import (
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/model/wire"
)

// A hazard goes first only within a share of the channel, and so does the asking for it. Beyond that it takes idle air.

const (
	// hurryShare is the part of the channel for the urgent wants of a device and its neighbours: a third of what all wants have.
	hurryShare = 0.033
	// hurrySavings is how long that share can be saved up.
	hurrySavings = 10 * time.Second
	// A hazard's sender does not sit out on busy air, so after so many frames of silence it has stopped.
	// Holders that begin together may all give way to each other, and none goes on until then.
	hazardSilence = 8
)

// mayHurry reports whether a hazard may be asked for ahead of all other wants.
func (x *Exchange) mayHurry(now time.Duration) bool {
	return x.telling.hurryPaid < now+hurrySavings && x.Air.UrgentRoom(now) && x.Air.Allowance(now) > -2*wire.MaxFrameBytes
}

// hurried charges an urgent want of so many bytes to its share.
func (x *Exchange) hurried(now time.Duration, bytes int) {
	airtime := float64(x.Air.FrameTime()) * float64(bytes) / wire.MaxFrameBytes
	x.telling.hurryPaid = max(x.telling.hurryPaid, now) + time.Duration(airtime*float64(len(x.audience.listeners)+1)/hurryShare)
}

// hazardGrade is that of a hazard, for which waiting reads alone would give the grade waited.
func hazardGrade(withinShare bool, waited air.Grade) air.Grade {
	if withinShare {
		return air.Urgent
	}
	return max(waited, air.Idle)
}

// reofferHazards puts first again those that had to wait for their share.
func (x *Exchange) reofferHazards(now time.Duration) {
	for _, e := range x.sending.offers {
		if e.grade < air.Urgent && x.Host.Urgent(e.index) && x.Air.UrgentRoom(now) {
			x.offer(e)
		}
	}
}
