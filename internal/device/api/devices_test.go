package api

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk/fake"
)

// cable is one end of a perfect link, which carries nothing until it is plugged in.
type cable struct {
	inputs  chan *radio.Input
	closed  chan struct{}
	other   *cable
	plugged *atomic.Bool
}

func newCable() (a, b *cable) {
	plugged := new(atomic.Bool)
	a = &cable{inputs: make(chan *radio.Input, 1<<14), closed: make(chan struct{}), plugged: plugged}
	b = &cable{inputs: make(chan *radio.Input, 1<<14), closed: make(chan struct{}), plugged: plugged, other: a}
	a.other = b
	return a, b
}

func (c *cable) Receive() (*radio.Input, error) {
	select {
	case in := <-c.inputs:
		return in, nil
	case <-c.closed:
		return nil, net.ErrClosed
	}
}

func (c *cable) Send(out *radio.Output) error {
	for _, frame := range out.Frames {
		c.inputs <- &radio.Input{Left: 1, At: radio.Uptime()}
		if c.plugged.Load() {
			c.other.inputs <- &radio.Input{Frames: [][]byte{frame.Bytes}, At: radio.Uptime()}
		}
	}
	return nil
}

func (c *cable) Problems() []string { return nil }
func (c *cable) Close() error       { close(c.closed); return nil }

// runDevice starts a whole device, and returns its API and URL.
func runDevice(t *testing.T, name string, link *cable) (rig, string) {
	device := must(node.Open(node.Config{
		Identity: must(incident.Enroll(name, rand.Reader)), DataDir: t.TempDir(),
		BudgetBytes: core.DefaultBudgetBytes, BitsPerSecond: core.DefaultBitsPerSecond,
	}))
	queued := must(outbox.Open(fake.NewPool().NewDisk(1)))
	queued.Resume(device)
	server, listener := New(device, queued, Access{}), must(Listen("127.0.0.1:0", Access{}))
	check := func(err error) {
		if err != nil {
			t.Error(err)
		}
	}
	var workers sync.WaitGroup
	workers.Go(func() { check(device.Run(t.Context(), link)) })
	workers.Go(func() { check(server.Serve(t.Context(), listener)) })
	workers.Go(func() { queued.Drain(t.Context(), device) })
	t.Cleanup(func() { workers.Wait(); check(device.Close()) })
	return rig{t, server}, "http://" + listener.Addr().String()
}

// awaitNeighbour is for a cable that was plugged in late. A device that has yet to hear anybody refuses a read at once, whatever its wait.
func (r rig) awaitNeighbour() {
	r.Helper()
	for began := time.Now(); len(r.server.device.Status().Neighbours) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			r.Fatal("it hears no neighbour")
		}
	}
}

func loneDevice(t *testing.T) rig {
	end, _ := newCable()
	r, _ := runDevice(t, "ada", end)
	return r
}

// watch returns a function that gives the next event's lines.
func watch(t *testing.T, url string) func() string {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	response := must(http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, "GET", url, nil))))
	t.Cleanup(func() { response.Body.Close(); cancel() })
	lines := bufio.NewReader(response.Body)
	return func() (event string) {
		for !strings.HasSuffix(event, "\n\n") || !strings.Contains(event, "event: ") {
			line, err := lines.ReadString('\n')
			if err != nil {
				t.Fatalf("%s ended after %q: %v", url, event, err)
			}
			event += line
		}
		return event
	}
}

func wantEvent(t *testing.T, event, kind, name string) {
	t.Helper()
	if !strings.Contains(event, "event: "+kind+"\n") || !strings.Contains(event, name) {
		t.Fatalf("want %s of %s, got %q", kind, name, event)
	}
}

func TestTwoDevicesFromTheCellarToTheHandover(t *testing.T) {
	t.Parallel()
	adaEnd, boEnd := newCable()
	ada, adaURL := runDevice(t, "ada", adaEnd)
	bo, boURL := runDevice(t, "bo", boEnd)
	cursor := decode[schema.Listing](bo.want(200, "GET /v1/items", "")).Cursor
	adaEvents := watch(t, adaURL+"/v1/watch?prefix=note/&since="+cursor)
	wantEvent(t, adaEvents(), "reset", "")

	// Alone, a write is refused unless it may wait.
	ada.want(503, "PUT /v1/items/me/note/1?wait=0", "never")
	ada.want(202, "PUT /v1/items/me/note/1?queue=ok&wait=0", "first")
	ada.want(202, "PUT /v1/items/me/note/1?queue=ok&wait=0", "second", "Cairn-Place: 53.5,9.9")
	if decode[schema.Handover](ada.want(200, "POST /v1/handover", "")).Safe {
		t.Error("safe to switch off with a full outbox")
	}
	ada.want(400, "POST /v1/handover?to=bo&to=ada", "")
	ada.want(400, "POST /v1/handover?to=", "")
	adaEnd.plugged.Store(true)
	ada.want(202, "PUT /v1/items/me/note/2?queue=ok&wait=0", "gone soon")
	for event := ""; !strings.Contains(event, "note/2"); event = adaEvents() {
	}
	// The event comes before the outbox has removed the write, and until then a direct one is refused.
	for end := time.Now().Add(time.Minute); len(decode[schema.Outbox](ada.want(200, "GET /v1/outbox", "")).Writes) > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the saved writes are still in the outbox")
		}
	}
	version := ada.want(200, "GET /v1/items/me/note/1", "").Header().Get("Cairn-Version")
	if got := bo.want(200, "GET /v1/items/ada/note/1?wait=1m&min="+version, ""); got.Body.String() != "second" || got.Header().Get("Cairn-Place") != "53.5,9.9" {
		t.Errorf("bo read %q with %v", got.Body, got.Header())
	}

	// A watch from an earlier listing misses nothing.
	boEvents := watch(t, boURL+"/v1/watch?prefix=note/2&since="+cursor)
	wantEvent(t, boEvents(), "version", "note/2")
	ada.want(412, "DELETE /v1/items/me/note/2?queue=ok&wait=1m", "", `If-Match: "1"`)
	ada.want(200, "DELETE /v1/items/me/note/2?wait=1m", "")
	wantEvent(t, boEvents(), "deleted", "note/2")
	bo.want(410, "GET /v1/items/ada/note/2?wait=1m", "")

	bo.want(200, "PUT /v1/keep?prefix=note/", "")
	if keeps := decode[schema.Keeps](bo.want(200, "GET /v1/keep?prefix=note/", "")).Keeps; len(keeps) != 1 || keeps[0].Items != 1 {
		t.Errorf("kept %+v", keeps)
	}
	bo.want(204, "DELETE /v1/keep?prefix=note/", "")
	bo.want(404, "DELETE /v1/keep?prefix=note/", "")
	if copies := decode[schema.Copies](bo.want(200, "GET /v1/copies", "")).Copies; len(copies) != 1 || !copies[0].Backup {
		t.Errorf("copies %+v", copies)
	}
	if status := decode[schema.Status](bo.want(200, "GET /v1/status", "")); status.Hearing != "neighbours" {
		t.Errorf("status %+v", status)
	}
	if metrics := bo.want(200, "GET /metrics", "").Body.String(); !strings.Contains(metrics, "\ncairn_neighbours 1\n") {
		t.Error(metrics)
	}

	// A device out of reach gets the note and the deletion by file.
	unplugged, _ := newCable()
	cy, _ := runDevice(t, "cy", unplugged)
	file := bo.want(200, "GET /v1/export?owner=ada", "").Body.String()
	if imported := decode[schema.Imported](cy.want(200, "POST /v1/import", file)); imported.Fresh != 2 {
		t.Errorf("imported %+v", imported)
	}
	cy.want(200, "GET /v1/items/ada/note/1?wait=1m&min="+version, "")
	cy.want(410, "GET /v1/items/ada/note/2?wait=1m&min=0", "")
}

func TestABodyOfUnstatedLengthIsHeldToTheLimit(t *testing.T) {
	t.Parallel()
	unplugged, _ := newCable()
	_, url := runDevice(t, "ada", unplugged)
	for major := 1; major <= 2; major++ {
		transport := &http.Transport{Protocols: new(http.Protocols), DisableKeepAlives: true}
		transport.Protocols.SetHTTP1(major == 1)
		transport.Protocols.SetUnencryptedHTTP2(major == 2)
		body := io.MultiReader(strings.NewReader(strings.Repeat(" ", item.MaxLargeBytes+1)))
		response := must(transport.RoundTrip(must(http.NewRequest("PUT", url+"/v1/items/me/big", body))))
		if response.Body.Close(); response.StatusCode != 413 || response.ProtoMajor != major {
			t.Error(response.Proto, response.Status)
		}
	}
}

func TestAWatchGivesItsCursorBeforeAnyEvent(t *testing.T) {
	t.Parallel()
	unplugged, _ := newCable()
	ada, url := runDevice(t, "ada", unplugged)
	response := must(http.Get(url + "/v1/watch"))
	defer response.Body.Close()
	cursor := decode[schema.Listing](ada.want(200, "GET /v1/items", "")).Cursor
	if first := must(bufio.NewReader(response.Body).ReadString('\n')); first != "id: "+cursor+"\n" {
		t.Errorf("it began with %q, and the cursor is %s", first, cursor)
	}
}

func TestAQueuedNoteReadsAsOldAsItIsAndPlansAnswerAsDescribed(t *testing.T) {
	t.Parallel()
	adaEnd, boEnd := newCable()
	ada, _ := runDevice(t, "ada", adaEnd)
	bo, _ := runDevice(t, "bo", boEnd)
	const fiveMinutes = 300_000
	ada.want(202, "PUT /v1/items/me/note?queue=ok&wait=0", "still there", "Idempotency-Key: k", fmt.Sprint("Cairn-Repeat-After-Ms: ", fiveMinutes),
		"Cairn-Urgent: true", "Content-Type: text/plain", "Cairn-Place: 53.5,9.9")
	if queued := decode[schema.Outbox](ada.want(200, "GET /v1/outbox", "")).Writes[0]; !queued.Urgent || queued.Type != "text/plain" {
		t.Errorf("queued %+v", queued)
	}
	adaEnd.plugged.Store(true)
	bo.awaitNeighbour()
	header := bo.want(200, "GET /v1/items/ada/note?wait=1m&min=1", "").Header()
	if must(strconv.Atoi(header.Get(schema.HeaderAge))) < fiveMinutes || header.Get(schema.HeaderUrgent) != "true" || header.Get("Content-Type") != "text/plain" {
		t.Errorf("bo read it with %v", header)
	}
	for path, other := range map[string]string{"/v1/keep": "/v1/next", "/v1/next": "/v1/keep"} {
		given := decode[schema.Plan](bo.want(200, "PUT "+path+"?near=53.5,9.9&owner=ada", ""))
		if ready := decode[schema.Readiness](bo.want(200, "GET /v1/ready?near=53.5,9.9", "")); given.HeldItems != 1 || ready.GroupBytes != 11 {
			t.Errorf("%+v, and %+v", given, ready)
		}
		if listed := bo.want(200, "GET "+path, "").Body.String(); !strings.Contains(listed, given.ID) {
			t.Error(listed)
		}
		bo.want(404, "DELETE "+other+"?id="+given.ID, "")
		bo.want(204, "DELETE "+path+"?id="+given.ID, "")
	}
}

func TestANoteDiscardedDuringATryIsNeverPublished(t *testing.T) {
	t.Parallel()
	adaEnd, boEnd := newCable()
	ada, _ := runDevice(t, "ada", adaEnd)
	bo, _ := runDevice(t, "bo", boEnd)
	// A device that has just started holds a try open while it listens for neighbours.
	ada.want(204, "DELETE "+ada.want(202, "PUT /v1/items/me/discarded?queue=ok&wait=100ms", "rumour").Header().Get("Location"), "")
	ada.want(202, "PUT /v1/items/me/deleted?queue=ok&wait=100ms", "rumour")
	ada.want(202, "DELETE /v1/items/me/deleted?queue=ok&wait=0", "")
	ada.want(202, "PUT /v1/items/me/last?queue=ok&wait=0", "fact")
	adaEnd.plugged.Store(true)
	bo.awaitNeighbour()
	bo.want(200, "GET /v1/items/ada/last?wait=1m&min=1", "")
	if e := decode[schema.Error](ada.want(503, "GET /v1/items/me/discarded?wait=0&min=0", "")); e.Reason != core.UnknownItem {
		t.Errorf("%+v", e)
	}
	ada.want(410, "GET /v1/items/me/deleted?wait=0&min=0", "")
	if saved := ada.server.device.Status().Counters["writes_saved"]; saved > 2 {
		t.Errorf("%d versions were saved, and not only the deletion and the last note", saved)
	}
}
