package client_test

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/api/schema"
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

func TestACallersOwnKeyIsNeverDated(t *testing.T) {
	device := script(t, nil, hangUp, version(5))
	must(device.Put(t.Context(), "map", nil, client.WriteOptions{IdempotencyKey: "mine", After: "earlier"}))
	dates, after := device.sent(header(schema.HeaderRepeatAfter)), device.sent(header(schema.HeaderAfter))
	if !slices.Equal(dates, []string{"", ""}) || !slices.Equal(after, []string{"earlier", "earlier"}) {
		t.Errorf("dated %q, after %q", dates, after)
	}
}
