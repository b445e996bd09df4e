package api

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/writing"
)

// resumed is a scripted device that has just been paused.
type resumed struct {
	*scripted
	stamped chan core.WriteRequest
}

func (d resumed) Meet(write core.WriteRequest) writing.Standing {
	d.stamped <- write
	return writing.Standing{}
}

func (resumed) Undatable(core.WriteRequest) bool { return true }

func TestAWriteThatMayHaveWaitedOutAPauseMustBeRepeated(t *testing.T) {
	r, scripted := newScripted(t, Access{})
	listener := must(Listen("127.0.0.1:0", Access{}))
	stamped := make(chan core.WriteRequest, 10)
	go New(resumed{scripted, stamped}, r.server.outbox, Access{}).Serve(t.Context(), listener)
	transport := &http.Transport{Protocols: new(http.Protocols), DisableKeepAlives: true}
	transport.Protocols.SetUnencryptedHTTP2(true)
	for _, query := range []string{"", "?queue=ok"} {
		response := must(transport.RoundTrip(must(http.NewRequest("PUT", "http://"+listener.Addr().String()+"/v1/items/me/note"+query, strings.NewReader("x")))))
		if response.Body.Close(); response.StatusCode != http.StatusTooManyRequests || len(scripted.writes) > 0 || response.Header.Get("Idempotency-Key") == "" {
			t.Errorf("%q: it got %s with %v, and the device %d writes", query, response.Status, response.Header, len(scripted.writes))
		}
		if len(stamped) != 1 || !(<-stamped).Abandoned {
			t.Errorf("%q: its place in the order does not span the pause", query)
		}
	}
}

func TestAnUploadThatCameSlowlyInAPauseMustBeRepeated(t *testing.T) {
	for name, c := range map[string]struct {
		parts  []string
		status int
	}{
		"slowly":                      {[]string{keyedHead, "", "x"}, http.StatusTooManyRequests},
		"whole, on an old connection": {[]string{"", keyedHead + "x"}, http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, scripted := newScripted(t, Access{})
			scripted.write = core.WriteResult{Outcome: writing.Saved, Version: 1}
			listener, stamped := must(Listen("127.0.0.1:0", Access{})), make(chan core.WriteRequest, 10)
			conn := must(net.Dial("tcp", listener.Addr().String()))
			defer conn.Close()
			for _, part := range c.parts {
				if fmt.Fprint(conn, part); part == "" {
					time.Sleep(core.AgeError + time.Second/2)
				}
			}
			go New(resumed{scripted, stamped}, r.server.outbox, Access{}).Serve(t.Context(), listener)
			if got := must(http.ReadResponse(bufio.NewReader(conn), nil)).StatusCode; got != c.status {
				t.Errorf("it got %d", got)
			}
			if head := <-stamped; head.Abandoned != (c.status != http.StatusOK) || head.Multiplexed != head.Abandoned {
				t.Errorf("its head was stamped as %+v", head)
			}
		})
	}
}

const keyedHead = "PUT /v1/items/me/map HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: a\r\nContent-Length: 1\r\n\r\n"
