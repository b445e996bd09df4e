package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A hidden sender can drown every echo at a starting device, which cannot tell, and so gets level with a stale neighbour.
// Those who hear it can tell: it lacks their news, and greets on without asking anybody. They repeat their echo all the time,
// since they need not know when that sender's hush is. Reads without a floor wait for such an echo. See journal/bugs/41.
const unheardAfter = 3 // greetings

// OverlookedFor is the promised minute, after which news that a start has missed is a matter for doubt.
const OverlookedFor = time.Minute

// greeters are the neighbours that have lately started, and lack news.
type greeters struct {
	list []*greeter
	due  time.Duration // of the next repeat
}

type greeter struct {
	id        item.DeviceID
	token     uint32
	has, owed uint64 // its mass, and this catalog's when it first greeted with that
	greetings int    // since then
	asked     bool   // the same
	until     time.Duration
}

func (g *greeter) unheard() bool { return g.greetings >= unheardAfter && !g.asked }

func (gs *greeters) find(id item.DeviceID) *greeter {
	if at := slices.IndexFunc(gs.list, func(g *greeter) bool { return g.id == id }); at >= 0 {
		return gs.list[at]
	}
	return nil
}

// heardState forgets a neighbour that has caught up. More mass is no proof of that in one that was drowned: it may have the hidden sender's news.
func (gs *greeters) heardState(from item.DeviceID, mass uint64, equal bool) {
	gs.list = slices.DeleteFunc(gs.list, func(g *greeter) bool { return g.id == from && (equal || !g.unheard() && mass >= g.owed) })
}

// echoesLast spans two hushes after the repeats begin. A sender skips one when its shared clock jumps.
func (n *News) echoesLast() time.Duration {
	return (unheardAfter-1)*helloInterval + 2*n.Air.HushEvery()
}

func (n *News) noteGreeter(now time.Duration, from item.DeviceID, token uint32, mass uint64) {
	gs, first := &n.greeters, greeter{id: from, token: token, has: mass, owed: n.order.mass, greetings: 1, until: now + n.echoesLast()}
	switch g := gs.find(from); {
	case g != nil && g.token == token && g.unheard():
	case !n.start.level || mass >= n.order.mass:
	case g != nil && g.token == token && g.has == mass:
		g.greetings++
	case g != nil:
		*g = first
	case len(gs.list) < maxEchoes:
		gs.list = append(gs.list, &first)
	}
}

// noteQuestion follows any message. A neighbour that asks knows that it lacks news, but one that was drowned must ask this device.
func (n *News) noteQuestion(from item.DeviceID, kind wire.Kind, r wire.Reader) {
	if g := n.greeters.find(from); g != nil && isQuestion(kind) && (!g.unheard() || readQuestion(from, &r).to == n.self) {
		g.asked = true
	}
}

// stepGreeters owes the lost echoes again when that is due, and returns when it next will be.
func (n *News) stepGreeters(now time.Duration) time.Duration {
	gs := &n.greeters
	gs.list = slices.DeleteFunc(gs.list, func(g *greeter) bool { return now > g.until })
	if !slices.ContainsFunc(gs.list, (*greeter).unheard) {
		return wire.Never
	}
	if now >= gs.due {
		for _, g := range gs.list {
			if g.unheard() {
				n.oweEcho(g.token, now)
			}
		}
		// If all neighbours do so, together they send about three short frames in the time of a full one.
		all := wire.Airtime(wire.MaxFrameBytes, n.BitsPerSecond) * time.Duration(len(n.Links.Neighbours())+1)
		gs.due = now + wire.Between(n.Rand, all/4, all/2)
	}
	return gs.due
}

// hearOwnEcho notes who has echoed this device's greeting, even if it is level by now.
func (n *News) hearOwnEcho(from item.DeviceID, theirs *state) {
	s := &n.start
	if slices.Contains(s.answered, from) || len(s.answered) >= link.MaxLinks {
		return
	}
	if s.answered = append(s.answered, from); !n.includes(theirs) {
		s.unmatched = append(s.unmatched, from)
	}
}

// StartedAt returns when the device last had to get level.
func (n *News) StartedAt() time.Duration { return n.start.at }

// MayHearMore reports whether a neighbour that was drowned at the start may yet bring news of an owner that has not answered itself.
func (n *News) MayHearMore(now time.Duration, owner string) bool {
	return now < n.start.at+n.echoesLast() && !n.NoRadio && !slices.Contains(n.start.answered, item.IDOf(owner))
}

// AskForEcho asks a neighbour for the echo that it has left to others. A lookup of no item says so.
func (n *News) AskForEcho(now time.Duration, id item.DeviceID) {
	if l := n.Links.Link(id); !n.start.level || l == nil || l.OneWay() || now < n.lookups.sentAt+helloInterval || n.Air.MaySayAt(now, wire.OfStates) > now {
		return
	}
	n.sendLookup(now, n.beginLookup(n.start.token, id), "")
}

// Overlooked reports whether a neighbour's first echo showed news that has yet to come, and may be of this item.
func (n *News) Overlooked(now time.Duration, key item.Key) bool {
	if now >= n.start.at+OverlookedFor {
		return false
	}
	l := n.lookups.find(key)
	if l == nil {
		return slices.ContainsFunc(n.start.unmatched, func(id item.DeviceID) bool { return n.gaps.byPeer[id] != nil })
	}
	return slices.ContainsFunc(n.unanswered(l), func(id item.DeviceID) bool { return slices.Contains(n.start.unmatched, id) })
}
