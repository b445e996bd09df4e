package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
)

// A neighbour that is heard but hears no question may keep its news from an island for as long as it stays. It gets claims as any does,
// which its tallies narrow to some lots and to the versions below its highest. It may pass from one device's earshot to the next,
// and whoever hears it renews them. So their clock is the island's, however short the turns are.

// judgedAfter is how long a new link may take to show that it is steady.
const judgedAfter = 15 * time.Second

// spell is a time through which a neighbour has kept saying that it does not hear this device.
type spell struct {
	from, until time.Duration
	near        bool // it has been heard well, or stood close
}

func (s *spell) holds(now time.Duration) bool { return s.near && now < s.until }

func (n *News) weighOneWay(now time.Duration, g *gap, l *link.Link) {
	s, renews := &g.unheard, false
	if l != nil {
		if !l.Unheard() {
			*s = spell{}
			return
		}
		steady := n.Links.Steady(l) || n.Links.HeardWell(l)
		near := steady || n.Links.Close(l)
		if renews = now < g.heardAt+silentAfter && (near || l.Age < judgedAfter); renews {
			if now >= s.until {
				*s = spell{from: g.heardAt - claims.RenewEvery} // it may have come just after the beacon before
			}
			if s.until, s.near = g.heardAt+claims.Lasts, s.near || near; l.OneWay() && steady {
				s.from = min(s.from, g.since)
			}
		}
	}
	from := n.gaps.included[g.peer].at
	if s.holds(now) {
		from = max(from, n.reachedIslandAt(now, g.peer))
	}
	pressing := s.holds(now) && now > s.from+claims.MakeAfter
	if !pressing && !(renews && n.claims.Names(now, g.peer)) {
		return
	}
	if a := g.agreed; a != nil {
		a.clear(n.includedOf(a.last))
	}
	if pressing {
		renews = n.claims.Press(now, claims.Gap{Peer: g.peer, From: max(s.from, from), HeardAt: g.heardAt, Below: g.agreed.highestSince}) && renews
	}
	if renews {
		n.claims.RenewOneWay(now, g.peer, g.agreed.highestSince)
	}
}

// mayBeBeyondAsking reports whether an owner's news may have long been on a device that hears no question.
// It may hold that of any lot which its tallies do not clear, whatever it has recited.
func (n *News) mayBeBeyondAsking(owner item.DeviceID, v item.Version) bool {
	return slices.ContainsFunc(n.beyondAsking, func(c claims.Claim) bool { return v < c.Below && n.isAbout(&c, owner) })
}
