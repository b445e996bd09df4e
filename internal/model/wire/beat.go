package wire

import (
	"math/rand/v2"
	"time"
)

// Beat puts the slow repeats of many exchanges at the same moments, so that they share a frame.
type Beat struct{ at time.Duration }

// After returns a moment from a half to five quarters of a pause from now.
func (b *Beat) After(now, pause time.Duration, random *rand.Rand) time.Duration {
	if latest := pause * 5 / 4; b.at < now+pause/2 || b.at > now+latest {
		b.at = now + Between(random, pause*3/4, latest)
	}
	return b.at
}
