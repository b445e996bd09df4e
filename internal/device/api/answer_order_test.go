package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/radio"
)

const noteHead = "PUT /v1/items/me/note HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n"

func TestPipelinedWritesAreDatedInTheirOrder(t *testing.T) {
	t.Parallel()
	const writes = 50
	r, scripted := newScripted(t, Access{})
	d, listener := clocked{scripted, make(chan core.WriteRequest, writes)}, must(Listen("127.0.0.1:0", Access{}))
	conn := must(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	fmt.Fprint(conn, strings.Repeat(noteHead+"x", writes))
	time.Sleep(100 * time.Millisecond) // so that only the system can date them, and it gives all one time
	serve(t, New(d, r.server.outbox, Access{}), listener)
	last := <-d.met
	for range writes - 1 {
		next := <-d.met
		if next.Arrived <= last.Arrived || next.Connection != last.Connection || next.Connection == 0 {
			t.Fatalf("one of %v on connection %d is followed by one of %v on %d", last.Arrived, last.Connection, next.Arrived, next.Connection)
		}
		last = next
	}
}

func TestAWriteJustAfterAPauseIsLaterThanOneThatWasAnswered(t *testing.T) {
	for name, speak := range map[string]func(*http.Protocols, bool){"HTTP 1": (*http.Protocols).SetHTTP1, "HTTP 2": (*http.Protocols).SetUnencryptedHTTP2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, scripted := newScripted(t, Access{})
			d, listener := clocked{scripted, make(chan core.WriteRequest, 1)}, must(Listen("127.0.0.1:0", Access{}))
			server, pool := New(d, r.server.outbox, Access{}), &http.Transport{Protocols: new(http.Protocols)}
			speak(pool.Protocols, true)
			defer pool.CloseIdleConnections()
			serve(t, server, listener)
			put := func() core.WriteRequest { // with a head of several packets
				request := must(http.NewRequestWithContext(t.Context(), "PUT", "http://"+listener.Addr().String()+"/v1/items/me/note", nil))
				request.Header.Set("Padding", strings.Repeat("x", 12_000))
				must(io.ReadAll(must(pool.RoundTrip(request)).Body))
				return <-d.met
			}
			put()
			paused := radio.Uptime()
			time.Sleep(core.AgeError + time.Second/2)
			server.standstill.mu.Lock()
			server.standstill.ranAt = paused
			server.standstill.mu.Unlock()

			conn := must(net.Dial("tcp", listener.Addr().String()))
			defer conn.Close()
			fmt.Fprint(conn, noteHead+"x")
			must(http.ReadResponse(bufio.NewReader(conn), nil)).Body.Close()
			if edit, correction := <-d.met, put(); correction.Arrived-correction.Unseen < edit.Arrived {
				t.Errorf("the edit is of %v, and its correction of up to %v before %v", edit.Arrived, correction.Unseen, correction.Arrived)
			}
		})
	}
}

func TestAPipelinedWriteIsNotDatedByLaterBytesOnItsConnection(t *testing.T) { // bug 1483
	const note, gap = noteHead + "x", 2 * pulseEvery
	for name, bursts := range map[string][]int{"in the kernel's buffer": {1, 1, 1, 1}, "in the server's": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, scripted := newScripted(t, Access{})
			d, listener := clocked{scripted, make(chan core.WriteRequest)}, must(Listen("127.0.0.1:0", Access{})) // the first write lasts until all are sent
			serve(t, New(d, r.server.outbox, Access{}), listener)
			conn := must(net.Dial("tcp", listener.Addr().String()))
			defer conn.Close()
			var spans [][2]time.Duration // from its sending to that of the next bytes
			for _, writes := range bursts {
				sent := radio.Uptime()
				fmt.Fprint(conn, strings.Repeat(note, writes))
				time.Sleep(gap)
				spans = append(spans, slices.Repeat([][2]time.Duration{{sent, radio.Uptime()}}, writes)...)
			}
			for n, span := range spans {
				if got := <-d.met; got.Arrived < span[0]-gap/2 || got.Arrived-got.Unseen >= span[1] {
					t.Errorf("write %d was sent at %v, and is dated up to %v before %v", n, span[0], got.Unseen, got.Arrived)
				}
			}
		})
	}
}
