package overlay

import (
	"maps"
	"net/netip"
	"time"

	"example.com/cairn/internal/device/discovery"
)

const (
	// overdueAfter is far more than a round trip, so that a network on which IPv4 works seldom carries a packet twice.
	overdueAfter = time.Second
	maxWays      = 2 * MaxDevices
)

// way is what a device knows of reaching an address that has both families. IPv4 goes first, since a link-local
// address crosses no router. But crews that meet may have had theirs from different hotspots, and then only IPv6 joins them.
type way struct {
	ipv6     bool // the last answer came that way
	answered bool
	waiting  bool
	// askedAt is the time of the first question that is unanswered.
	askedAt, usedAt time.Duration
}

func (w way) overdue(now time.Duration) bool { return w.waiting && now > w.askedAt+overdueAfter }

// toward returns the part of an address to send to: IPv6 if that is wanted and both ends have it.
func (o *Overlay) toward(to discovery.Address, ipv6 bool) netip.Addr {
	if ipv6 && o.self.V6.IsValid() && to.V6.IsValid() {
		return to.V6
	}
	return o.self.Toward(to)
}

// ask sends a message that calls for an answer, on both families once the last is overdue. A new address may have to wait for its turn.
func (o *Overlay) ask(lane Lane, to discovery.Address, m message) (sent bool) {
	open := o.reach(to, m.kind)
	for _, ip := range open {
		o.send(lane, ip, m)
	}
	w, known := o.ways[to]
	if len(open) > 0 && !w.waiting {
		w.waiting, w.askedAt = true, o.now
	}
	if w.usedAt = o.now; known || len(o.ways) < maxWays {
		o.ways[to] = w
	}
	return len(open) > 0
}

// reply goes back on the family on which its question came.
func (o *Overlay) reply(lane Lane, question *message, m message) {
	m.echo = question.stamp
	o.send(lane, o.toward(o.sender(question).Address, question.ipv6), m)
}

// noteWay takes only a fresh message, so a recording cannot turn a device to a family that does not work.
func (o *Overlay) noteWay(m *message) {
	at := o.sender(m).Address
	if _, known := o.ways[at]; known || len(o.ways) < maxWays {
		o.ways[at] = way{ipv6: m.ipv6, answered: true, usedAt: o.now}
	}
}

// sendFrame tries both families for a neighbour that has never answered, as one with another key cannot.
func (o *Overlay) sendFrame(n *neighbour, frame []byte) {
	w := o.ways[n.Address]
	to, other := o.toward(n.Address, w.ipv6), o.toward(n.Address, !w.ipv6)
	usual, both := o.isOpen(to), !w.answered && w.overdue(o.now) && other != to && o.isOpen(other)
	if !usual && !both || !o.pace.Admit(n.path, len(frame)) {
		return
	}
	for _, packet := range n.width.packets(o.now, frame) {
		if usual {
			o.config.Send(Lane(n.id), to, packet)
		}
		if both {
			o.config.Send(Lane(n.id), other, packet)
		}
	}
}

func (o *Overlay) forgetWays() {
	maps.DeleteFunc(o.ways, func(_ discovery.Address, w way) bool { return o.now > w.usedAt+freshFor })
}
