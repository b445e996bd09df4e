package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/testing/longtest"
)

// lossyConn passes for a connection to another machine. Once it is dead, all that is written to it is lost.
type lossyConn struct {
	farConn
	dead *atomic.Bool
}

func (c lossyConn) Write(p []byte) (int, error) {
	if c.dead.Load() {
		return len(p), nil
	}
	return c.TCPConn.Write(p)
}

// slowListener's connections take about 16 KB a second.
type slowListener struct{ net.Listener }

type slowConn struct{ net.Conn }

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return slowConn{conn}, err
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 1600)])
	time.Sleep(time.Duration(n) * time.Second / 16_000)
	return n, err
}

// overHTTP2 returns a client of a device behind a slow link, and the switch that kills its first connection.
func overHTTP2(t *testing.T) (*client.Client, *atomic.Bool) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(schema.HeaderIncident, "flood")
		if r.URL.Path == "/v1/outbox" { // it stands for a request that waits behind a body
			<-r.Context().Done()
		} else if _, err := io.Copy(io.Discard, r.Body); err != nil {
			t.Error("a body was cut:", err)
		} else if r.Method == http.MethodPut {
			version(5)(w, r)
		} else {
			io.WriteString(w, "{}")
		}
	}))
	must(server.Listener.(*net.TCPListener).SyscallConn()).Control(func(socket uintptr) { // a real link's small packets, and little room on the way
		unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1400)
		unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_RCVBUF, 4<<10)
	})
	server.Listener, server.EnableHTTP2 = slowListener{server.Listener}, true
	server.StartTLS()
	t.Cleanup(server.Close)
	var dialled atomic.Bool
	first := new(atomic.Bool)
	server.Client().Transport.(*http.Transport).DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		conn := lossyConn{farConn{TCPConn: must(net.Dial(network, address)).(*net.TCPConn)}, first}
		conn.SetWriteBuffer(1 << 20) // as it grows on a real link
		if dialled.Swap(true) {
			conn.dead = new(atomic.Bool)
		}
		return conn, nil
	}
	return must(client.New(client.Config{URL: server.URL, HTTP: server.Client()})), first
}

func TestAConnectionThatHasFallenSilentIsNotUsedAgain(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	device, dead := overHTTP2(t)
	must(device.Status(t.Context()))
	dead.Store(true)
	if _, err := device.Status(t.Context()); !errors.Is(err, client.ErrNoAnswer) {
		t.Fatal("on the dead connection:", err)
	}
	if _, err := device.Status(t.Context()); err != nil {
		t.Error("after it:", err)
	}
}

func TestAWriteGoesOnWhileASlowLinkCarriesIt(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	device, _ := overHTTP2(t)
	must(device.Status(t.Context()))
	go device.Outbox(t.Context())
	if _, err := device.Put(t.Context(), "map", make([]byte, 250_000), client.WriteOptions{Wait: time.Second}); err != nil {
		t.Error(err)
	}
}
