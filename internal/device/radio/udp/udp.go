// Package udp carries frames on a real network interface, as link-local IPv6
// multicast. That needs no address plan and no routing.
package udp

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cairn/internal/device/radio"
)

const (
	lookEvery      = time.Second
	readStackEvery = 5 * time.Second // a driver may ask its firmware about each station
	// firstPatience is how long the kernel may hold a frame before the next is sent after it. Linux releases a multicast
	// frame that it has held through a Wi-Fi scan only when another follows. The wait doubles, up to stalledAfter, while
	// frames go on being held, so that they do not pile up in front of a channel that is only very busy.
	firstPatience = 500 * time.Millisecond
)

// Radio is a radio.Radio on one interface.
type Radio struct {
	*radio.Inbox
	name          string
	bitsPerSecond int
	queue         chan []byte // with the frame on the air, radio.QueueFrames
	closed        chan struct{}
	workers       sync.WaitGroup
	socket        atomic.Pointer[socket]
	changes       *os.File // of any interface

	mu        sync.Mutex
	traffic   traffic
	hopLimits hopLimitsHeard
	problems  []string
}

// Open starts to hear on the named interface, which may be down or not set up for now. It never sends faster than bitsPerSecond.
func Open(name string, bitsPerSecond int) (*Radio, error) {
	iface, err := net.InterfaceByName(name)
	if err != nil {
		return nil, fmt.Errorf("%w: %q (%w); \"ip link\" lists them", radio.ErrUnfit, name, err)
	}
	r := newRadio(name, bitsPerSecond)
	if r.changes, err = subscribe(); err != nil {
		return nil, err
	}
	if err := r.attach(iface); err != nil {
		return nil, errors.Join(err, r.changes.Close())
	}
	r.workers.Go(r.watch)
	r.workers.Go(func() {
		r.transmit(func(frame []byte, patience time.Duration) error { return r.socket.Load().broadcast(frame, patience) })
	})
	return r, nil
}

func newRadio(name string, bitsPerSecond int) *Radio {
	closed := make(chan struct{})
	return &Radio{
		name: name, bitsPerSecond: bitsPerSecond, traffic: traffic{rate: bitsPerSecond}, hopLimits: hopLimitsHeard{},
		queue: make(chan []byte, radio.QueueFrames-1), closed: closed, Inbox: radio.NewInbox(closed),
	}
}

func (r *Radio) attach(iface *net.Interface) error {
	s, err := openSocket(iface)
	if err != nil {
		return err
	}
	if old := r.socket.Swap(s); old != nil {
		old.close()
	}
	r.workers.Go(func() { s.hear(r.heard) })
	return nil
}

// watch looks at the interface after each change and each second, until Close. That can block while a driver
// is busy, so Problems only reads what it found.
func (r *Radio) watch() {
	defer func() { r.socket.Load().close() }()
	var stacked stack
	var stackedAt time.Time
	for d := (diagnosis{name: r.name}); ; {
		state := readInterface(r.name)
		if time.Since(stackedAt) >= readStackEvery {
			stacked, stackedAt = readStack(r.name), time.Now()
		}
		state.stack = stacked
		if state.Interface != nil && state.Index != r.socket.Load().iface.Index {
			// An adapter that was unplugged comes back as a new interface of the same name.
			state.unusable = r.attach(state.Interface)
		}
		r.mu.Lock()
		r.problems = d.look(time.Now(), state, r.traffic)
		r.mu.Unlock()
		closed := r.changes.SetReadDeadline(time.Now().Add(lookEvery))
		if closed != nil {
			return
		}
		r.changes.Read(make([]byte, 1)) // any message or error is a reason to look
	}
}

// transmit broadcasts the queue until Close. The kernel gets one frame at a time, so that the rest wait where the
// node can count them. A frame has left once the kernel has released it or held it too long, but never faster
// than the bit rate allows.
func (r *Radio) transmit(broadcast func(frame []byte, patience time.Duration) error) {
	gauge, patience := newGauge(r.bitsPerSecond), firstPatience
	var free time.Time // when the last frame was off the air; zero after an empty queue
	for {
		var frame []byte
		select {
		case <-r.closed:
			return
		case frame = <-r.queue:
		}
		began := time.Now()
		r.mu.Lock()
		heardBefore, rate := r.traffic.heard, r.traffic.rate
		r.traffic.heldSince = cmp.Or(r.traffic.heldSince, began)
		r.mu.Unlock()

		err := broadcast(frame, patience)
		if patience = min(2*patience, stalledAfter); err != errHeld {
			patience = firstPatience
		}
		d := departure{at: began, bytes: len(frame), took: time.Since(began), followed: !free.IsZero()}
		if !d.followed {
			free = began
		}
		// Counting from the last frame's end keeps late timers from lowering the rate,
		// and the floor keeps a stall from being made up in a burst.
		least := airtime(len(frame), r.bitsPerSecond)
		if free = free.Add(least); time.Since(free) > least {
			free = time.Now()
		}
		time.Sleep(time.Until(free))
		if len(r.queue) == 0 {
			free = time.Time{}
		}
		r.mu.Lock()
		r.Update(func(in *radio.Input) {
			in.Left++
			r.traffic.noteSend(err)
			if d.overtaken = r.traffic.heard != heardBefore; err == nil && gauge.note(d) != rate {
				in.Rate, r.traffic.rate = gauge.rate, gauge.rate
			}
		})
		r.mu.Unlock()
	}
}

func (r *Radio) heard(a arrival) {
	r.mu.Lock()
	r.traffic.noteArrival(len(a.frame), r.hopLimits.missed(a))
	r.mu.Unlock()
	r.Hear(a.frame, a.waited)
}

// Send queues the frames that there is room for.
func (r *Radio) Send(out *radio.Output) error {
	r.Enqueue(r.queue, out)
	return nil
}

// Problems says what was wrong with the interface at the last look.
func (r *Radio) Problems() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.problems
}

// Close stops the radio. It must be called once.
func (r *Radio) Close() error {
	close(r.closed)
	r.changes.Close()
	r.workers.Wait()
	return nil
}
