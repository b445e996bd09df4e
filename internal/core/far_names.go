package core

import "example.com/cairn/internal/storage/store"

const noAirForName = "Its name is another site's, and the channel is too busy to look that up. A read that waits longer gets it."

// mayLookAbroad reports whether a read of an unknown name may have the base tell it to the whole site. One that has begun goes on.
// A device that is behind has not heard all the names that are on their way, and would only add to the news that is stuck.
func (n *Node) mayLookAbroad(w *waiter) bool {
	if !n.sites.Filters(w.Owner, w.Name) {
		return true
	}
	w.looksAbroad = w.looksAbroad || w.Wait > usualWait || !n.behind() && n.air.FarRoom(n.now)
	return w.looksAbroad
}

// noteFarName follows up a rise in the catalog, before its item is noted.
func (n *Node) noteFarName(i store.Index) {
	if int(i) >= n.items && n.sites.Fed() && n.sites.Filters(n.store.Owner(i), n.store.Name(i)) {
		n.air.HeardFarName(n.now)
	}
}
