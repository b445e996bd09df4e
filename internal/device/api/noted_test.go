package api

import (
	"net/http"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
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

func TestAStalledDiskDoesNotHoldARefusalPastItsWait(t *testing.T) { // bug 1346
	r, d := newScripted(t, Access{})
	d.write = core.WriteResult{Outcome: writing.NotSaved, Reason: writing.NoTime}
	for wait, syncs := range map[time.Duration]int{time.Second: 1, 5 * time.Second: 0} {
		d.takes, d.syncs = wait, 0
		if r.want(http.StatusServiceUnavailable, "PUT /v1/items/me/note?wait="+wait.String(), "empty", "Idempotency-Key: a"); d.syncs != syncs {
			t.Errorf("after all of a wait of %v, the answer waited for %d syncs, want %d", wait, d.syncs, syncs)
		}
	}
}
