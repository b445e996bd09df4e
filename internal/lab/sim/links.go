package sim

import (
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/scenario"
)

const (
	// A connection takes so many round trips to set up, and its dialler waits redialPause before it tries again.
	handshakeTrips = 2
	redialPause    = 2 * time.Second
)

// Path is one of the scenario's links over IP. Like TCP it loses nothing, queues without limit, and outlasts an outage unless an end gives up.
type Path struct {
	scenario.Link
	// Limit is the --link-rate of its dialler, from the next connection on.
	Limit int
	// Cut stops it, and the checker is not told.
	Cut bool
	// Queued is how long other traffic holds up what comes from A, and from B.
	Queued [2]time.Duration
	// Carried counts the bytes from A, and from B.
	Carried [2]int

	connections []*connection
	dialAt      time.Duration
	freeAt      [2]time.Duration
}

// connection has an end at A, and one at B.
type connection struct {
	id   core.UplinkID
	ends [2]end
}

type end struct {
	open     bool
	lost     bool      // with its device's power, so that the other end is told only once that runs again
	incoming []arrival // in order
}

// arrival is a packet on its way, or the end of its connection if that is nil.
type arrival struct {
	at     time.Duration
	packet []byte
}

// linkEvent is what a node has yet to be told of a connection: that it has opened, a packet, or else that it has ended.
type linkEvent struct {
	id     core.UplinkID
	opened *core.Connection
	packet []byte
}

func (p *Path) device(side int) int { return [2]int{p.A, p.B}[side] }

// carry brings the devices what is due on their links, and dials again where it must.
func (s *Sim) carry() {
	for _, p := range s.Paths {
		a, b := s.devices[p.A], s.devices[p.B]
		works := !p.Cut && !a.unlinked && !b.unlinked
		for _, c := range p.connections {
			for side := range c.ends {
				s.deliver(p, c, side, works)
			}
		}
		p.connections = slices.DeleteFunc(p.connections, func(c *connection) bool { return !c.ends[0].open && !c.ends[1].open })
		switch {
		case slices.ContainsFunc(p.connections, func(c *connection) bool { return c.ends[0].open }):
			p.dialAt = s.Now() + redialPause + handshakeTrips*p.RoundTrip
		case !works || a.node == nil || b.node == nil || a.paused || b.paused:
			p.dialAt = max(p.dialAt, s.Now()+redialPause/2+handshakeTrips*p.RoundTrip)
		case s.Now() >= p.dialAt:
			s.connections++
			id := s.connections
			p.connections = append(p.connections, &connection{id, [2]end{{open: true}, {open: true}}})
			a.linkEvents = append(a.linkEvents, linkEvent{id: id, opened: &core.Connection{ID: id, Peer: b.identity.Peer(), Dialled: true, BitsPerSecond: p.Limit}})
			b.linkEvents = append(b.linkEvents, linkEvent{id: id, opened: &core.Connection{ID: id, Peer: a.identity.Peer()}})
		}
	}
}

func (s *Sim) deliver(p *Path, c *connection, side int, works bool) {
	e, d := &c.ends[side], s.devices[p.device(side)]
	if other := &c.ends[1-side]; other.lost && s.devices[p.device(1-side)].node != nil {
		other.lost, e.incoming = false, append(e.incoming, arrival{at: s.Now() + p.RoundTrip})
	}
	for ; works && e.open && len(e.incoming) > 0 && e.incoming[0].at <= s.Now(); e.incoming = e.incoming[1:] {
		d.linkEvents, e.open = append(d.linkEvents, linkEvent{id: c.id, packet: e.incoming[0].packet}), e.incoming[0].packet != nil
	}
}

// Reset ends the paths' connections as a router does: both ends are told at once, and what was on its way is lost.
func (s *Sim) Reset(paths ...*Path) {
	for _, p := range paths {
		for _, c := range p.connections {
			for side := range c.ends {
				c.ends[side].incoming = []arrival{{at: s.Now()}}
			}
		}
	}
}

// endsOf calls f for each open end of a connection on a device.
func (s *Sim) endsOf(d *device, f func(p *Path, c *connection, side int)) {
	for _, p := range s.Paths {
		for _, c := range p.connections {
			for side := range c.ends {
				if p.device(side) == d.index && c.ends[side].open {
					f(p, c, side)
				}
			}
		}
	}
}

// post puts a device's packets on their way.
func (s *Sim) post(d *device) {
	for _, packet := range d.output.Packets {
		s.endsOf(d, func(p *Path, c *connection, side int) {
			if c.id != packet.To {
				return
			}
			if s.Rewrite != nil && packet.Bytes != nil {
				packet.Bytes = s.Rewrite(d.index, packet.Bytes)
			}
			bytes := district.OnPath(len(packet.Bytes))
			p.Carried[side] += bytes
			p.freeAt[side] = max(p.freeAt[side], s.Now()) + time.Duration(bytes)*8*time.Second/time.Duration(p.BitsPerS)
			other := &c.ends[1-side]
			other.incoming, c.ends[side].open = append(other.incoming, arrival{p.freeAt[side] + p.RoundTrip/2 + p.Queued[side], packet.Bytes}), packet.End == nil
		})
	}
	clear(d.output.Packets)
	d.output.Packets = d.output.Packets[:0]
}

// loseLinks follows the loss of a device's power.
func (s *Sim) loseLinks(d *device) {
	d.linkEvents = nil
	s.endsOf(d, func(_ *Path, c *connection, side int) { c.ends[side] = end{lost: true} })
}

func (d *device) tellLinks(clock core.Clock) {
	for _, e := range d.linkEvents {
		switch {
		case e.opened != nil:
			d.node.Connect(clock, *e.opened)
		case e.packet != nil:
			d.node.Receive(clock, e.id, e.packet)
		default:
			d.node.Disconnect(clock, e.id)
		}
	}
	d.linkEvents = nil
}

// expectedLinks returns what a device's flags would say of its links.
func (s *Sim) expectedLinks(device int) (e core.ExpectedLinks) {
	for _, l := range s.Links {
		if e.Listens = e.Listens || l.B == device; l.A == device {
			e.Dials++
		}
	}
	return e
}
