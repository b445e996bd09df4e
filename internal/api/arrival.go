package api

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/radio"
)

// timedListener's connections know how long a request lay in the socket, as it does while the process is paused.
type timedListener struct{ *net.TCPListener }

type timedConn struct {
	*net.TCPConn
	arrived atomic.Int64 // the uptime at which the last bytes had come, as of the last read
	spread  atomic.Int64 // how much earlier the first of them may have come
	// The segments so far: those that had come by the last answer and by the last read, and those sent. Reads never overlap.
	answered, received, sent uint32
	// backlog is closed, and set to nil, when the server has dealt with all that has come and asks for more.
	backlog atomic.Pointer[chan struct{}]
}

type connKey struct{}

func (l timedListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return &timedConn{TCPConn: conn}, nil
}

func (c *timedConn) Read(p []byte) (int, error) {
	if backlog := c.backlog.Load(); backlog != nil && c.unread() == 0 && c.backlog.CompareAndSwap(backlog, nil) {
		close(*backlog)
	}
	n, err := c.TCPConn.Read(p)
	if n > 0 {
		c.backlog.CompareAndSwap(nil, new(make(chan struct{})))
	}
	if info := c.info(); n > 0 && info != nil {
		c.arrived.Store(int64(radio.Uptime() - time.Duration(info.Last_data_recv)*time.Millisecond))
		c.spread.Store(int64(c.spreadOf(info)))
	}
	return n, err
}

// spreadOf bounds how long a request took to come. The system keeps no time of its first segment, but that followed the connection's opening or its last answer.
func (c *timedConn) spreadOf(info *unix.TCPInfo) time.Duration {
	if info.Data_segs_out != c.sent {
		c.answered, c.sent = c.received, info.Data_segs_out
	}
	if c.received = info.Data_segs_in; c.received-c.answered <= 1 {
		return 0
	}
	return (time.Duration(info.Last_data_sent) - time.Duration(info.Last_data_recv)) * time.Millisecond
}

// unread returns how many bytes lie in the socket.
func (c *timedConn) unread() (n int) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	}
	return n
}

// info returns nil for a connection that has been closed.
func (c *timedConn) info() (info *unix.TCPInfo) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { info, _ = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	}
	return info
}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	if outer, ok := conn.(*jsonConn); ok {
		ctx, conn = context.WithValue(ctx, jsonConnKey{}, outer), outer.Conn
	}
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	return context.WithValue(ctx, connKey{}, conn)
}

// waited returns how long ago the request's head reached the machine; if it is multiplexed, at least how long. It must be called before the body is read.
func (r request) waited() time.Duration {
	if conn, ok := r.Context().Value(connKey{}).(*timedConn); ok && conn.arrived.Load() != 0 {
		return max(radio.Uptime()-time.Duration(conn.arrived.Load()), 0)
	}
	return 0
}

// mayHaveComeSlowly reports whether the request's head may be much older than waited says, if it lay unread while its body came.
func (r request) mayHaveComeSlowly() bool {
	conn, ok := r.Context().Value(connKey{}).(*timedConn)
	return ok && time.Duration(conn.spread.Load()) > core.AgeError
}

// abandoned reports whether the client has hung up. It asks the kernel, since the request's context ends only a moment later.
func (r request) abandoned() bool {
	if conn, ok := r.Context().Value(connKey{}).(*timedConn); ok {
		if backlog := conn.backlog.Load(); backlog != nil && r.multiplexed() { // its cancellation may be among those frames
			select {
			case <-*backlog:
			case <-r.Context().Done():
			}
		}
		if info := conn.info(); info == nil || info.State != unix.BPF_TCP_ESTABLISHED {
			return true
		}
	}
	return r.Context().Err() != nil
}

func (r request) multiplexed() bool { return r.ProtoMajor > 1 }
