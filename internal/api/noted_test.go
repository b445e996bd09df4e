package api

import (
	"net/http"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/writing"
)

func TestAKeyedWriteIsRefusedOnlyOnceTheDiskHasNotedIt(t *testing.T) {
	r, d := newScripted(t, Access{})
	refuses := func(status, syncs int, line string, headers ...string) {
		t.Helper()
		d.syncs = 0
		if r.want(status, line, "empty", headers...); d.syncs != syncs {
			t.Errorf("%s %q: the answer waited for %d syncs, want %d", line, headers, d.syncs, syncs)
		}
	}
	d.write = core.WriteResult{Outcome: writing.NotSaved, Reason: writing.Alone}
	refuses(http.StatusServiceUnavailable, 1, "PUT /v1/items/me/note", "Idempotency-Key: a")
	refuses(http.StatusServiceUnavailable, 1, "PUT /v1/items/me/note", "Idempotency-Key: b", "Cairn-Repeat-After-Ms: 0")
	refuses(http.StatusServiceUnavailable, 0, "PUT /v1/items/me/note")

	d.write = core.WriteResult{Outcome: writing.Behind}
	refuses(http.StatusConflict, 1, "PUT /v1/items/me/note", "Idempotency-Key: c")
}
