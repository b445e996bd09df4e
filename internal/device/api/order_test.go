package api

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/radio"
)

// clocked is a scripted device whose time runs, and which hands its writes to a test.
type clocked struct {
	*scripted
	met chan core.WriteRequest
}

func (clocked) Time() time.Duration { return radio.Uptime() }

func (d clocked) Write(_ context.Context, write core.WriteRequest) (core.WriteResult, error) {
	d.met <- write
	return core.WriteResult{Outcome: writing.Saved, Version: 1}, nil
}

func (d clocked) Sync(time.Duration) { close(d.met) } // which ends a keyed write that is not saved

func TestAWriteIsDatedFromWhenItsHeadReachedTheMachine(t *testing.T) {
	const delay = 1500 * time.Millisecond
	for _, slowUpload := range []bool{false, true} {
		r, scripted := newScripted(t, Access{})
		d, listener := clocked{scripted, make(chan core.WriteRequest, 1)}, must(Listen("127.0.0.1:0", Access{}))
		server := New(d, r.server.outbox, Access{})
		serve := func() { go server.Serve(t.Context(), listener) }
		conn := must(net.Dial("tcp", listener.Addr().String()))
		defer conn.Close()
		fmt.Fprint(conn, "PUT /v1/items/me/note HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n")
		sent := radio.Uptime()
		if slowUpload {
			serve()
		}
		if time.Sleep(delay); !slowUpload { // as if the process had been paused
			serve()
		}
		must(http.ReadResponse(bufio.NewReader(conn), nil))
		fmt.Fprint(conn, "x")
		if late := (<-d.met).Arrived - sent; late > delay/2 {
			t.Errorf("slow upload %v: it is dated %v late", slowUpload, late)
		}
	}
}

func TestAWriteSaysWhatItComesAfter(t *testing.T) {
	r, d := newScripted(t, Access{})
	d.write = core.WriteResult{Outcome: writing.Saved, Version: 10}
	const put = "PUT /v1/items/me/note"
	r.want(200, put, "x", "Cairn-After: earlier")
	r.want(200, put, "x", "Idempotency-Key: k", "Cairn-Repeat-After-Ms: 0", "Cairn-Repeat-After-Guessed: true", "Cairn-Sent-Over: 7")
	r.want(200, put, "x", "Idempotency-Key: "+schema.NodeKeys.NewOver(d.Wall(), 8))
	for _, bad := range [][]string{{"Cairn-After: k", "If-Match: 3"}, {"Cairn-Sent-Over: x"}, {"Cairn-Repeat-After-Guessed: perhaps"}} {
		r.want(400, put, "x", bad...)
	}
	if w := d.writes; w[0].After != "earlier" || !w[1].Guessed || w[1].First || w[1].SentOver != 7 || !w[2].Guessed || w[2].SentOver != 8 || w[2].SentWall.IsZero() {
		t.Errorf("the writes are %+v", w)
	}
}

func TestANameFindsAnItemThatIsOnlyInTheOutbox(t *testing.T) {
	r := loneDevice(t)
	const composed, decomposed = "/v1/items/ada/M%C3%BCller", "/v1/items/ada/Mu%CC%88ller"
	r.want(202, "PUT "+composed+"?queue=ok&wait=0", "wrong person")
	if found := r.want(503, "GET "+decomposed+"?wait=0", "").Header().Get(schema.HeaderStoredAs); found != composed {
		t.Errorf("a read finds %q", found)
	}
	r.want(202, "DELETE "+decomposed+"?queue=ok&wait=0", "")
	if queued := r.server.outbox.List(); len(queued) != 1 || !queued[0].Write.Delete || queued[0].Write.Name != "M\u00fcller" {
		t.Errorf("the outbox has %+v", queued)
	}
}

func TestAWriteWhoseClientHasGoneIsNeverSigned(t *testing.T) {
	t.Parallel()
	adaEnd, boEnd := newCable()
	adaEnd.plugged.Store(true)
	ada, _ := runDevice(t, "ada", adaEnd)
	runDevice(t, "bo", boEnd)
	save := func(name string) (status int) {
		for status = 503; status == 503 && t.Context().Err() == nil; {
			status = ada.call("PUT /v1/items/me/"+name+"?wait=1m", "collapsed", "If-None-Match: *").Code
		}
		return status
	}
	save("hello")
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	adaEnd.plugged.Store(false)
	_, _ = ada.server.device.Write(gone, core.WriteRequest{Name: "road", Body: []byte("passable"), IdempotencyKey: "k", First: true, Wait: time.Minute})
	adaEnd.plugged.Store(true)
	if status := save("road"); status != 201 {
		t.Errorf("the next write found the abandoned one: %d", status)
	}
}

// noting is a clocked device that also hands over the requests that it only notes.
type noting struct {
	clocked
	noted chan core.WriteRequest
}

func newNoting(d *scripted) noting {
	return noting{clocked{d, make(chan core.WriteRequest, 1)}, make(chan core.WriteRequest, 10)}
}

func (d noting) Note(write core.WriteRequest) { d.noted <- write }

func TestAWriteWhoseClientHungUpBeforeItWasReadIsOnlyNoted(t *testing.T) {
	for _, query := range []string{"", "?queue=ok"} {
		r, scripted := newScripted(t, Access{})
		d, listener := newNoting(scripted), must(Listen("127.0.0.1:0", Access{}))
		conn := must(net.Dial("tcp", listener.Addr().String()))
		fmt.Fprint(conn, "PUT /v1/items/me/note"+query+" HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: k\r\nContent-Length: 1\r\n\r\nx")
		conn.(*net.TCPConn).SetLinger(60) // Close then returns once the other end has taken it
		conn.Close()
		go New(d, r.server.outbox, Access{}).Serve(t.Context(), listener)
		if write, written := <-d.met; written || len(r.server.outbox.List()) > 0 || len(d.noted) == 0 {
			t.Errorf("%q: it is noted %d times, written as %+v, and queued as %+v", query, len(d.noted), write, r.server.outbox.List())
		}
	}
}

func sendDeletionOverHTTP2(to io.Writer) *http2.Framer {
	var head bytes.Buffer
	fields := hpack.NewEncoder(&head)
	for _, f := range [][2]string{{":method", "DELETE"}, {":scheme", "http"}, {":authority", "localhost"}, {":path", "/v1/items/me/note"}, {"idempotency-key", "k"}} {
		fields.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
	}
	io.WriteString(to, http2.ClientPreface)
	frames := http2.NewFramer(to, nil)
	frames.WriteSettings()
	frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: head.Bytes(), EndStream: true, EndHeaders: true})
	return frames
}

func TestAWriteThatWasCancelledOverHTTP2BeforeItWasReadIsOnlyNoted(t *testing.T) {
	for _, cancelled := range []bool{true, false} {
		r, scripted := newScripted(t, Access{})
		d, listener := newNoting(scripted), must(Listen("127.0.0.1:0", Access{}))
		var sent bytes.Buffer
		frames := sendDeletionOverHTTP2(&sent)
		for range 1000 { // other traffic, so that the handler starts long before the cancellation is read
			frames.WriteWindowUpdate(0, 1)
		}
		if cancelled {
			frames.WriteRSTStream(1, http2.ErrCodeCancel)
		}
		conn := must(net.Dial("tcp", listener.Addr().String()))
		defer conn.Close()
		must(conn.Write(sent.Bytes()))
		go New(d, r.server.outbox, Access{}).Serve(t.Context(), listener)
		if write, written := <-d.met; written == cancelled || len(d.noted) == 0 {
			t.Errorf("cancelled %v: it is taken as %+v", cancelled, write)
		}
	}
}

func TestAKeyOfTheClientsOwnNeedsADateOrWhatItsWriteWasMadeOver(t *testing.T) {
	r := loneDevice(t)
	for n, c := range []struct {
		header string
		status int
	}{
		{"Accept: */*", 428}, {"If-Match: *", 428},
		{"Cairn-Repeat-After-Ms: 0", 202}, {"Cairn-Repeat-After-Ms: 900", 202}, {"If-Match: 7", 202}, {"If-None-Match: *", 202}, {"Cairn-Sent-Over: 7", 202}, {"Cairn-After: k", 202},
	} {
		put, key := fmt.Sprintf("PUT /v1/items/me/%d?wait=0&queue=ok", n), fmt.Sprint("Idempotency-Key: ", n)
		if got := r.want(c.status, put, "x", key, c.header); c.status == 428 && !strings.Contains(got.Body.String(), schema.HeaderRepeatAfter) {
			t.Errorf("the refusal names no header: %s", got.Body)
		}
		r.want(c.status, put, "x", key) // a key is known only once a write has been taken under it
	}
	r.want(428, "DELETE /v1/items/me/other?wait=0", "", "Idempotency-Key: direct")
}

func TestAnItemsTipCountsItsWaitingWrites(t *testing.T) {
	r, last := loneDevice(t), uint64(0)
	for range 2 {
		r.want(202, "PUT /v1/items/me/note?wait=0&queue=ok", "x")
		tip := decode[schema.Listing](r.want(200, "GET /v1/items?owner=me&name=note", "")).Tip
		if tip <= last {
			t.Errorf("the tip is %d after %d", tip, last)
		}
		last = tip
	}
}
