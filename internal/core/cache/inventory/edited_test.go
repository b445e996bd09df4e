package inventory

import (
	"testing"

	"example.com/cairn/internal/model/item"
)

// The holder has told of the new version before its notice came.
func TestSilenceAfterAnEditShowsNothingUntilTheHolderHasToldAgain(t *testing.T) {
	const items = 3 * maxEdited
	a, b := newDevice(1, items), newDevice(2, items)
	b.Member = func(item.DeviceID) bool { return true }
	for n := range items {
		a.hold(n)
	}
	a.tell(b, 0)
	for n := range items {
		b.Superseded(b.index(n))
		if b.Tick(); b.Covers(b.index(n)) {
			t.Fatalf("after edit %d, it takes the item to have no holder", n)
		}
	}
	a.tell(b, 0)
	if b.Tick(); !b.Covers(b.index(0)) || !b.Of(a.id).Holds(b.index(0)) {
		t.Error("it has not taken the holder's word since")
	}
}
