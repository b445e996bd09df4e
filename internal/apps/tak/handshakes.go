package tak

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
)

// maxHandshakes is how many connections may be yet to show a certificate. The oldest makes room for the next.
const maxHandshakes = 2 * maxSessions

// tlsListener gives a connection only once its handshake has ended, so that idle strangers take no client's place.
// If that has failed, the first read says why. Its type tells which scheme its URLs have.
type tlsListener struct {
	net.Listener
	ended chan accepted
	close context.CancelFunc
	open  context.Context

	mu      sync.Mutex
	shaking []net.Conn
}

type accepted struct {
	conn net.Conn
	err  error
}

func newTLSListener(listener net.Listener) *tlsListener {
	l := &tlsListener{Listener: listener, ended: make(chan accepted)}
	l.open, l.close = context.WithCancel(context.Background())
	go l.acceptAll()
	return l
}

func (l *tlsListener) acceptAll() {
	// Those that wait for Accept count too, so that a full server leaves further clients to the system's backlog.
	room := make(chan struct{}, maxHandshakes+1)
	for l.open.Err() == nil {
		room <- struct{}{}
		conn, err := l.Listener.Accept()
		if err != nil {
			l.give(accepted{err: err})
			<-room
			continue
		}
		l.mu.Lock()
		if l.shaking = append(l.shaking, conn); len(l.shaking) > maxHandshakes {
			l.shaking[0].Close()
			l.shaking = l.shaking[1:]
		}
		l.mu.Unlock()
		go func() { l.shake(conn.(*tls.Conn)); <-room }()
	}
}

func (l *tlsListener) shake(conn *tls.Conn) {
	ctx, cancel := context.WithTimeout(l.open, stallTimeout)
	defer cancel()
	err := conn.HandshakeContext(ctx)
	l.mu.Lock()
	l.shaking = slices.DeleteFunc(l.shaking, func(other net.Conn) bool { return other == conn })
	l.mu.Unlock()
	if errors.Is(err, net.ErrClosed) || !l.give(accepted{conn: conn}) {
		conn.Close()
	}
}

func (l *tlsListener) give(a accepted) bool {
	select {
	case l.ended <- a:
		return true
	case <-l.open.Done():
		return false
	}
}

func (l *tlsListener) Accept() (net.Conn, error) {
	select {
	case a := <-l.ended:
		return a.conn, a.err
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *tlsListener) Close() error {
	l.close()
	return l.Listener.Close()
}
