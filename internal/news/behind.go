package news

import (
	"time"

	"example.com/cairn/internal/item"
)

const (
	// doubtAfter leaves 20 s of the convergence promise for the news to reach the neighbour.
	doubtAfter  = 40 * time.Second
	behindAfter = 5 * time.Second
	// forgetAheadAfter drops the evidence of a neighbour that has left.
	forgetAheadAfter = 15 * time.Second
)

// Behind reports whether a neighbour is known to have news that has not arrived here.
func (n *News) Behind(now time.Duration) bool { return n.behindFor(now) > behindAfter }

// InDoubt reports that the device has been behind for so long that its copies may not be served.
func (n *News) InDoubt(now time.Duration) bool { return n.behindFor(now) > doubtAfter }

func (n *News) behindFor(now time.Duration) time.Duration {
	c := &n.compare
	if n.order.mass >= c.behindMass || now > c.behindHeard+forgetAheadAfter {
		return 0
	}
	return now - c.behindSince
}

// noteLead keeps track of how long a solid neighbour has had more.
func (n *News) noteLead(now time.Duration, from item.DeviceID, theirs state) {
	if c := &n.compare; theirs.mass > n.order.mass && n.Links.Quality(now, from) >= solidLink {
		if n.order.mass >= c.behindMass || now > c.behindHeard+forgetAheadAfter {
			c.behindMass, c.behindSince = theirs.mass, now
		}
		if theirs.mass >= c.behindMass {
			c.behindHeard = now
		}
	}
}
