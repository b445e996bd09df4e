package news

import (
	"time"

	"example.com/cairn/internal/model/wire"
)

// linkWordLasts lets word of a working link cross ten hops or more in beacons. Only the link's end renews it.
const linkWordLasts = 30 * time.Second

// SiteIsLinked reports whether some device that the radio leads to has lately had a working link.
func (n *News) SiteIsLinked(now time.Duration) bool { return n.linkWordLeft(now) > 0 }

func (n *News) linkWordLeft(now time.Duration) time.Duration {
	if len(n.farEnds) > 0 {
		return linkWordLasts
	}
	return max(n.linkedUntil-now, 0).Truncate(time.Second)
}

// hearLinkWord takes a second off, or the word would grow as it goes round.
func (n *News) hearLinkWord(now time.Duration, r *wire.Reader) {
	n.linkedUntil = max(n.linkedUntil, now+min(r.Age(time.Second), linkWordLasts)-time.Second)
}
