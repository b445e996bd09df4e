package client_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

func header(name string) func(*http.Request) string {
	return func(r *http.Request) string { return r.Header.Get(name) }
}

func TestARepeatSaysWhatItWasFirstSentOverAndWhetherItsTimeIsAGuess(t *testing.T) {
	floors := new(client.MemoryFloors)
	must(floors.Raise(adasMap, 5))
	device := script(t, floors, refusal(504, schema.Unconfirmed, ""), refusal(504, schema.Unconfirmed, schema.ReasonOrderUnknown))
	_, err := device.Put(t.Context(), "map", nil, client.WriteOptions{})
	doubt, _ := errors.AsType[*client.Error](err)
	if doubt.Reason != schema.ReasonOrderUnknown {
		t.Fatalf("it ended in %v", err)
	}
	must(floors.Raise(adasMap, 9))
	if _, err := device.Put(t.Context(), "map", nil, client.WriteOptions{IdempotencyKey: doubt.IdempotencyKey}); !errors.Is(err, client.ErrUnconfirmed) {
		t.Error(err)
	}
	over, guessed := device.sent(header(schema.HeaderSentOver)), device.sent(header(schema.HeaderRepeatGuessed))
	if !slices.Equal(over, []string{"5", "5", "5"}) || !slices.Equal(guessed, []string{"", "", "true"}) {
		t.Errorf("sent over %q, guessed %q", over, guessed)
	}
}

func TestAWriteIsMadeOverTheTipOfItsFirstTry(t *testing.T) {
	var device *scripted
	device = script(t, nil, func(w http.ResponseWriter, r *http.Request) { device.tip = 9; hangUp(w, r) }, version(8))
	device.tip = 7
	must(device.Put(t.Context(), "map", nil, client.WriteOptions{}))
	if over, key := device.sent(header(schema.HeaderSentOver)), device.sent(keyOf)[0]; !slices.Equal(over, []string{"7", "7"}) || schema.ClientKeys.Over(key) != 7 {
		t.Errorf("sent over %q, with the key %s", over, key)
	}
}

func TestACallersOwnKeyIsARepeatThatProvesNothingUnlessItIsCalledAFirstTry(t *testing.T) {
	for _, first := range []bool{false, true} {
		device := script(t, nil, hangUp, version(8))
		device.tip = 7
		must(device.Put(t.Context(), "map", nil, client.WriteOptions{IdempotencyKey: "mine", FirstTry: first}))
		got := device.sent(func(r *http.Request) string {
			return fmt.Sprintf("%s over %q new %t guessed %q", keyOf(r),
				r.Header.Get(schema.HeaderSentOver), r.Header.Get(schema.HeaderRepeatAfter) == "0", r.Header.Get(schema.HeaderRepeatGuessed))
		})
		want := slices.Repeat([]string{`mine over "0" new false guessed "true"`}, 2)
		if first {
			want = []string{`mine over "7" new true guessed ""`, `mine over "7" new false guessed ""`}
		}
		if !slices.Equal(got, want) {
			t.Errorf("first try %t: it sent %q", first, got)
		}
	}
}

type brokenFloors struct{}

func (brokenFloors) Raise(client.ItemID, uint64) (uint64, error) { return 0, fs.ErrPermission }

func TestAWriteIsSavedThoughItsFloorCannotBeKept(t *testing.T) {
	written, err := script(t, brokenFloors{}, version(5)).Put(t.Context(), "map", nil, client.WriteOptions{})
	if written.Version != 5 || !errors.Is(err, fs.ErrPermission) {
		t.Errorf("it gave %+v, %v", written, err)
	}
}

// dialling returns a client of the device that makes a new connection for each request, and passes it through a function.
func (s *scripted) dialling(change func(*net.TCPConn) net.Conn) *client.Client {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		return change(must(net.Dial(network, address)).(*net.TCPConn)), nil
	}}
	return must(client.New(client.Config{URL: s.server.URL, HTTP: &http.Client{Transport: transport}}))
}

func TestATryCountsTheWaitForItsConnection(t *testing.T) {
	const delay = 1200 * time.Millisecond
	device := script(t, nil, version(5))
	slow := device.dialling(func(conn *net.TCPConn) net.Conn {
		time.Sleep(delay)
		return conn
	})
	must(slow.Put(t.Context(), "map", nil, client.WriteOptions{}))
	if ms := must(strconv.ParseInt(device.sent(header(schema.HeaderRepeatAfter))[0], 10, 64)); ms < delay.Milliseconds() {
		t.Errorf("it says that it has waited %d ms", ms)
	}
}

func TestACallersOwnKeyWithAConditionGoesByThatAlone(t *testing.T) {
	device := script(t, nil, hangUp, version(8))
	must(device.Put(t.Context(), "map", nil, client.WriteOptions{IdempotencyKey: "mine", After: "earlier"}))
	got := device.sent(func(r *http.Request) string {
		return r.Header.Get(schema.HeaderAfter) + r.Header.Get(schema.HeaderSentOver) + r.Header.Get(schema.HeaderRepeatAfter)
	})
	if !slices.Equal(got, []string{"earlier0", "earlier0"}) {
		t.Errorf("it sent %q", got)
	}
}
