package core

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

func TestTheIndexOfALargeCatalogIsInOrderAndOneNameNeedsNone(t *testing.T) {
	random, clock := rand.New(rand.NewPCG(1, 1)), Clock{Wall: time.Unix(1_800_000_000, 0)}
	keys := rand.NewChaCha8([32]byte{})
	incident, _ := identity.NewIncident("test", keys)
	self, _ := incident.Enroll("self", keys)
	n, err := Start(Config{Identity: self, Disk: fake.NewPool().NewDisk(1)}, clock)
	if err != nil {
		t.Fatal(err)
	}
	for round, more := range []int{sortedAtOnce + 5000, 1, 300} {
		var last store.Listing
		for range more {
			last = store.Listing{Owner: fmt.Sprint("d", random.IntN(4)), Name: fmt.Sprint([]string{"u", "\u00fc", "u\u0308"}[random.IntN(3)], random.IntN(100_000)), Version: 1 << 30}
			if _, err := n.store.Learn(last); err != nil {
				t.Fatal(err)
			}
		}
		found := n.List(clock, Query{Owner: last.Owner, Prefix: last.Name, Exact: true}).Items
		if len(found) != 1 || found[0].Name != last.Name || round == 0 && n.index != nil {
			t.Errorf("%d items have the name %q, and finding them has sorted %d", len(found), last.Name, len(n.index))
		}
		index := n.byName(nil)
		if len(slices.Compact(slices.Clone(index))) != n.store.Len() || !slices.IsSortedFunc(index, func(a, b store.Index) int { return n.fullName(a).compare(n.fullName(b)) }) {
			t.Fatalf("with %d names, the index is out of order", n.store.Len())
		}
	}
}
