package radio

import (
	"net"
	"slices"
	"sync"
	"time"

	"example.com/cairn/internal/model/item"
)

// maxHeardFrames may wait for the node. More are lost.
const maxHeardFrames = 1024

// Inbox gathers what a radio on a real interface has for its node. It is safe for concurrent use.
type Inbox struct {
	ready  chan struct{}
	closed <-chan struct{}

	mu      sync.Mutex
	pending Input
}

// NewInbox returns one whose Receive fails once closed is.
func NewInbox(closed <-chan struct{}) *Inbox {
	return &Inbox{ready: make(chan struct{}, 1), closed: closed}
}

// Update changes what waits for Receive, and wakes it.
func (b *Inbox) Update(change func(*Input)) {
	b.mu.Lock()
	change(&b.pending)
	b.mu.Unlock()
	select {
	case b.ready <- struct{}{}:
	default:
	}
}

// Hear copies a frame that has waited so long in the kernel.
func (b *Inbox) Hear(frame []byte, waited time.Duration) {
	b.Update(func(in *Input) {
		if waited > MaxFrameWait {
			in.Late++
			return
		}
		if len(in.Frames) == 0 {
			in.At = Uptime() - max(waited, 0)
		}
		if len(in.Frames) < maxHeardFrames {
			in.Frames = append(in.Frames, slices.Clone(frame))
		}
	})
}

// Fix passes a position on to the node with its next input.
func (b *Inbox) Fix(place item.Place) {
	b.Update(func(in *Input) { in.HasFix, in.Fix = true, place })
}

// Enqueue puts frames into a radio's queue. Those that find no room have left at once.
func (b *Inbox) Enqueue(queue chan<- []byte, out *Output) {
	for _, frame := range out.Frames {
		select {
		case queue <- frame.Bytes:
		default:
			b.Update(func(in *Input) { in.Left++ })
		}
	}
}

// Receive waits for something to happen, and returns all that has.
func (b *Inbox) Receive() (*Input, error) {
	select {
	case <-b.closed:
		return nil, net.ErrClosed
	case <-b.ready:
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	in := b.pending
	b.pending = Input{}
	if len(in.Frames) == 0 {
		in.At = Uptime()
	}
	return &in, nil
}
