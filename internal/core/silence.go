package core

import "example.com/cairn/internal/storage/store"

// holderHasGone reports whether the air was free, and yet no holder has been heard. Links and inventories
// outlast their device by many seconds, in which a miss must not be blamed on a busy channel.
func (n *Node) holderHasGone(w *waiter, i store.Index) bool {
	if n.air.Price(n.now) > 0 || n.air.Busy(n.now) {
		return false
	}
	expected := n.beaconInterval()
	if w.awaited != 0 && n.now-w.askedAt >= lookFor {
		expected = lookFor // it was asked, and has had time to answer
	}
	for _, l := range n.links.Neighbours() {
		if holder := n.inventory.Of(l.ID); holder != nil && holder.Holds(i) && n.now-l.HeardAt() <= expected {
			return false
		}
	}
	return true
}
