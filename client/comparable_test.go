package client_test

import (
	"reflect"
	"testing"

	"example.com/cairn/client"
)

// Programs compare these with ==, as with the zero Item that Entry gives for an unknown name.
func TestWhatAReleaseLetProgramsCompareStaysComparable(t *testing.T) {
	for _, value := range []any{
		client.Config{}, client.Device{}, client.Error{}, client.Event{}, client.Extent{}, client.Filter{}, client.Holder{}, client.Item{},
		client.ItemID{}, client.KeepOptions{}, client.Member{}, client.Neighbour{}, client.Place{}, client.Query{}, client.QueuedWrite{},
		client.ReadOptions{}, client.Revoked{}, client.SameAs{}, client.Selection{}, client.Written{},
	} {
		if !reflect.TypeOf(value).Comparable() {
			t.Errorf("%T is not", value)
		}
	}
}
