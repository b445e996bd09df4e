package api

import (
	"net/http"
	"strings"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/custody"
)

// resumed is a scripted device that has just been paused.
type resumed struct {
	*scripted
	stamped chan core.WriteRequest
}

func (d resumed) Meet(write core.WriteRequest) custody.Standing {
	d.stamped <- write
	return custody.Standing{}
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
