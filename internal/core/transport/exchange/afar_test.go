package exchange

import (
	"crypto/rand"
	"testing"
	"time"

	"example.com/cairn/internal/core/cache/inventory"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// wishful is a device that would like every item.
type wishful struct{ Host }

func (wishful) Wished(store.Index) bool { return true }
func (wishful) Urgent(store.Index) bool { return false }
func (wishful) Worth(store.Index) Worth { return Worth{Own: 1} }

func TestOnlyAWishWaitsOnHearsayBeforeALinkIsAsked(t *testing.T) { // bug 801
	self := must(must(identity.NewIncident("flood", rand.Reader)).Enroll("van", rand.Reader))
	catalog := must(store.Open(fake.NewPool().NewDisk(1), self, time.Unix(1_900_000_000, 0), 1))
	must(catalog.Learn(store.Listing{Owner: "ada", Name: "map", Version: 5, Size: 1000}))
	x := New(Config{Store: catalog, Inventory: inventory.New(inventory.Config{Store: catalog}), Host: wishful{}})
	const now = time.Minute
	isLacked := func() (lacked bool) {
		x.Lacks(now, false, func(store.Index) bool { return true }, func(Lack) bool { lacked = true; return false })
		return lacked
	}

	e := x.table.entry(0)
	if !isLacked() {
		t.Fatal("the link is not asked for what nobody has")
	}
	if e.inGroupAt = now; isLacked() {
		t.Error("the link is asked for a wish that the group is said to have")
	}
	if e.deadline = now + time.Second; !isLacked() {
		t.Error("a read waits for a holder that nobody has heard")
	}
}

func TestWhatIsSoughtForAFarEndIsForgottenWithItsRequest(t *testing.T) { // bug 3105
	self := must(must(identity.NewIncident("flood", rand.Reader)).Enroll("van", rand.Reader))
	catalog := must(store.Open(fake.NewPool().NewDisk(1), self, time.Unix(1_900_000_000, 0), 1))
	for _, name := range []string{"theirs", "ours first", "ours later"} {
		must(catalog.Learn(store.Listing{Owner: "ada", Name: name, Version: 5, Size: 100_000}))
	}
	x, requested := New(Config{Store: catalog, Inventory: inventory.New(inventory.Config{Store: catalog}), Host: wishful{}}), true
	x.Requested = func(store.Index) bool { return requested }
	const now = time.Minute
	x.Pursue(now, 1)
	for i := range store.Index(3) {
		x.Seek(now, i, 0)
	}
	x.Pursue(now, 2)
	if x.sweep(now); len(x.table.entries) != 3 {
		t.Fatal("an item is not sought while it is asked for")
	}
	requested = false
	if x.sweep(now); x.table.find(0) != nil || !x.Wanted(now, 1) || !x.Wanted(now, 2) {
		t.Errorf("still sought: %v for the far end, and %v and %v for this device", x.Wanted(now, 0), x.Wanted(now, 1), x.Wanted(now, 2))
	}
}
