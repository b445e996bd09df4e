package api

import (
	"net/http"
	"strings"
	"testing"

	"example.com/cairn/internal/core"
)

// resumed is a scripted device that has just been paused.
type resumed struct{ *scripted }

func (resumed) Undatable(core.WriteRequest) bool { return true }

func TestAWriteThatMayHaveWaitedOutAPauseMustBeRepeated(t *testing.T) {
	r, scripted := newScripted(t, Access{})
	listener := must(Listen("127.0.0.1:0", Access{}))
	go New(resumed{scripted}, r.server.outbox, Access{}).Serve(t.Context(), listener)
	transport := &http.Transport{Protocols: new(http.Protocols), DisableKeepAlives: true}
	transport.Protocols.SetUnencryptedHTTP2(true)
	for _, query := range []string{"", "?queue=ok"} {
		response := must(transport.RoundTrip(must(http.NewRequest("PUT", "http://"+listener.Addr().String()+"/v1/items/me/note"+query, strings.NewReader("x")))))
		if response.Body.Close(); response.StatusCode != http.StatusTooManyRequests || len(scripted.writes) > 0 || response.Header.Get("Idempotency-Key") == "" {
			t.Errorf("%q: it got %s with %v, and the device %d writes", query, response.Status, response.Header, len(scripted.writes))
		}
	}
}
