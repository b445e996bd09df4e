// Package mesh is a virtual radio, for a network that routes by itself: a closed mesh, an access point or a hotspot.
// Such a network floods each broadcast, or sends it slowly. So each frame goes by unicast to a few chosen neighbours.
package mesh

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/device/mesh/overlay"
	"example.com/cairn/internal/device/nap"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/wire"
)

const (
	lookEvery    = time.Second
	resolveEvery = 10 * time.Second
)

// Config describes a virtual radio.
type Config struct {
	Interface     string
	Seeds         []string // hosts, for a network that passes no multicast
	BitsPerSecond int      // the most that it sends, counting each frame once
	Identity      *identity.Identity
	Standing      func() core.Standing
}

// Radio is a radio.Radio on a routed network.
type Radio struct {
	*radio.Inbox
	config  Config
	queue   chan []byte // with the frame that is leaving, radio.QueueFrames
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu      sync.Mutex
	overlay *overlay.Overlay
	network network // nil once it is closed
	seeds   map[string][]netip.Addr
	seen    observations
}

// network carries a Radio's packets. All its methods but look are called under the radio's lock.
type network interface {
	// look notes the state of the interface in the radio's observations.
	look()
	send(lane overlay.Lane, to netip.Addr, packet []byte) error
	// keep lets go of what it holds for other lanes.
	keep(used func(overlay.Lane) bool)
	close()
}

// Open starts to look for other devices on an interface, which may be down or have no address for now.
func Open(config Config) (*Radio, error) {
	iface, err := net.InterfaceByName(config.Interface)
	if err != nil {
		return nil, fmt.Errorf("%w: %q (%w); \"ip link\" lists them", radio.ErrUnfit, config.Interface, err)
	}
	r, ctx := newRadio(config)
	s := &sockets{radio: r, outlets: map[overlay.Lane]*discovery.Socket{}}
	if err := s.attach(iface); err != nil {
		r.stop()
		return nil, err
	}
	r.start(ctx, s)
	return r, nil
}

// newRadio also returns a context that ends when the radio is stopped.
func newRadio(config Config) (*Radio, context.Context) {
	r := &Radio{config: config, queue: make(chan []byte, radio.QueueFrames-1), seeds: map[string][]netip.Addr{}}
	r.overlay = overlay.New(overlay.Config{
		Device: config.Identity.DeviceID, FirstKey: config.Identity.RadioKey, Ceiling: config.BitsPerSecond,
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Send: r.send,
	}, radio.Uptime())
	ctx, stop := context.WithCancel(context.Background())
	r.Inbox, r.stop, r.seen = radio.NewInbox(ctx.Done()), stop, observations{name: config.Interface, ceiling: config.BitsPerSecond, unresolved: map[string]error{}}
	return r, ctx
}

func (r *Radio) start(ctx context.Context, n network) {
	r.mu.Lock()
	r.network = n
	r.mu.Unlock()
	n.look()
	r.workers.Go(func() { r.run(ctx) })
	r.workers.Go(func() { r.transmit(ctx) })
	for _, host := range r.config.Seeds {
		r.workers.Go(func() { r.resolve(ctx, host) })
	}
}

func (r *Radio) resolve(ctx context.Context, host string) {
	for ctx.Err() == nil {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		r.mu.Lock()
		if r.seen.unresolved[host] = err; err == nil { // a name server may be on the far side of a split
			r.seeds[host] = nil
			for _, ip := range found {
				r.seeds[host] = append(r.seeds[host], ip.Unmap().WithZone(""))
			}
		}
		r.mu.Unlock()
		nap.For(ctx, resolveEvery)
	}
}

// run steps the overlay, and tells the node of its group and its rate.
func (r *Radio) run(ctx context.Context) {
	var told overlay.State
	for lookedAt := time.Now(); ctx.Err() == nil; nap.For(ctx, overlay.StepEvery) {
		if time.Since(lookedAt) >= lookEvery {
			lookedAt = time.Now()
			r.network.look()
		}
		state := r.step(r.config.Standing())
		if r.overlay.IsNews(state, told) {
			told = state
			r.Update(func(in *radio.Input) {
				in.Rate, in.Group, in.HearsPart, in.Apart = state.Rate, state.Cell, state.HearsPart, state.Apart
			})
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.network.close()
	r.network = nil
}

func (r *Radio) step(s core.Standing) overlay.State {
	r.mu.Lock()
	defer r.mu.Unlock()
	seeds := slices.Concat(slices.Collect(maps.Values(r.seeds))...)
	r.seen.revoked = s.Revoked
	r.overlay.Step(radio.Uptime(), overlay.Standing{Address: r.seen.address, Networks: r.seen.networks, Seeds: seeds, Key: s.RadioKey, Crew: s.Crew, Sought: s.Sought, Place: s.Place})
	r.network.keep(r.overlay.Uses)
	r.seen.note(radio.Uptime(), r.overlay.State())
	return r.seen.State
}

// send is called under the lock. A revoked device keeps silent, or it would for ever be a guest in the place of one that needs the new key.
func (r *Radio) send(lane overlay.Lane, to netip.Addr, packet []byte) {
	if r.network != nil && !r.seen.revoked {
		r.seen.noteSend(radio.Uptime(), r.network.send(lane, to, packet))
	}
}

func (r *Radio) hear(packet []byte, waited time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !discovery.IsEnvelope(packet) {
		if frame := r.overlay.Frame(packet); frame != nil {
			r.Hear(frame, waited)
		}
		return
	}
	before := r.overlay.Dropped
	if r.overlay.Hear(radio.Uptime(), packet); r.overlay.Dropped > before {
		r.Update(func(in *radio.Input) { in.Forged++ })
	}
}

// transmit lets the queue out at the pace, so that frames wait where the node can count them, and not in the network.
func (r *Radio) transmit(ctx context.Context) {
	for free := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case frame := <-r.queue:
			r.mu.Lock()
			takes := wire.Airtime(len(frame), r.overlay.Broadcast(radio.Uptime(), frame))
			r.mu.Unlock()
			// Counting from the last frame's end keeps late timers from lowering the pace. A pause is not made up for.
			if free = free.Add(takes); time.Since(free) > takes {
				free = time.Now().Add(takes)
			}
			time.Sleep(time.Until(free))
			r.Update(func(in *radio.Input) { in.Left++ })
		}
	}
}

// Send queues the frames that there is room for.
func (r *Radio) Send(out *radio.Output) error {
	r.Enqueue(r.queue, out)
	return nil
}

// Problems says what is wrong with the interface or the network.
func (r *Radio) Problems() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.seen.problems(radio.Uptime())
}

// Close stops the radio.
func (r *Radio) Close() error {
	r.stop()
	r.workers.Wait()
	return nil
}
