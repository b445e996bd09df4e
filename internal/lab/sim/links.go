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
	camp        *camp // nil unless it is on the LAN
}

// connection has an end at A, and one at B.
type connection struct {
	id   core.UplinkID
	path *Path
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

// dialled reports whether A takes a connection to be open.
func (p *Path) dialled() bool {
	return slices.ContainsFunc(p.connections, func(c *connection) bool { return c.ends[0].open })
}

// carry brings the devices what is due on their links, and dials again where it must.
func (s *Sim) carry() {
	for _, p := range s.Paths {
		a, b := s.devices[p.A], s.devices[p.B]
		works := !p.Cut && !a.unlinked && !b.unlinked
		switch s.deliverAll(p, works); {
		case p.dialled():
			p.dialAt = s.Now() + redialPause + handshakeTrips*p.RoundTrip
		case !works || a.node == nil || b.node == nil || a.paused || b.paused:
			p.dialAt = max(p.dialAt, s.Now()+redialPause/2+handshakeTrips*p.RoundTrip)
		case s.Now() >= p.dialAt:
			s.connect(p)
		}
	}
}

func (s *Sim) connect(p *Path) {
	s.connections++
	a, b, id, onLAN := s.devices[p.A], s.devices[p.B], s.connections, p.camp != nil
	c := &connection{id, p, [2]end{{open: true}, {open: true}}}
	p.connections, a.ends[id], b.ends[id] = append(p.connections, c), c, c
	a.linkEvents = append(a.linkEvents, linkEvent{id: id, opened: &core.Connection{ID: id, Peer: b.identity.Peer(), Dialled: true, BitsPerSecond: p.Limit, LAN: onLAN}})
	b.linkEvents = append(b.linkEvents, linkEvent{id: id, opened: &core.Connection{ID: id, Peer: a.identity.Peer(), LAN: onLAN}})
}

func (s *Sim) deliverAll(p *Path, works bool) {
	for _, c := range p.connections {
		for side := range c.ends {
			s.deliver(p, c, side, works)
		}
	}
	p.connections = slices.DeleteFunc(p.connections, func(c *connection) bool {
		over := !c.ends[0].open && !c.ends[1].open
		if over {
			delete(s.devices[p.A].ends, c.id)
			delete(s.devices[p.B].ends, c.id)
		}
		return over
	})
}

func (s *Sim) deliver(p *Path, c *connection, side int, works bool) {
	e, d := &c.ends[side], s.devices[p.device(side)]
	if other := &c.ends[1-side]; other.lost && s.devices[p.device(1-side)].node != nil {
		other.lost, e.incoming = false, append(e.incoming, arrival{at: s.Now() + p.RoundTrip})
	}
	for ; works && e.open && len(e.incoming) > 0 && e.incoming[0].at <= s.Now(); e.incoming = e.incoming[1:] {
		d.linkEvents, e.open = append(d.linkEvents, linkEvent{id: c.id, packet: e.incoming[0].packet}), e.incoming[0].packet != nil
		e.incoming[0].packet = nil // a camp's bodies would stay in memory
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

func (c *connection) sideOf(d *device) int {
	if c.path.A == d.index {
		return 0
	}
	return 1
}

// post puts a device's packets on their way.
func (s *Sim) post(d *device) {
	for _, packet := range d.output.Packets {
		c := d.ends[packet.To]
		if c == nil || !c.ends[c.sideOf(d)].open {
			continue
		}
		if s.Rewrite != nil && packet.Bytes != nil {
			packet.Bytes = s.Rewrite(d.index, packet.Bytes)
		}
		p, side, bytes := c.path, c.sideOf(d), district.OnPath(len(packet.Bytes))
		freeAt := &p.freeAt[side]
		if p.Carried[side] += bytes; p.camp != nil {
			freeAt = &p.camp.freeAt
			d.port.sentBytes += bytes
		}
		*freeAt = max(*freeAt, s.Now()) + time.Duration(bytes)*8*time.Second/time.Duration(p.BitsPerS)
		other := &c.ends[1-side]
		other.incoming, c.ends[side].open = append(other.incoming, arrival{*freeAt + p.RoundTrip/2 + p.Queued[side], packet.Bytes}), packet.End == nil
	}
	clear(d.output.Packets)
	d.output.Packets = d.output.Packets[:0]
}

// loseLinks follows the loss of a device's power.
func (s *Sim) loseLinks(d *device) {
	d.linkEvents = nil
	for _, c := range d.ends {
		if e := &c.ends[c.sideOf(d)]; e.open {
			*e = end{lost: true}
		}
	}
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
