package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/testing/crewtest"
	"example.com/cairn/internal/testing/longtest"
)

// holdingProxy does something else before it passes a write on.
type holdingProxy func()

func (meanwhile holdingProxy) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPut {
		meanwhile()
		r = r.Clone(context.Background()) // so the client cannot date it anew
	}
	return http.DefaultTransport.RoundTrip(r)
}

// slowLookProxy also holds a look at the tip for longer than the client waits.
type slowLookProxy struct{ holdingProxy }

func (p slowLookProxy) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/items" {
		time.Sleep(2500 * time.Millisecond)
	}
	return p.holdingProxy.RoundTrip(r)
}

func TestAWriteThatAProxyHoldsUntilJustAfterItsCorrectionKeepsThat(t *testing.T) { // bug 1214
	longtest.Slow(t)
	t.Parallel()
	holdPastACorrection(t, func(p holdingProxy) http.RoundTripper { return p })
}

func TestAHeldWriteWhoseLookWasSlowTooKeepsItsCorrection(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	holdPastACorrection(t, func(p holdingProxy) http.RoundTripper { return slowLookProxy{p} })
}

func TestASlowLookMakesNoConflictWithAnEarlierWrite(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	crew := crewtest.New()
	defer crew.Close()
	url := crew.Add("ada", 0).URL
	crew.Add("bo", 0)
	direct, patient := must(client.New(client.Config{URL: url})), client.WriteOptions{Wait: time.Minute}
	floors := new(client.MemoryFloors)
	for _, hold := range []time.Duration{3 * time.Second, 0, 3 * time.Second} { // with no floor, and then an outdated one
		must(direct.Put(t.Context(), "note", []byte("not searched"), patient))
		slow := must(client.New(client.Config{URL: url, Floors: floors, HTTP: &http.Client{Transport: slowLookProxy{func() { time.Sleep(hold) }}}}))
		must(slow.Put(t.Context(), "note", []byte("2 trapped"), patient))
		if listed := must(direct.Entry(t.Context(), "ada", "note")); listed.Conflict {
			t.Errorf("held for %v: %+v", hold, listed)
		}
	}
}

func holdPastACorrection(t testing.TB, through func(holdingProxy) http.RoundTripper) {
	crew := crewtest.New()
	defer crew.Close()
	url := crew.Add("ada", 0).URL
	crew.Add("bo", 0)
	direct, patient := must(client.New(client.Config{URL: url})), client.WriteOptions{Wait: time.Minute}
	must(direct.Put(t.Context(), "note", []byte("not searched"), patient))
	held := must(client.New(client.Config{URL: url, HTTP: &http.Client{Transport: through(func() {
		time.Sleep(3 * time.Second)
		must(direct.Put(t.Context(), "note", []byte("2 trapped"), patient))
	})}}))
	// A slow look counts in its date, which may then show that it is the earlier.
	_, err := held.Put(t.Context(), "note", []byte("empty"), patient)
	got := must(direct.Get(t.Context(), "ada", "note", client.ReadOptions{}))
	if stands := errors.Is(err, client.ErrUnconfirmed) && string(got.Body) == "2 trapped"; !stands && (err != nil || !got.Conflict) {
		t.Errorf("it ends in %v, and the correction is erased: %+v", err, got)
	}
}

func TestTheLimitOnResendingCutsNeitherAStalledUploadNorALaterRequest(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set(schema.HeaderIncident, "flood"); r.Method != http.MethodPut {
			io.WriteString(w, `{"incident_id": "flood", "tip_ms": 1}`)
			return
		}
		if r.ContentLength > schema.LargeAbove {
			time.Sleep(5 * time.Second)
		}
		io.Copy(io.Discard, r.Body)
		version(5)(w, r)
	}))
	defer server.Close()
	var ms atomic.Int64
	far := must(client.New(client.Config{URL: server.URL, HTTP: &http.Client{Transport: &http.Transport{DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		return farConn{must(net.Dial(network, address)).(*net.TCPConn), &ms}, nil
	}}}}))
	if _, err := far.Put(t.Context(), "map", make([]byte, 8<<20), client.WriteOptions{Settle: client.NoWait}); err != nil {
		t.Error(err)
	}
	must(far.Put(t.Context(), "map", nil, client.WriteOptions{}))
	if must(far.Status(t.Context())); ms.Load() != 0 {
		t.Errorf("a later request has a limit of %d ms", ms.Load())
	}
}
