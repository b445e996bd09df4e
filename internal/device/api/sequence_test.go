package api

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/radio"
)

// The system dates a request by its ticks, of up to 10 ms, and two writes can follow each other more quickly than that.
func TestAWriteIsNeverDatedBeforeItWasSent(t *testing.T) {
	t.Parallel()
	r, scripted := newScripted(t, Access{})
	d, listener := clocked{scripted, make(chan core.WriteRequest, 1)}, must(Listen("127.0.0.1:0", Access{}))
	serve(t, New(d, r.server.outbox, Access{}), listener)
	conn := must(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	answers := bufio.NewReader(conn)
	for end := time.Now().Add(300 * time.Millisecond); time.Now().Before(end); {
		sent := radio.Uptime()
		fmt.Fprint(conn, "PUT /v1/items/me/note HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\nx")
		if got := <-d.met; got.Arrived < sent {
			t.Fatalf("it is dated %v before it was sent, and so perhaps before the last write", sent-got.Arrived)
		}
		must(http.ReadResponse(answers, nil)).Body.Close()
	}
}
