package client_test

import (
	"testing"
	"time"

	"example.com/cairn/client"
)

func TestTheBoardOfAnAreaCountsWhatHasNoPlaceByItsLastWrite(t *testing.T) { // bug 3228
	_, _, bo, c := pairOf(t, nil)
	here := &client.Place{Lat: 53.5, Lon: 9.9}
	must(c.Put(t.Context(), "records/victim/placed later", []byte("{}"), client.WriteOptions{Wait: time.Minute}))
	bo.Stop()
	expect := func(records, unplaced int) {
		t.Helper()
		if b := must(c.Board(t.Context(), client.Selection{Near: "53.5,9.9", WithinM: 100}, client.NoWait)); len(b.Records) != records || b.Unplaced != unplaced {
			t.Errorf("the board has %d records, and %d with no place", len(b.Records), b.Unplaced)
		}
	}
	must(c.Put(t.Context(), "records/victim/new", []byte("{}"), client.WriteOptions{Queue: true, Wait: client.NoWait}))
	expect(0, 2)
	must(c.Put(t.Context(), "records/victim/placed later", []byte("{}"), client.WriteOptions{Queue: true, Wait: client.NoWait, Place: here}))
	expect(1, 1)
}
