package overlay

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"example.com/cairn/internal/device/discovery"
)

// On a bridged mesh, a packet for a new address makes the kernel flood a question for its hardware address, once a second
// until that is answered. A few dozen floods a second fill the air, and then nothing is answered. So a device tries one
// new address at a time, and goes on as fast as they answer. See journal/floods-on-a-mesh.md.
const (
	// tryFor is how long the kernel goes on asking by itself, so that further packets cost nothing. It keeps an answer for knownFor.
	tryFor, knownFor = 3 * time.Second, time.Minute
	// Late answers put off the next turn by so many times their lateness.
	pausePerLateness = 8
	// While nothing answers promptly, the pause between turns doubles up to this.
	longestPause = 30 * time.Second
	maxAddresses = 2 * maxWays
)

// use says until when packets may go to an address, and until when it is remembered.
type use struct{ openUntil, keptUntil time.Duration }

// turn is a device's latest try of a new address.
type turn struct {
	trying          netip.Addr // until it answers
	knocks          bool
	triedAt, nextAt time.Duration
	pause           time.Duration
}

func (o *Overlay) isOpen(ip netip.Addr) bool { return o.now < o.uses[ip].openUntil }

func (o *Overlay) open(ip netip.Addr, length time.Duration) {
	if u, known := o.uses[ip]; ip.IsValid() && (known || len(o.uses) < maxAddresses) {
		o.uses[ip] = use{max(o.now+length, u.openUntil), o.now + knownFor}
	}
}

// reach returns the parts of an address to which a question may go now: the usual one, and the other once that is overdue.
func (o *Overlay) reach(to discovery.Address, question kind) []netip.Addr {
	w := o.ways[to]
	parts := []netip.Addr{o.toward(to, w.ipv6)}
	if other := o.toward(to, !w.ipv6); other != parts[0] && w.overdue(o.now-o.patience()) {
		if parts = append(parts, other); o.uses[other].keptUntil < o.uses[parts[0]].keptUntil {
			slices.Reverse(parts) // the turn goes to the one that has waited longer
		}
	}
	// The search for an island must not wait for the tries of a neighbour that has died.
	jumps := question == knock && !o.jammed()
	return slices.DeleteFunc(parts, func(ip netip.Addr) bool {
		switch {
		case !ip.IsValid() || o.isOpen(ip):
		case len(o.standing.Seeds) > 0: // a network that passes no multicast floods nothing
			o.open(ip, tryFor)
		case o.now >= o.turn.nextAt || jumps && !o.turn.knocks:
			o.try(ip, question == knock)
		}
		return !o.isOpen(ip)
	})
}

func (o *Overlay) try(ip netip.Addr, knocks bool) {
	pause := tryFor + pausePerLateness*o.delays.lateness
	if o.now < o.turn.nextAt+longestPause {
		pause = max(pause, 2*o.turn.pause)
	}
	pause = min(pause, longestPause)
	o.turn = turn{ip, knocks, o.now, o.now + tryFor + o.spread(pause-tryFor), pause}
	o.open(ip, tryFor-StepEvery)
}

// heardFrom notes that the kernel has an address. Whoever has asked for this device's has given its own.
func (o *Overlay) heardFrom(ip netip.Addr) {
	if o.open(ip, knownFor); ip.IsValid() && ip == o.turn.trying {
		pause := pausePerLateness * max(latenessOf(o.now-o.turn.triedAt), o.delays.lateness)
		o.turn = turn{knocks: o.turn.knocks, triedAt: o.turn.triedAt, nextAt: o.now + o.spread(min(pause, longestPause))}
	}
}

// spread keeps the devices that have waited in one jam from making the next together.
func (o *Overlay) spread(pause time.Duration) time.Duration {
	return time.Duration(2 * o.config.Rand.Float64() * float64(pause))
}

// hurry ends the long pauses, since the network is clear: an address that does not answer is only out of reach.
func (t *turn) hurry() { t.nextAt, t.pause = min(t.nextAt, t.triedAt+overdueAfter), 0 }

func (o *Overlay) forgetAddresses() {
	maps.DeleteFunc(o.uses, func(_ netip.Addr, u use) bool { return o.now >= u.keptUntil })
}
