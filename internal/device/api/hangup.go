package api

import (
	"bytes"
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/device/nap"
)

// A client that has hung up looks like one that has only closed its sending side (RFC 9112, 9.6), until
// it is sent something: its machine then resets the connection. Any answer of HTTP/1 begins with the same
// bytes, so those are sent ahead, one at a time, and no client sees anything but its answer.
const answerStart = "HTTP/1."

// How long a reset may take to come: on this machine, and at most.
const firstLook, lastLook = 5 * time.Millisecond, time.Second

// probe keeps count of the bytes of an answer that have been sent ahead.
type probe struct {
	mu    sync.Mutex
	due   bool // a request has had no part of its final answer
	ahead int
}

func (p *probe) expectAnswer() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.due = true
}

func (p *probe) send(conn io.Writer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.due && p.ahead < len(answerStart) {
		n, _ := conn.Write([]byte{answerStart[p.ahead]}) // the socket's state shows a failure
		p.ahead += n
	}
}

// answer writes a part of an answer, less what has been sent ahead.
func (p *probe) answer(conn io.Writer, part []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	sent := min(p.ahead, len(part))
	p.ahead, p.due = p.ahead-sent, p.due && bytes.HasPrefix(part, []byte("HTTP/1.1 100 "))
	n, err := conn.Write(part[sent:])
	return sent + n, err
}

type inputEndKey struct{}

// untilHangUp stands in for the context of an HTTP/1 request, which net/http ends as soon as the client's input does.
func (c *clientConn) untilHangUp(input context.Context) (context.Context, context.CancelFunc) {
	c.probe.expectAnswer()
	ctx, end := context.WithCancel(context.WithValue(context.WithoutCancel(input), inputEndKey{}, input.Done()))
	stop := context.AfterFunc(input, func() {
		defer end()
		for look := firstLook; c.socket.state() != unix.BPF_TCP_CLOSE && ctx.Err() == nil; look = min(4*look, lastLook) {
			c.probe.send(c.Conn)
			nap.For(ctx, look)
		}
	})
	return ctx, func() { stop(); end() }
}

// inputEnd is closed once the client sends no more. An answer that has begun must then write something to learn whether it has gone.
func (r request) inputEnd() <-chan struct{} {
	end, _ := r.Context().Value(inputEndKey{}).(<-chan struct{})
	return end
}

// hasHungUp reports whether the client has gone. It asks the kernel, since the request's context ends only a moment later.
func (r request) hasHungUp() bool {
	ctx, conn := r.Context(), r.conn()
	if conn == nil {
		return ctx.Err() != nil
	}
	socket := conn.socket
	if conn.multiplexed.Load() {
		socket.awaitBacklog(ctx) // its cancellation may be among those frames
		return ctx.Err() != nil || socket.state() != unix.BPF_TCP_ESTABLISHED
	}
	if socket.state() == unix.BPF_TCP_CLOSE_WAIT {
		conn.probe.send(conn.Conn)
	}
	ctx, stop := context.WithTimeout(ctx, stallTimeout)
	defer stop()
	for socket.queued(unix.SIOCOUTQ) > 0 && socket.state() == unix.BPF_TCP_CLOSE_WAIT && ctx.Err() == nil {
		nap.For(ctx, firstLook)
	}
	return ctx.Err() != nil || socket.state() == unix.BPF_TCP_CLOSE
}
