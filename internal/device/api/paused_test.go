package api

import (
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/radio"
)

func TestAWriteThatWaitedOutAPauseIsCarriedOutWithAllThatIsKnownOfItsArrival(t *testing.T) {
	const (
		head = "PUT /v1/items/me/map HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n"
		gap  = core.AgeError + time.Second/2
	)
	var stream, ping strings.Builder
	sendDeletionOverHTTP2(&stream)
	http2.NewFramer(&ping, nil).WritePing(false, [8]byte{})
	for name, c := range map[string]struct {
		before, after string
		unseen        bool
	}{
		"slowly":                      {head, "x", true},
		"whole, early":                {head + "x", "", false},
		"whole, on an old connection": {"", head + "x", false},
		"over HTTP 2":                 {stream.String(), ping.String(), true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, scripted := newScripted(t, Access{})
			d, listener := clocked{scripted, make(chan core.WriteRequest, 1)}, must(Listen("127.0.0.1:0", Access{}))
			server, conn := New(d, r.server.outbox, Access{}), must(net.Dial("tcp", listener.Addr().String()))
			defer conn.Close()
			fmt.Fprint(conn, c.before)
			sent := radio.Uptime()
			if time.Sleep(gap); c.after == head+"x" {
				sent = radio.Uptime()
			}
			fmt.Fprint(conn, c.after)
			serve(t, server, listener)
			if got := <-d.met; (got.Unseen > 0) != c.unseen || sent > got.Arrived+time.Second || sent < got.Arrived-got.Unseen-time.Second {
				t.Errorf("sent at %v, it is dated up to %v before %v", sent, got.Unseen, got.Arrived)
			}
		})
	}
}

func TestNothingLiesUnreadWhileTheProcessRuns(t *testing.T) {
	var s standstill
	const resumed = time.Minute
	for now := resumed; now < 2*resumed; now += pulseEvery {
		if unseen := s.before(now, now); (unseen > 0) != (now < resumed+backlogReadIn) {
			t.Fatalf("%v after a pause, bytes may have lain for %v", now-resumed, unseen)
		}
	}
}

func TestASecondPauseDoesNotHideTheOneThatAWriteWaitedOut(t *testing.T) {
	var s standstill
	const began, pause = time.Second, 10 * time.Second
	now := began
	s.running(now)
	for n := range 100 {
		now += pause
		if unseen := s.before(began+pause/2, now); unseen < pause/2 {
			t.Fatalf("after %d more pauses, its bytes may have lain for %v", n, unseen)
		}
		now += pulseEvery // too short to read all that has come
		s.running(now)
	}
}

// The cancel is the connection's last bytes. If it dated the write, that would pass a correction that came in between.
func TestAPauseTooShortToNoticeCountsAgainstAWriteAbandonedOnASharedConnection(t *testing.T) {
	t.Parallel()
	const pause = core.AgeError / 4
	r, scripted := newScripted(t, Access{})
	d, listener := newNoting(scripted), must(Listen("127.0.0.1:0", Access{}))
	server, conn := New(d, r.server.outbox, Access{}), must(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	frames := sendDeletionOverHTTP2(conn)
	sent := radio.Uptime()
	time.Sleep(pause)
	frames.WriteRSTStream(1, http2.ErrCodeCancel)
	server.standstill.ranAt = sent
	serve(t, server, listener)
	if got := <-d.noted; got.Arrived-got.Unseen > sent+pause/2 {
		t.Errorf("sent at %v, it is dated up to %v before %v", sent, got.Unseen, got.Arrived)
	}
}

func TestAHangUpOverTLSIsNotTakenForTheWritesArrival(t *testing.T) {
	t.Parallel()
	const pause = core.AgeError / 4
	r, scripted := newScripted(t, Access{})
	d, listener := newNoting(scripted), must(Listen("127.0.0.1:0", Access{})) // with no handshake, which a paused server would not answer
	server, conn := New(d, r.server.outbox, Access{Certificate: &tls.Certificate{}}), must(net.Dial("tcp", listener.Addr().String()))
	fmt.Fprint(conn, "DELETE /v1/items/me/note HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: k\r\n\r\n")
	sent := radio.Uptime()
	time.Sleep(pause)
	fmt.Fprint(conn, "\r\n") // in place of its goodbye
	conn.(*net.TCPConn).SetLinger(60)
	conn.Close()
	server.standstill.ranAt = sent
	serve(t, server, listener)
	if got := <-d.noted; got.Arrived-got.Unseen > sent+pause/2 {
		t.Errorf("sent at %v, it is dated up to %v before %v", sent, got.Unseen, got.Arrived)
	}
}
