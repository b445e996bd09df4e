package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/device/lan"
	"example.com/cairn/internal/device/lan/announce"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/device/tunnel"
	"example.com/cairn/internal/model/item"
)

// LAN is the network on which a device looks for a base, or is one.
type LAN struct {
	Interface string     // empty for none
	Self      lan.Member // Link fills in its ID
	Only      bool       // the listener is for this network alone
}

// LANStatus describes it.
type LANStatus struct {
	Interface string
	Address   discovery.Address
	IsBase    bool
	Base      string // that it is linked to
	Serves    int    // devices that are linked to this one
	Problem   string // why it is linked to no base, unless it is one and hears no better
	Failing   bool   // a base is heard, so that is not just being away from camp
}

// camp keeps a device linked to the best base that it hears. Its lock is never held while the device's is taken.
type camp struct {
	config        LAN
	station       *announce.Station
	stopAnswering func()        // on the last interface; only the station calls it
	fullUntil     time.Duration // the device's lock guards it

	mu        sync.Mutex
	finder    lan.Finder
	calls     map[lan.Base]*call // being dialled, or linked
	failure   string             // of the last call
	failedAt  time.Duration
	dropped   uint64
	droppedAt time.Duration
}

type call struct {
	end      context.CancelFunc
	answered bool // by the base's hello
}

// twinPause renews the proof of a twin long before that lapses.
const twinPause = 5 * time.Second

// fullFor keeps a disk that is just at its limit from making and ending a camp's links again and again.
const fullFor = time.Minute

var errNoFamily = errors.New("one of the two has only IPv4 there, and the other only IPv6")

// newCamp's station dials the chosen base whenever it hears any.
func (d *Device) newCamp(ctx context.Context, config Links, endpoint *tunnel.Endpoint, workers *sync.WaitGroup) *camp {
	config.LAN.Self.ID = d.identity.DeviceID
	c := &camp{config: config.LAN, finder: lan.Finder{Self: config.LAN.Self}, calls: map[lan.Base]*call{}, stopAnswering: func() {}}
	var listens netip.AddrPort
	if config.Listener != nil {
		listens = config.Listener.Addr().(*net.TCPAddr).AddrPort()
	}
	c.station = announce.New(announce.Config{
		Interface: config.LAN.Interface, FirstKey: d.identity.RadioKey, Self: config.LAN.Self, Listens: listens, Dropped: c.drop,
		State: func() lan.State { return d.stateAsBase(c) },
		Heard: func(heard lan.Base, its lan.State) {
			for base, ctx := range c.hear(ctx, heard, its, d.stateAsBase(c)) {
				workers.Go(func() { d.callBase(ctx, config, endpoint, c, base) })
			}
		},
		Attached: func() {
			if c.stopAnswering(); config.Listener == nil || !config.LAN.Self.IsBase() {
				return
			}
			// Without this listener, calls are still answered wherever the routing table leads back to the LAN.
			if listener, err := tunnel.ListenBeside(config.Listener, config.LAN.Interface); err == nil {
				c.stopAnswering = func() { listener.Close() }
				workers.Go(func() { d.answerCalls(ctx, config, endpoint, listener, c, workers) })
			}
		},
	})
	return c
}

func (c *camp) drop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropped, c.droppedAt = c.dropped+1, radio.Uptime()
}

// hear returns the bases to call, each with its call's context. Other calls end only once the first choice has answered,
// so an announcement that leads nowhere breaks no link.
func (c *camp) hear(ctx context.Context, heard lan.Base, its, own lan.State) map[lan.Base]context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.finder.State = own
	c.finder.Hear(radio.Uptime(), heard)
	c.finder.HearState(radio.Uptime(), heard, its)
	chosen, fresh := c.finder.Choices(radio.Uptime()), map[lan.Base]context.Context{}
	for _, base := range chosen {
		if c.calls[base] == nil {
			ctx, end := context.WithCancel(ctx)
			c.calls[base], fresh[base] = &call{end: end}, ctx
		}
	}
	for base, other := range c.calls {
		if len(chosen) > 0 && c.calls[chosen[0]].answered && !slices.Contains(chosen, base) {
			other.end()
		}
	}
	return fresh
}

func (d *Device) stateAsBase(c *camp) lan.State {
	return look(d, func(clock core.Clock) lan.State {
		if !d.core.HasDiskRoom() {
			c.fullUntil = clock.Running + fullFor
		}
		return lan.State{RevokedKeys: d.core.RevokedKeys(), Full: clock.Running < c.fullUntil, AllSites: item.IsBase(d.identity.Device)}
	})
}

func (d *Device) callBase(ctx context.Context, config Links, endpoint *tunnel.Endpoint, c *camp, base lan.Base) {
	conn := &connection{dialled: &LinkStatus{}, onPacket: func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.calls[base].answered = true
		c.finder.HearLink(radio.Uptime(), base)
	}}
	err := errNoFamily
	if base.At.IsValid() {
		var raw net.Conn
		farEnd := tunnel.NewFarEnd(base.At.String())
		farEnd.Interface = c.config.Interface
		if raw, err = farEnd.Dial(ctx, false); err == nil {
			conn.Conn, err = d.shake(ctx, raw, endpoint.CallBase)
		}
	}
	if err == nil && item.IDOf(conn.Peer.Device) != base.ID {
		d.do(func(core.Clock) { d.core.Shaking(-1) })
		conn.Close()
		err = fmt.Errorf("%s has answered in its place", conn.Peer.Device)
	} else if err == nil {
		err = d.converse(ctx, config, conn)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if ctx.Err() == nil {
		c.failure, c.failedAt = err.Error(), radio.Uptime()
		pause := conn.pauseAfter(err)
		if base.ID == c.config.Self.ID {
			pause = min(pause, twinPause)
		}
		c.finder.Rest(base, c.failedAt+pause)
	}
	c.calls[base].end()
	delete(c.calls, base)
}

// admits reports whether a call has come to an address at which links are taken.
func (c *camp) admits(raw net.Conn) bool {
	if c == nil || !c.config.Only {
		return true
	}
	own, _ := c.station.State()
	return own.Has(raw.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap().WithZone(""))
}

func (c *camp) drops() uint64 {
	if c == nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.dropped
}

func (c *camp) describe(now time.Duration, links []LinkStatus) *LANStatus {
	if c == nil {
		return nil
	}
	networks, problem := c.station.State()
	s := &LANStatus{Interface: c.config.Interface, Address: networks.First(), IsBase: c.config.Self.IsBase()}
	for _, l := range links {
		if l.LAN && l.Working && l.Dialled {
			s.Base = l.Device
		} else if l.LAN && l.Working {
			s.Serves++
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch heard := c.finder.Hears(now); {
	case problem != nil:
		s.Problem = problem.Error()
	case s.Base != "":
	case heard && c.failure != "" && now < c.failedAt+2*refusedPause:
		s.Problem, s.Failing = "a base is heard, but the link to it fails: "+c.failure, true
	case heard:
		s.Problem = "a base is heard, and is being dialled"
	case s.IsBase:
	case c.dropped > 0 && now < c.droppedAt+heardLately:
		s.Problem = "announcements are heard, but none is of this incident"
	default:
		s.Problem = "no base is heard"
	}
	return s
}

// risks are none for a device that is just away from camp.
func (s *LANStatus) risks() []string {
	if s == nil || !s.Failing {
		return nil
	}
	return []string{fmt.Sprintf("On %s %s.", s.Interface, s.Problem)}
}
