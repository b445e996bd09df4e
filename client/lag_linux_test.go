package client_test

import (
	"net"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/cairn/client"
)

// farConn passes for a connection to another machine, and notes for how long its last bytes could be resent.
type farConn struct {
	*net.TCPConn
	resentForMs *atomic.Int64
}

func (farConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func (c farConn) Write(p []byte) (int, error) {
	must(c.SyscallConn()).Control(func(fd uintptr) {
		c.resentForMs.Store(int64(must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))))
	})
	return c.TCPConn.Write(p)
}

func TestATryIsNotResentForLongerThanADeviceAllowsFor(t *testing.T) {
	var ms atomic.Int64
	far := script(t, nil, version(5)).dialling(func(conn *net.TCPConn) net.Conn { return farConn{conn, &ms} })
	must(far.Put(t.Context(), "map", nil, client.WriteOptions{}))
	if ms.Load() == 0 || ms.Load() > 2000 {
		t.Errorf("the limit is %d ms, where 0 is none", ms.Load())
	}
}
