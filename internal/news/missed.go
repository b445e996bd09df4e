package news

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/link"
)

// recentChanges is how far back a neighbour's digest is looked for among this device's own.
const recentChanges = 128

// since returns the number of the change at which this catalog left the given state.
func (n *News) since(theirs state) (number uint64, ok bool) {
	if theirs.mass > n.order.mass {
		return 0, false
	}
	for back := uint64(1); back <= min(n.count, recentChanges); back++ {
		if n.changes[(n.count-back)%rememberedChanges].before == theirs.digest {
			return n.count - back, true
		}
	}
	return 0, false
}

func (n *News) wasOnce(theirs state) bool {
	_, ok := n.since(theirs)
	return ok
}

// repeatSince sends a neighbour exactly what it has missed, once the flood must have passed it by.
func (n *News) repeatSince(now time.Duration, to item.DeviceID, theirs state) {
	number, _ := n.since(theirs)
	if now < n.changes[number%rememberedChanges].at+maxFloodDelay || n.Links.Quality(now, to) < solidLink {
		return
	}
	due := now + n.turn(minFloodDelay, maxFloodDelay*2/3)
	for ; number < n.count; number++ {
		n.flood.add(n.changes[number%rememberedChanges].index, due, link.Mask{}, true)
	}
}
