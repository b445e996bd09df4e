package api

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

// clientConn is a client's connection as net/http sees it. It lies above any TLS, and hides that, so that it can change what is written.
type clientConn struct {
	net.Conn
	socket   *socket
	incident string
	// handled is set from when a handler has a request until the connection is idle again.
	handled, multiplexed atomic.Bool
	probe                probe
	parsed               atomic.Pointer[batch] // of the last bytes that net/http has taken to parse

	number    uint64        // tells it from the process's other connections
	lastWrite time.Duration // when its last write arrived. Only HTTP/1 has one, and its handlers never overlap
}

var accepted atomic.Uint64

type clientListener struct {
	net.Listener
	incident string
}

func (l clientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	below := conn
	if secured, ok := conn.(*tls.Conn); ok {
		below = secured.NetConn()
	}
	return &clientConn{Conn: conn, socket: below.(*socket), incident: l.incident, number: accepted.Add(1)}, nil
}

func (c *clientConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && len(p) > 1 { // with one byte it only watches for a hang-up, while earlier requests may wait in its buffer
		c.parsed.Store(c.socket.lastRead())
	}
	c.refuseUnsecured(err)
	return n, err
}

func (c *clientConn) Write(p []byte) (int, error) {
	switch {
	case c.multiplexed.Load():
		n, err := c.Conn.Write(p)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			c.socket.drop() // net/http would wait anew if the kernel has merely buffered some of it
		}
		return n, err
	case c.handled.Load():
		return c.probe.answer(c.Conn, p)
	}
	return c.writeUnhandled(p)
}

// CloseWrite lets a client that is still sending read its refusal.
func (c *clientConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// conn returns nil for a request that has not come through Serve.
func (r request) conn() *clientConn {
	conn, _ := r.Context().Value(connKey{}).(*clientConn)
	return conn
}

// attending has a request go on for as long as its client is there and makes progress, or until serving ends.
func attending(serving context.Context, handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		conn := request{Request: r}.conn()
		conn.handled.Store(true)
		if r.ProtoMajor > 1 {
			conn.multiplexed.Store(true)
			serveStream(handler, w, r)
			return
		}
		_ = conn.SetWriteDeadline(time.Now().Add(stallTimeout)) // which the socket counts from each write
		ctx, end := conn.untilHangUp(r.Context())
		defer end()
		defer context.AfterFunc(serving, end)()
		handler.ServeHTTP(w, r.WithContext(ctx))
	}
}
