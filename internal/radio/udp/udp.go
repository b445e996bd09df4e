// Package udp carries frames on a real network interface, as link-local IPv6
// multicast. That needs no address plan and no routing.
package udp

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/radio"
	"example.com/cairn/internal/wire"
)

const (
	maxHeardFrames = 1024 // waiting for the node; more are lost

	// meanBackoff is the usual wait for the channel before a frame, as in 802.11b.
	meanBackoff = 360 * time.Microsecond

	reopenEvery = time.Second
)

// ErrUnfit means that the interface is missing, or of a kind that cannot carry frames.
var ErrUnfit = errors.New("the interface cannot be used")

// Radio is a radio.Radio on one interface.
type Radio struct {
	name          string
	bitsPerSecond int
	queue         chan []byte // with the frame on the air, radio.QueueFrames
	ready         chan struct{}
	closed        chan struct{}
	workers       sync.WaitGroup

	mu      sync.Mutex
	pending radio.Input
	fault   error // of the last broadcast
}

// Open starts to hear on the named interface, which may be down for now.
func Open(name string, bitsPerSecond int) (*Radio, error) {
	iface, err := net.InterfaceByName(name)
	if err != nil {
		return nil, fmt.Errorf("%w: %q (%w); \"ip link\" lists them", ErrUnfit, name, err)
	}
	s, err := openSocket(iface)
	if err != nil {
		return nil, err
	}
	r := newRadio(name, bitsPerSecond)
	r.workers.Go(func() { r.run(s) })
	return r, nil
}

func newRadio(name string, bitsPerSecond int) *Radio {
	return &Radio{
		name: name, bitsPerSecond: bitsPerSecond,
		queue: make(chan []byte, radio.QueueFrames-1), ready: make(chan struct{}, 1), closed: make(chan struct{}),
	}
}

// run owns the socket. An adapter that is unplugged comes back as a new
// interface of the same name, and needs a new socket.
func (r *Radio) run(s *socket) {
	listen := func(s *socket) { r.workers.Go(func() { s.hear(r.heard) }) }
	listen(s)
	var looked time.Time
	r.transmit(func(frame []byte) error {
		err := s.broadcast(frame)
		if err == nil || time.Since(looked) < reopenEvery {
			return err
		}
		looked = time.Now()
		iface, lookErr := net.InterfaceByName(r.name)
		if lookErr != nil || iface.Index == s.interfaceIndex {
			return err
		}
		fresh, openErr := openSocket(iface)
		if openErr != nil {
			return openErr
		}
		s.Close()
		s = fresh
		listen(s)
		return s.broadcast(frame)
	})
	s.Close()
}

// transmit broadcasts the queue no faster than the bit rate, until Close.
func (r *Radio) transmit(broadcast func([]byte) error) {
	var free time.Time // when the last frame is off the air
	for {
		select {
		case <-r.closed:
			return
		case frame := <-r.queue:
			if free.IsZero() {
				free = time.Now()
			}
			err := broadcast(frame)
			// Counting from the last frame's end keeps late timers from lowering the rate,
			// and the floor keeps a stall from being made up in a burst.
			airtime := r.airtime(len(frame))
			free = free.Add(airtime)
			if time.Since(free) > airtime {
				free = time.Now()
			}
			time.Sleep(time.Until(free))
			if len(r.queue) == 0 {
				free = time.Time{}
			}
			r.update(func() { r.pending.Left, r.fault = r.pending.Left+1, err })
		}
	}
}

func (r *Radio) airtime(frameBytes int) time.Duration {
	return meanBackoff + wire.Airtime(frameBytes, r.bitsPerSecond)
}

// update changes what waits for Receive, and wakes it.
func (r *Radio) update(change func()) {
	r.mu.Lock()
	change()
	r.mu.Unlock()
	select {
	case r.ready <- struct{}{}:
	default:
	}
}

func (r *Radio) heard(frame []byte, waited time.Duration) {
	if waited > radio.MaxFrameWait {
		r.update(func() { r.pending.Late++ })
		return
	}
	r.update(func() {
		if len(r.pending.Frames) == 0 {
			r.pending.At = radio.Uptime() - max(waited, 0)
		}
		if len(r.pending.Frames) < maxHeardFrames {
			r.pending.Frames = append(r.pending.Frames, slices.Clone(frame))
		}
	})
}

// Fix passes a position on to the node with its next input.
func (r *Radio) Fix(place item.Place) {
	r.update(func() { r.pending.HasFix, r.pending.Fix = true, place })
}

// Receive waits for something to happen, and returns all that has.
func (r *Radio) Receive() (*radio.Input, error) {
	select {
	case <-r.closed:
		return nil, net.ErrClosed
	case <-r.ready:
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	in := r.pending
	r.pending = radio.Input{}
	if len(in.Frames) == 0 {
		in.At = radio.Uptime()
	}
	return &in, nil
}

// Send queues the frames that there is room for.
func (r *Radio) Send(out *radio.Output) error {
	for _, frame := range out.Frames {
		select {
		case r.queue <- frame.Bytes:
		default:
			r.update(func() { r.pending.Left++ })
		}
	}
	return nil
}

// Problems says why the last frame could not be sent, if it could not.
func (r *Radio) Problems() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.fault == nil:
		return nil
	case errors.Is(r.fault, syscall.ENETUNREACH), errors.Is(r.fault, syscall.ENETDOWN), errors.Is(r.fault, syscall.EADDRNOTAVAIL):
		return []string{fmt.Sprintf("Interface %s cannot send: it is down, has no carrier or has IPv6 switched off.", r.name)}
	}
	return []string{fmt.Sprintf("Interface %s cannot send: %v.", r.name, r.fault)}
}

// Close stops the radio. It must be called once.
func (r *Radio) Close() error {
	close(r.closed)
	r.workers.Wait()
	return nil
}
