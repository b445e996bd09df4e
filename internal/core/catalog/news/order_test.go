package news

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

func TestTheOrderIsThatOfVersionsHoweverCloseOrFarApart(t *testing.T) {
	keys := rand.NewChaCha8([32]byte{})
	incident, _ := identity.NewIncident("test", keys)
	self, _ := incident.Enroll("self", keys)
	for seed, spread := range []item.Version{1, 1 << 30, item.MaxUnsignedVersion / 8} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		catalog, err := store.Open(fake.NewPool().NewDisk(1), self, time.Unix(1_800_000_000, 0), 1)
		if err != nil {
			t.Fatal(err)
		}
		o, versions := newOrder(catalog), map[string]item.Version{}
		for _, changes := range []int{2000, 1, 300} {
			for range changes {
				name := fmt.Sprint(random.IntN(3000))
				was := versions[name]
				versions[name] = max(was+1, item.Version(random.IntN(8))*spread+item.Version(random.IntN(50)))
				i, err := catalog.Learn(store.Listing{Owner: "other", Name: name, Version: versions[name]})
				if err != nil {
					t.Fatal(err)
				}
				o.raise(i, was)
			}
			got := o.between(bottom, aboveAll)
			if len(slices.Compact(slices.Clone(got))) != len(versions) || !slices.IsSortedFunc(got, func(a, b store.Index) int { return inOrder(o.slot(a), o.slot(b)) }) {
				t.Fatalf("seed %d: %d items are out of order", seed, len(versions))
			}
		}
	}
}
