package fetch

import "time"

// echoMargin covers the time that answers spend in radios, which their ages leave out.
const echoMargin = 500 * time.Millisecond

// way is what an answer says: a neighbour can get a target at a cost beyond itself.
type way struct {
	beyond int
	// seenAt is when the holder at its end was last known at first hand. Answers
	// carry that on, or devices could keep a dead way alive by telling each other of it.
	seenAt time.Duration
}

// told is the best that a device has lately said of its own way. Neighbours repeat that at
// a higher cost, and a device that took such an answer for another way would close a loop.
type told struct {
	way
	at time.Duration
}

func (t *told) add(now time.Duration, w way) {
	if now < t.at+sourceLife {
		w = way{min(w.beyond, t.beyond), max(w.seenAt, t.seenAt)}
	}
	*t = told{w, now}
}

// echoedBy reports whether an answer could stem from what was told.
func (t told) echoedBy(now time.Duration, w way) bool {
	return now < t.at+sourceLife && w.beyond >= t.beyond+hopCost/2 && w.seenAt < t.seenAt+echoMargin
}
