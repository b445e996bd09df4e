package uplink

import "example.com/cairn/internal/storage/store"

// A device that has found a base on its LAN is stocked from there. That link is far faster than the radio, and takes nobody's air.
// So the device asks it for everything, even for what a neighbour holds, and leaves the radio to what the base turns out to lack.

// baseSilentAfter is when a cable has probably been pulled. The link itself is given up only later.
const baseSilentAfter = 2 * standingEvery

const leastLANShare, mostLANShare = 2 * maxFill, maxWindow / 4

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

// passesOver reports whether a far end would have sent a version by now if it had it. One that has anything to send is nearly always
// in the middle of a body. Silence says nothing, since a crowded network can hold a connection up for seconds.
// Nor does an ask that lapses, which may only have waited its turn.
func (u *Uplinks) passesOver(l *link, a *ask) bool {
	due := l.heardAt > max(a.madeAt, l.asks.fedAt)+foundWithin+foundTrips*l.roundTrip
	return due && first(u.partials, func(p *partial) bool { return p.from == l.ID }) == nil
}

// shareLAN divides one window among the links on a LAN that are busy. One with a window of its own would stall when a crowd
// cuts its rate. And while any link has more to send of what is kept or read, the others fill free room only a packet at a time.
func (u *Uplinks) shareLAN() {
	busy, pressed := 0, false
	for _, l := range u.open {
		if l.LAN && l.inFlight > maxFill {
			busy++
		}
		pressed = pressed || l.LAN && l.requests.pressing
	}
	for _, l := range u.open {
		if l.LAN {
			l.window, l.requests.yields = min(l.window, max(maxWindow/max(busy, 1), leastLANShare), mostLANShare), pressed
		}
	}
}

// stock fills the room that the wants leave, in the lowest class that is no chunk's.
// What the base turns out to lack gives up its place for a while, or the work of crews that are still out would hold up all the rest.
func (u *Uplinks) stock() {
	l := u.toBase()
	if l == nil {
		return
	}
	for _, a := range l.asks.open {
		if a.class == AtRisk && u.partialOf(a.Ref) == nil && l.idlesOn(u.now, a.Ref) {
			u.cancel(l, a.Ref)
			a.restUntil = u.now + askLife
			u.Stir()
		}
	}
	if !u.IsBase() { // which asks for everything anyway
		u.Host.Stock(func(i store.Index) bool { return u.place(Want{Index: i, Class: AtRisk, Reads: oldReads}) })
	}
}
