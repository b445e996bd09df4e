package client

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"example.com/cairn/internal/device/api/schema"
)

// A device dates a write by its arrival, less the wait that it states. So a try that is held up must not arrive as if it were young.
const (
	// firstTryWithin is how long a first try may wait for its connection. After that it says how long it has waited, as a repeat does.
	firstTryWithin = time.Second
	// deliveredWithin is how long the system may go on resending a try. After that the connection fails, and a dated repeat follows.
	deliveredWithin = 2 * time.Second
)

// beneath returns the connection that carries a secured one.
func beneath(conn net.Conn) net.Conn {
	if secured, ok := conn.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return conn
}

// lagLimit is 0 for a large body, which a device reads only as fast as its card takes it: the system would end that wait too.
func lagLimit(bodyBytes int) time.Duration {
	if bodyBytes > schema.LargeAbove {
		return 0
	}
	return deliveredWithin
}

// limitLag applies a limit, or 0 for none, to a connection that can lose packets.
func limitLag(conn net.Conn, limit time.Duration) {
	conn = beneath(conn)
	far, isTCP := conn.RemoteAddr().(*net.TCPAddr)
	if socket, ok := conn.(syscall.Conn); ok && isTCP && !far.IP.IsLoopback() {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(socket uintptr) { limitResending(socket, limit) }) // it fails only on a closed connection
		}
	}
}
