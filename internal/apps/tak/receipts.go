package tak

import (
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// promptAck is the longest that a client's TCP takes to acknowledge what has reached it at the first try.
	promptAck = time.Second
	ackEvery  = 50 * time.Millisecond // between two looks at what is not acknowledged yet
)

// receipts tells what has reached a client. The stream has none, and a write succeeds long after a phone has gone, so they are TCP's.
type receipts struct {
	socket *net.TCPConn

	mu      sync.Mutex
	awaited []*receipt
	look    *time.Timer
	heard   time.Time // when the client's program last proved to be alive
	isEnded bool      // by this side, after which its end proves nothing
}

// receipt is for all that was sent up to some moment. Its receipts guard it.
type receipt struct {
	bytes   uint64
	sent    time.Time
	reached time.Time // zero until that is known
}

// expect returns a receipt for all that has been sent, and for so many bytes that are about to be.
func (all *receipts) expect(more int) *receipt {
	all.mu.Lock()
	defer all.mu.Unlock()
	_, written := bytesOf(all.socket)
	r := &receipt{bytes: written + uint64(more), sent: time.Now()}
	all.awaited = append(all.awaited, r)
	return r
}

// sent is told once those bytes have been written, since TLS adds to them.
func (all *receipts) sent(r *receipt) {
	all.mu.Lock()
	defer all.mu.Unlock()
	_, written := bytesOf(all.socket)
	r.bytes = max(r.bytes, written)
	all.collect()
}

func (all *receipts) collect() {
	if len(all.awaited) == 0 {
		return
	}
	acknowledged, _ := bytesOf(all.socket)
	all.awaited = slices.DeleteFunc(all.awaited, func(r *receipt) bool {
		if r.bytes > acknowledged {
			return false
		}
		if r.reached = time.Now(); r.reached.Sub(r.sent) < promptAck {
			r.reached = r.sent
		}
		return true
	})
	if len(all.awaited) > 0 && all.look == nil && !all.isEnded {
		all.look = time.AfterFunc(ackEvery, func() {
			all.mu.Lock()
			defer all.mu.Unlock()
			all.look = nil
			all.collect()
		})
	}
}

// reached returns the zero time unless the client's program has lived to read what its TCP took.
func (all *receipts) reached(r *receipt) time.Time {
	all.mu.Lock()
	defer all.mu.Unlock()
	if r == nil || r.reached.After(all.heard) {
		return time.Time{}
	}
	return r.reached
}

func (all *receipts) end() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.isEnded = true
}

// Read takes the client's hanging up for a sign of life too: one that leaves anything unread sends a reset instead.
func (c *session) Read(p []byte) (int, error) {
	n, err := c.receive(p)
	all := &c.receipts
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.collect(); !all.isEnded && (err == nil || err == io.EOF) {
		all.heard = time.Now()
	}
	return n, err
}
