package emu

import (
	"context"
	"net"
	"sync"
	"time"

	"example.com/cairn/internal/device/nap"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/loopback"
)

const (
	// A path looks this often whether its outage has ended.
	outagePoll = 50 * time.Millisecond
	// It queues so many reads, as a modem does. The rest waits in the sockets.
	pathQueue, pathRead = 1024, 16 << 10
)

// path is one of the scenario's links over IP: a relay on loopback that gives the nodes' own TLS its rate, delay and outages.
// Between two parts each has one, which plays its own device's outages. The dialler's plays the rate and delay.
type path struct {
	scenario.Link
	part     *part
	number   int
	a, b     *device // nil if it is another part's
	listener net.Listener
}

// openPaths starts the relays. The function, which is never nil, ends them.
func (p *part) openPaths(ctx context.Context) (closeAll func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	closeAll = func() {
		cancel()
		for _, d := range p.devices {
			if d.linkPort != nil {
				d.linkPort.Release()
			}
		}
	}
	for number, l := range p.district.Links {
		relay := &path{Link: l, part: p, number: number, a: p.device(l.A), b: p.device(l.B)}
		if relay.b != nil && relay.b.linkPort == nil {
			port, err := loopback.Reserve(0)
			if err != nil {
				return closeAll, err
			}
			relay.b.linkPort = &port
		}
		if relay.a == nil {
			if relay.b != nil {
				go relay.answer(ctx)
			}
			continue
		}
		if relay.listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			return closeAll, err
		}
		context.AfterFunc(ctx, func() { relay.listener.Close() })
		p.paths = append(p.paths, relay)
		go relay.accept(ctx)
	}
	return closeAll, nil
}

// linkFlags returns a node's options for its links.
func (d *device) linkFlags() (flags []string) {
	if d.linkPort != nil {
		flags = append(flags, "--link-listen", d.linkPort.Address())
	}
	for _, relay := range d.part.paths {
		if relay.a == d {
			flags = append(flags, "--link", relay.listener.Addr().String())
		}
	}
	if d.part.Scenario.Device(d.number).NoRadio {
		flags = append(flags, "--no-radio")
	}
	return flags
}

func (p *path) accept(ctx context.Context) {
	for {
		caller, err := p.listener.Accept()
		if err != nil {
			return
		}
		go p.relay(ctx, caller)
	}
}

// answer takes the calls that come through the hub.
func (p *path) answer(ctx context.Context) {
	for ctx.Err() == nil {
		if caller, err := p.part.throughHub(ctx, pathEnd{p.number, true}); err == nil {
			go p.relay(ctx, caller)
		} else {
			nap.For(ctx, joinRetry)
		}
	}
}

func (p *path) relay(ctx context.Context, caller net.Conn) {
	defer caller.Close()
	if !p.awaitWorking(ctx) {
		return
	}
	// If that device is stopped, the caller tries again.
	if called, err := p.call(ctx); err == nil {
		bothWays(ctx, caller, called, p.carry)
	}
}

func (p *path) call(ctx context.Context) (net.Conn, error) {
	if p.b == nil {
		return p.part.throughHub(ctx, pathEnd{Link: p.number})
	}
	return net.Dial("tcp", p.b.linkPort.Address())
}

// bothWays carries between two connections until either way has ended, and closes them.
func bothWays(ctx context.Context, a, b net.Conn, carry func(ctx context.Context, to, from net.Conn)) {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { a.Close(); b.Close() })
	var ways sync.WaitGroup
	ways.Go(func() { carry(ctx, a, b); cancel() })
	ways.Go(func() { carry(ctx, b, a); cancel() })
	ways.Wait()
}

// awaitWorking also waits for time 0, as the air does. Before it the seeded items have yet to be saved: a link
// would pass them on as new, and their ages would be too high for good.
func (p *path) awaitWorking(ctx context.Context) bool {
	for p.part.clock.now() < 0 || p.a != nil && p.a.unlinked.Load() || p.b != nil && p.b.unlinked.Load() {
		if !nap.For(ctx, outagePoll) {
			return false
		}
	}
	return true
}

// carry copies one way, until that ends.
func (p *path) carry(ctx context.Context, to, from net.Conn) {
	type parcel struct {
		due   time.Time
		bytes []byte
	}
	parcels := make(chan parcel, pathQueue)
	go func() {
		defer close(parcels)
		for freeAt, buffer := time.Now(), make([]byte, pathRead); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			freeAt = time.Now().Add(max(time.Until(freeAt), 0) + time.Duration(district.OnPath(n))*8*time.Second/time.Duration(p.BitsPerS))
			select {
			case parcels <- parcel{freeAt.Add(p.RoundTrip / 2), append([]byte(nil), buffer[:n]...)}:
			case <-ctx.Done():
				return
			}
		}
	}()
	for next := range parcels {
		if p.a != nil && !nap.For(ctx, time.Until(next.due)) || !p.awaitWorking(ctx) {
			return
		}
		if _, err := to.Write(next.bytes); err != nil {
			return
		}
	}
	p.awaitWorking(ctx) // nor does the word that an end has closed cross an outage
}
