package inventory

import (
	"testing"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

func TestOneShortBeaconTellsThatEverythingIsHeld(t *testing.T) {
	const items, deleted = 400, 7
	a, same, ahead := newDevice(1, items), newDevice(2, items), newDevice(3, items+1)
	for n := range items {
		a.hold(n)
	}
	deletion := &item.Sealed{Commit: item.Commit{Owner: "owner", Name: "7", Version: 2, Deleted: true}}
	for _, d := range []*device{a, same, ahead} {
		d.Update(must(d.Store.Learn(store.ListingOf(deletion, 0))))
	}
	expect := func(d *device, held func(n int) bool) {
		t.Helper()
		for n := range d.Store.Len() {
			if want := n != deleted && held(n); d.Of(a.id).Holds(d.index(n)) != want {
				t.Fatalf("device %d takes item %d to be held: %v", d.id, n, !want)
			}
		}
	}
	a.tell(newDevice(4, items), 0) // so that it is calm

	a.SendPages(0)
	if len(a.message) > 9 {
		t.Errorf("it takes %d bytes", len(a.message))
	}
	a.deliver(same)
	expect(same, func(int) bool { return true })

	a.tell(ahead, 0)
	page := func(n int) int { return pageOf(ahead.Store.Entry(ahead.index(n)).Key) }
	expect(ahead, func(n int) bool { return page(n) != page(items) })

	a.held.set(a.index(8), false) // as if the word of that change were lost
	a.tell(same, 0)
	expect(same, func(n int) bool { return n != 8 })
}
