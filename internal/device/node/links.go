package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/nap"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/device/tunnel"
	"example.com/cairn/internal/model/identity"
)

const (
	// A link is dialled again after redialPause, or refusedPause if one end would not have the other. Each try costs some kilobytes.
	redialPause, refusedPause = time.Second, 30 * time.Second
	// maxQueuedPackets is more than the core leaves unacknowledged.
	maxQueuedPackets = 4096
	// maxArrivals bounds the packets that wait for the core, and so how long one turn holds the lock.
	maxArrivals = 512
	// A step goes over every link. So beyond fewLinks, packets gather for so long for each, up to a tick.
	fewLinks, restPerLink = 4, time.Millisecond / 2
	// maxCallers also counts those that have yet to prove who they are.
	maxCallers = 2 * core.MaxUplinks
)

// Links says how a device is joined to others over IP.
type Links struct {
	Listener      net.Listener // nil for none
	Dial          []string     // HOST:PORT of each
	BitsPerSecond int          // the limit of each but those on the LAN, or 0
	LAN           LAN
	Log           io.Writer // is told when one comes up or goes down
}

// LinkStatus is the core's status of a link, with what only the driver knows.
type LinkStatus struct {
	core.UplinkStatus
	Address string // as it is dialled, or whence it came
	Dialled bool
}

// links is the driver's side of them. The device's mutex guards it.
type links struct {
	open      map[core.UplinkID]*connection
	dialled   []*LinkStatus // as each was when it was last down
	camp      *camp         // nil without a LAN
	strangers uint64        // callers that have not proved to be of this incident

	arrivals chan arrival  // anybody may add, but only the mutex's holder takes
	arrived  chan struct{} // has a token if there may be some
}

type arrival struct {
	on     *connection
	id     core.UplinkID
	packet []byte
	cameAt time.Duration // at the latest
}

type connection struct {
	*tunnel.Conn
	dialled  *LinkStatus // nil if it came in
	packets  chan []byte
	onPacket func() // may be nil
	ended    error  // why the core has closed it
	refused  bool   // by either end
	greeted  bool   // a packet has been sent or heard
}

// Link keeps the device's links up until ctx ends, and closes the listener.
func (d *Device) Link(ctx context.Context, config Links) error {
	endpoint, err := tunnel.New(d.identity)
	if err != nil {
		return err
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	var camp *camp
	if config.LAN.Interface != "" {
		camp = d.newCamp(ctx, config, endpoint, &workers)
	}
	d.do(func(core.Clock) {
		if d.links.camp = camp; camp != nil {
			workers.Go(func() { camp.station.Run(ctx) })
		}
		d.links.open = map[core.UplinkID]*connection{}
		d.links.arrivals, d.links.arrived = make(chan arrival, maxArrivals), make(chan struct{}, 1)
		workers.Go(func() { d.followArrivals(ctx) })
		for _, address := range config.Dial {
			state := &LinkStatus{Address: address, Dialled: true, UplinkStatus: core.UplinkStatus{Problem: "it has not answered yet"}}
			d.links.dialled = append(d.links.dialled, state)
			workers.Go(func() { d.keepDialling(ctx, config, endpoint, state) })
		}
	})
	if config.Listener != nil {
		d.answerCalls(ctx, config, endpoint, config.Listener, camp, &workers)
	}
	return nil
}

// answerCalls returns when ctx ends or the listener is closed.
func (d *Device) answerCalls(ctx context.Context, config Links, endpoint *tunnel.Endpoint, listener net.Listener, camp *camp, workers *sync.WaitGroup) {
	places := semaphore.NewWeighted(maxCallers) // a listener that limits them would hide the socket from Conn.Waited
	context.AfterFunc(ctx, func() { listener.Close() })
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // such as a lack of descriptors, which must not stop the device
			nap.For(ctx, redialPause)
			continue
		} else if !camp.admits(raw) {
			raw.Close()
			continue
		}
		if places.Acquire(ctx, 1) != nil {
			raw.Close()
			return
		}
		workers.Go(func() {
			defer places.Release(1)
			if conn, err := d.shake(ctx, raw, endpoint.Accept); err == nil {
				d.converse(ctx, config, &connection{Conn: conn})
			} else {
				d.do(func(core.Clock) { d.links.strangers++ })
			}
		})
	}
}

func (d *Device) keepDialling(ctx context.Context, config Links, endpoint *tunnel.Endpoint, state *LinkStatus) {
	for farEnd, hungUp := tunnel.NewFarEnd(state.Address), false; ctx.Err() == nil; {
		c := &connection{dialled: state}
		raw, err := farEnd.Dial(ctx, hungUp)
		answered := err == nil || errors.Is(err, tunnel.ErrHungUp)
		if err == nil {
			c.Conn, err = d.shake(ctx, raw, endpoint.Call)
		}
		paidAt := time.Now()
		if answered { // a handshake that fails costs its bytes too
			paidAt = paidAt.Add(core.RedialAfter)
		}
		if err == nil {
			err = d.converse(ctx, config, c)
		}
		wait := max(c.pauseAfter(err), time.Until(paidAt))
		hungUp = errors.Is(err, tunnel.ErrHungUp)
		d.do(func(core.Clock) { state.Problem = err.Error() })
		nap.For(ctx, wait)
	}
}

func (c *connection) pauseAfter(err error) time.Duration {
	if c.refused || errors.Is(err, identity.ErrStranger) {
		return refusedPause
	}
	return redialPause
}

// shake lets a start wait for a handshake, which can take many seconds over a slow path. If that succeeds, converse ends the wait.
func (d *Device) shake(ctx context.Context, raw net.Conn, side func(context.Context, net.Conn) (*tunnel.Conn, error)) (*tunnel.Conn, error) {
	d.do(func(core.Clock) { d.core.Shaking(1) })
	conn, err := side(ctx, raw)
	if err != nil {
		d.do(func(core.Clock) { d.core.Shaking(-1) })
	}
	return conn, err
}

// converse serves a connection until it ends, and returns why it did.
func (d *Device) converse(ctx context.Context, config Links, c *connection) (err error) {
	defer context.AfterFunc(ctx, c.Close)()
	var id core.UplinkID
	if c.LAN {
		config.BitsPerSecond = 0
	}
	c.packets = make(chan []byte, maxQueuedPackets)
	d.do(func(clock core.Clock) {
		d.lastID++
		id = core.UplinkID(d.lastID)
		if d.links.open[id] = c; c.dialled != nil {
			c.dialled.Device = c.Peer.Device
		}
		d.core.Shaking(-1)
		d.core.Connect(clock, core.Connection{ID: id, Peer: c.Peer, Dialled: c.dialled != nil, BitsPerSecond: config.BitsPerSecond, LAN: c.LAN})
	})
	go func() {
		for packet := range c.packets {
			if c.Write(packet) != nil {
				c.Close()
			}
		}
	}()
	heard := false
	for packet, failure := c.Read(); ; packet, failure = c.Read() {
		if err = failure; err != nil {
			break
		}
		if len(packet) == 0 && !heard { // see turnAway
			d.do(func(core.Clock) { c.refused = true })
			break
		}
		if !heard {
			fmt.Fprintf(config.Log, "Linked to %q at %s\n", c.Peer.Device, c.Address())
		}
		if c.onPacket != nil {
			c.onPacket()
		}
		heard = true
		waited := c.Waited() // before the clock is read, since the process may be stopped between the two
		d.links.receive(ctx, arrival{c, id, packet, radio.Uptime() - waited})
	}
	if c.Close(); errors.Is(err, io.EOF) && heard {
		err = errors.New("the far end has hung up")
	} else if !heard {
		err = errors.New("the far end has hung up at once, as it does on a revoked device, or on a build of another format")
	}
	d.do(func(clock core.Clock) {
		d.takeArrivals(clock)
		d.core.Disconnect(clock, id)
		delete(d.links.open, id)
		close(c.packets)
		err = cmp.Or(c.ended, err)
	})
	if heard && ctx.Err() == nil {
		fmt.Fprintf(config.Log, "The link to %q is down: %v\n", c.Peer.Device, err)
	}
	return err
}

// receive leaves a packet for takeArrivals.
func (ls *links) receive(ctx context.Context, a arrival) {
	select {
	case ls.arrivals <- a:
	case <-ctx.Done():
	}
	select {
	case ls.arrived <- struct{}{}:
	default:
	}
}

// takeArrivals hands over all that wait, for one step. A step goes over every link, so with one for each packet
// a base with hundreds would fall ever further behind.
func (d *Device) takeArrivals(clock core.Clock) {
	for range len(d.links.arrivals) {
		a := <-d.links.arrivals
		a.on.greeted = true
		d.core.ReceiveLate(clock, a.id, a.packet, max(clock.Running-a.cameAt, 0))
	}
}

func (d *Device) followArrivals(ctx context.Context) {
	for {
		select {
		case <-d.links.arrived:
			began, links := time.Now(), 0
			d.do(func(clock core.Clock) {
				d.takeArrivals(clock)
				links = len(d.links.open)
			})
			busy := time.Since(began)
			if busy > tick {
				d.do(func(clock core.Clock) { d.core.Overworked(clock, busy) })
			} else if links > fewLinks {
				nap.For(ctx, min(time.Duration(links)*restPerLink, tick)-busy)
			}
		case <-ctx.Done():
			return
		}
	}
}

// send never waits, since it is called under the lock.
func (ls *links) send(packets []core.Packet) {
	for _, p := range packets {
		switch c := ls.open[p.To]; {
		case c == nil:
		case p.End != nil:
			c.ended, c.refused = errors.New(p.End.Reason), p.End.Refused
			if c.refused && !c.greeted {
				c.turnAway()
			} else {
				c.Close()
			}
		case len(c.packets) == cap(c.packets):
			c.Close()
		default:
			c.greeted = true
			c.packets <- p.Bytes
		}
	}
}

// turnAway sends an empty packet in place of the hello, and lets the far end hang up. To that one, a mere
// close is like a broken path, which it must dial again at once.
func (c *connection) turnAway() {
	c.packets <- nil
	time.AfterFunc(core.RedialWithin, c.Close)
}

// describe adds addresses to the core's links, and those that are dialled in vain.
func (ls *links) describe(known []core.UplinkStatus) (all []LinkStatus) {
	down := slices.Clone(ls.dialled)
	for _, status := range known {
		link, c := LinkStatus{UplinkStatus: status}, ls.open[status.ID]
		at := slices.IndexFunc(down, func(s *LinkStatus) bool {
			return c != nil && c.dialled == s || c == nil && s.Device == status.Device
		})
		if at >= 0 {
			if link.Address, link.Dialled = down[at].Address, true; c == nil {
				link.Problem = down[at].Problem
			}
			down = slices.Delete(down, at, at+1)
		} else if c != nil {
			link.Address, link.Dialled = c.Address(), c.dialled != nil
		} else {
			link.Problem = "it has not dialled again"
		}
		all = append(all, link)
	}
	for _, s := range down {
		all = append(all, *s)
	}
	return all
}

func linkRisks(all []LinkStatus) (risks []string) {
	for _, l := range all {
		switch name := cmp.Or(l.Device, l.Address); {
		case !l.Working && l.LAN: // see LANStatus
		case !l.Working:
			risks = append(risks, fmt.Sprintf("The link to %s is down, so news of that site may be old: %s.", name, cmp.Or(l.Problem, "it is being set up")))
		case l.Behind > 0:
			risks = append(risks, fmt.Sprintf("The link to %s is %.0f s behind. From 40 s on, items that its news may be about are served only with older=ok.", name, l.Behind.Seconds()))
		}
	}
	return risks
}
