package api

import (
	"context"
	"fmt"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/custody"
	"example.com/cairn/internal/knownbug"
)

// congested is a scripted device whose writes never end, and which notes the keys that it has stamped.
type congested struct {
	*scripted
	stamped map[string]bool
}

func (d congested) Meet(write core.WriteRequest) custody.Standing {
	d.stamped[write.IdempotencyKey] = true
	return d.scripted.Meet(write)
}

func (congested) Write(ctx context.Context, _ core.WriteRequest) (core.WriteResult, error) {
	<-ctx.Done()
	return core.WriteResult{}, ctx.Err()
}

func TestAWriteThatFindsNoSlotKeepsItsPlaceInTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		known := knownbug.Expect(t, 300, "was not stamped")
		r, scripted := newScripted(t, Access{})
		d := congested{scripted, map[string]bool{}}
		r.server = New(d, r.server.outbox, Access{})
		for n := range maxWrites {
			photo := httptest.NewRequestWithContext(t.Context(), "PUT", fmt.Sprint("http://localhost/v1/items/me/photo", n), nil)
			go r.server.ServeHTTP(httptest.NewRecorder(), photo)
			synctest.Wait()
		}
		r.want(429, "PUT /v1/items/me/victims", "empty", "Idempotency-Key: old")
		if !d.stamped["old"] {
			known.Error("the refused write was not stamped, so its repeat would pass a later edit")
		}
	})
}
