package api

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/nap"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/longtest"
)

// generous is a device with long listings and bodies, which any number may ask at once.
type generous struct {
	wordy
	changed chan struct{} // closed to have every watch write something
}

func (d generous) Read(context.Context, core.ReadRequest) (core.ReadResult, error) {
	return d.read, nil
}

func (d generous) Changes(since core.Cursor, _, _ string, _ int) node.Changes {
	select {
	case <-d.changed:
		return node.Changes{Reset: true, Next: since}
	default:
		return node.Changes{Next: since, More: d.changed}
	}
}

// counter is where clients take a generous device's slots.
type counter struct {
	*testing.T
	device  generous
	server  *Server
	address string
}

func newCounter(t *testing.T) counter {
	r, d := newScripted(t, Access{})
	d.read.Sealed = d.id.Seal(item.Commit{Name: "map", Version: 7}, make([]byte, 100_000))
	listener := must(Listen("127.0.0.1:0", Access{}))
	c := counter{T: t, device: generous{wordy{d}, make(chan struct{})}, address: listener.Addr().String()}
	c.server = New(c.device, r.server.outbox, Access{})
	serve(t, c.server, narrow{listener})
	return c
}

func (c counter) dial() *net.TCPConn {
	conn := must(net.Dial("tcp", c.address)).(*net.TCPConn)
	c.Cleanup(func() { conn.Close() })
	return conn
}

// status gives 0 for no answer.
func (c counter) status(client *http.Client, path string) int {
	answer, err := client.Get("http://" + c.address + path)
	if err != nil {
		return 0
	}
	c.Cleanup(func() { answer.Body.Close() })
	return answer.StatusCode
}

// eventually waits for less long than a stalled client has if nobody needs its slot.
func (c counter) eventually(what string, holds func() bool) {
	c.Helper()
	c.within(stallTimeout/2, what, holds)
}

func (c counter) within(limit time.Duration, what string, holds func() bool) {
	c.Helper()
	for began := time.Now(); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > limit {
			c.Fatalf("not within %v: %s", limit, what)
		}
	}
}

func (c counter) wantServed(path string) {
	c.Helper()
	c.eventually("another client gets "+path, func() bool { return c.status(http.DefaultClient, path) == http.StatusOK })
}

// multiplexing returns a client of HTTP/2 on one connection, which takes so much of an answer before it is read.
func multiplexing(conn net.Conn, windowBytes int) *http.Client {
	transport := &http.Transport{
		Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: windowBytes}, MaxConnsPerHost: 1,
		DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil },
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: transport}
}

// freezing is the connection of a program that stops reading it.
type freezing struct {
	net.Conn
	frozen, thawed <-chan struct{}
}

func (f freezing) Read(p []byte) (int, error) {
	select {
	case <-f.frozen:
		<-f.thawed
	default:
	}
	return f.Conn.Read(p)
}

// freezeAmid has a client of HTTP/2 take all of some slots, and read no more.
func (c counter) freezeAmid(slots *slots, path string) {
	frozen := make(chan struct{})
	client := multiplexing(freezing{c.dial(), frozen, c.Context().Done()}, 4<<20)
	c.status(client, "/v1/outbox")
	close(frozen)
	c.eventually("the frozen client has every slot", func() bool {
		for range cap(slots.taken) - len(slots.taken) {
			go client.Get("http://" + c.address + path)
		}
		return len(slots.taken) == cap(slots.taken)
	})
}

// Bug 1245.
func TestAFrozenClientOfHTTP2GivesWayToOthers(t *testing.T) {
	t.Parallel()
	c := newCounter(t)
	c.freezeAmid(c.server.others, "/v1/items")
	c.wantServed("/v1/openapi.yaml")
}

func TestAFrozenClientOfHTTP2IsDropped(t *testing.T) {
	longtest.Only(t, "it outlasts stallTimeout")
	t.Parallel()
	c := newCounter(t)
	c.freezeAmid(c.server.others, "/v1/items")
	c.within(3*stallTimeout, "its slots are free", func() bool { return len(c.server.others.taken) == 0 })
}

// vanish has every watch taken by a client whose machine then hears no more, and has each watch write.
func (c counter) vanish() {
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	for range maxWatches {
		conn := c.dial()
		fmt.Fprint(conn, "GET /v1/watch HTTP/1.1\r\nHost: localhost\r\n\r\n")
		must(conn.Read(make([]byte, 1)))
		must(conn.SyscallConn()).Control(func(fd uintptr) {
			if err := unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll); err != nil {
				c.Fatal(err)
			}
		})
	}
	close(c.device.changed)
}

// Bug 1246.
func TestVanishedWatchersGiveWayToOthers(t *testing.T) {
	t.Parallel()
	c := newCounter(t)
	c.vanish()
	c.wantServed("/v1/watch")
}

func TestVanishedWatchersAreDroppedAndQuietOnesAreNot(t *testing.T) {
	longtest.Only(t, "it outlasts stallTimeout")
	t.Parallel()
	gone, quiet := newCounter(t), newCounter(t)
	quiet.status(http.DefaultClient, "/v1/watch")
	quiet.status(multiplexing(quiet.dial(), 0), "/v1/watch")
	gone.vanish()
	gone.within(2*stallTimeout, "their slots are free", func() bool { return len(gone.server.watches.taken) == 0 })
	if time.Sleep(3 * stalledAfter); len(quiet.server.watches.taken) != 2 {
		t.Error("a watcher that is still there was dropped")
	}
}

// Bug 1247.
func TestStalledReadsGiveWayToOthers(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const path = "/v1/items/me/map?min=0"
	c := newCounter(t)
	client := multiplexing(c.dial(), 1)
	for range maxReads {
		c.status(client, path)
	}
	if reading, waiting := len(c.server.reads.taken), len(c.server.waits.taken); reading != maxReads || waiting != 0 {
		t.Errorf("%d reads are sending their bodies, and %d of them count as waiting for the radio", reading, waiting)
	}
	c.wantServed(path)
}

// pipeListener has one connection, which keeps to a test's virtual time.
type pipeListener chan net.Conn

func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, open := <-l; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// Bug 1248. A large read has no limit while its chunks come, and an export may have to wait for the card.
func TestAnAnswerOverHTTP2MayTakeAnyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newHTTPServer(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for _, part := range []string{"two people, ", "cellar"} {
				nap.For(r.Context(), 2*schema.MaxWait)
				fmt.Fprint(w, part)
			}
		}))
		defer server.Close()
		near, far := net.Pipe()
		listener := make(pipeListener, 1)
		listener <- &clientConn{Conn: far, socket: new(socket)}
		go server.Serve(listener)
		answer, err := multiplexing(near, 0).Get("http://localhost/")
		if err != nil {
			t.Fatal(err)
		}
		if body, err := io.ReadAll(answer.Body); string(body) != "two people, cellar" {
			t.Errorf("got %q, and then: %v", body, err)
		}
	})
}
