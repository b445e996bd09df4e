package uplink

import "example.com/cairn/internal/storage/store"

// A device that has found a base on its LAN is stocked from there. That link is far faster than the radio, and takes nobody's air.
// So the device asks it for everything, even for what a neighbour holds, and leaves the radio to what the base turns out to lack.

// baseSilentAfter is when a cable has probably been pulled. The link itself is given up only later.
const baseSilentAfter = 2 * standingEvery

// toBase returns that link, or nil.
func (u *Uplinks) toBase() *link {
	if l := u.lastToBase; l != nil && u.find(l.ID) == l && l.works() && u.now < l.heardAt+baseSilentAfter {
		return l
	}
	return nil
}

// AtCamp reports whether a base on the LAN stocks this device.
func (u *Uplinks) AtCamp() bool { return u.toBase() != nil }

// Stocks reports whether that base can be counted on for an item. It cannot if it asks for it too, or has passed over the ask.
func (u *Uplinks) Stocks(i store.Index) bool {
	l := u.toBase()
	if l == nil {
		return false
	}
	ref := u.refOf(i)
	a := l.asks.of[ref.Key]
	return l.requests.of[ref.Key] == nil && (a == nil || a.Ref != ref || !a.passedOver)
}

// passesOver reports whether a far end would have sent a version by now if it had it: the link is idle, or the ask has lapsed with few ahead of it.
func (u *Uplinks) passesOver(l *link, a *ask) bool {
	return u.partialOf(a.Ref) == nil && (l.idlesOn(u.now, a.Ref) || !a.stands(u.now) && len(l.asks.open) < maxAsks/2)
}

// stock fills the room that the wants leave, in the lowest class that is no chunk's.
func (u *Uplinks) stock() {
	if u.AtCamp() && !u.IsBase() {
		u.Host.Stock(func(i store.Index) bool { return u.place(Want{Index: i, Class: AtRisk, Reads: oldReads}) })
	}
}
