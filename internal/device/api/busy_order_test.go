package api

import (
	"context"
	"fmt"
	"io"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"example.com/cairn/internal/core"
)

// congested is a scripted device whose writes never end.
type congested struct {
	*scripted
	noted map[string]bool
}

func (d congested) Note(write core.WriteRequest) { d.noted[write.IdempotencyKey] = true }

func (congested) Write(ctx context.Context, _ core.WriteRequest) (core.WriteResult, error) {
	<-ctx.Done()
	return core.WriteResult{}, ctx.Err()
}

func TestAWriteThatFindsNoSlotKeepsItsPlaceInTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, scripted := newScripted(t, Access{})
		d := congested{scripted, map[string]bool{}}
		r.server = New(d, r.server.outbox, Access{})
		for n := range maxWrites {
			photo := httptest.NewRequestWithContext(t.Context(), "PUT", fmt.Sprint("http://localhost/v1/items/me/photo", n), nil)
			go r.server.ServeHTTP(httptest.NewRecorder(), photo)
			synctest.Wait()
		}
		r.want(429, "PUT /v1/items/me/victims", "empty", "Idempotency-Key: old")
		if !d.noted["old"] {
			t.Error("the refused write was not noted, so its repeat would pass a later edit")
		}
	})
}

func TestAWriteWhoseUploadIsCutOrStallsKeepsItsPlaceInTheOrder(t *testing.T) {
	for _, cut := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			r, scripted := newScripted(t, Access{})
			d := congested{scripted, map[string]bool{}}
			r.server = New(d, r.server.outbox, Access{})
			upload := func() *io.PipeWriter {
				body, client := io.Pipe()
				request := httptest.NewRequestWithContext(t.Context(), "PUT", "http://localhost/v1/items/me/map", body)
				request.Header.Set("Idempotency-Key", "old")
				go r.server.ServeHTTP(httptest.NewRecorder(), request)
				t.Cleanup(func() {
					client.Close()
					synctest.Wait() // the scripted device takes one request at a time
				})
				synctest.Wait()
				return client
			}
			if first := upload(); cut {
				first.CloseWithError(io.ErrUnexpectedEOF)
				synctest.Wait()
			} else {
				upload()
			}
			if !d.noted["old"] {
				t.Errorf("cut %t: the first try was not noted, so its repeat would pass a later edit", cut)
			}
		})
	}
}

func TestAWriteHasItsPlaceInTheOrderBeforeItsBodyComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, scripted := newScripted(t, Access{})
		d := congested{scripted, map[string]bool{}}
		body, client := io.Pipe()
		defer client.Close()
		request := httptest.NewRequestWithContext(t.Context(), "PUT", "http://localhost/v1/items/me/map", body)
		request.Header.Set("Idempotency-Key", "old")
		go New(d, r.server.outbox, Access{}).ServeHTTP(httptest.NewRecorder(), request)
		if synctest.Wait(); !d.noted["old"] {
			t.Error("it is not noted, so after a crash its repeat would pass a later edit")
		}
	})
}
