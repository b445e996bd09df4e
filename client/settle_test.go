package client_test

import (
	"net/http"
	"testing"
	"time"

	"example.com/cairn/client"
)

func TestAWriteIsRepeatedHoweverLongItsFirstTryHasTaken(t *testing.T) {
	t.Parallel()
	const settle = time.Second
	device := script(t, nil, func(w http.ResponseWriter, r *http.Request) { time.Sleep(settle); hangUp(w, r) }, version(8))
	if written, err := device.Put(t.Context(), "map", nil, client.WriteOptions{Settle: settle}); err != nil || written.Version != 8 {
		t.Errorf("it ends in %+v, %v", written, err)
	}
}

// A device refuses a parameter that it does not know, where it would ignore a header.
func TestWhatWasSeenGoesInTheQuery(t *testing.T) {
	device := script(t, nil, version(8))
	must(device.Put(t.Context(), "map", nil, client.WriteOptions{Seen: &client.Seen{Versions: []uint64{7, 5}, Keys: []string{"a&b"}}}))
	if got := device.sent(func(r *http.Request) string { return r.URL.RawQuery })[0]; got != "seen=7&seen=5&wait=5s&wrote=a%26b" {
		t.Error(got)
	}
}
