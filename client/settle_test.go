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
