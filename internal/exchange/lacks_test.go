package exchange

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/disk/fake"
	"example.com/cairn/internal/identity"
	"example.com/cairn/internal/inventory"
	"example.com/cairn/internal/store"
)

// wishing is a device that wants every item.
type wishing struct{ Host }

func (wishing) Wished(store.Index) bool { return true }
func (wishing) Worth(store.Index) Worth { return Worth{Own: 1} }

// Bug 801. No neighbour has said that it holds the item.
func TestALinkIsAskedForWhatAReadAwaitsThoughTheGroupIsSaidToHaveIt(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	random := rand.NewChaCha8([32]byte{})
	incident, err := identity.NewIncident("test", random)
	check(err)
	van, err := incident.Enroll("van", random)
	check(err)
	catalog, err := store.Open(fake.NewPool().NewDisk(1), van, time.Unix(1e9, 0), 1)
	check(err)
	i, err := catalog.Learn(store.Listing{Owner: "base", Name: "map", Version: 1})
	check(err)

	const now = time.Minute
	x := New(Config{Store: catalog, Inventory: inventory.New(inventory.Config{Store: catalog}), Host: wishing{}})
	x.table.entry(i).inGroupAt = now
	for deadline, want := range map[time.Duration]bool{now - time.Second: false, now + time.Second: true} {
		x.table.entry(i).deadline = deadline
		isAsked := false
		x.Lacks(now, false, func(store.Index) bool { return true }, func(Lack) bool { isAsked = true; return true })
		if isAsked != want {
			t.Errorf("with %v left for the read, asking is %v", deadline-now, isAsked)
		}
	}
}
