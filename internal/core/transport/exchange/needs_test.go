package exchange

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

func TestAnOwnersLostItemGoesAheadOfAMovedBackup(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	random := rand.NewChaCha8([32]byte{})
	incident, err := identity.NewIncident("test", random)
	check(err)
	owner, err := incident.Enroll("owner", random)
	check(err)
	x := Exchange{Config: Config{Air: new(air.Scheduler)}}
	x.Store, err = store.Open(fake.NewPool().NewDisk(1), owner, time.Unix(1e9, 0), 1)
	check(err)
	s := owner.Seal(item.Commit{Name: "map", Version: 1}, nil)
	_, err = x.Store.Learn(store.ListingOf(s, 0))
	check(err)

	ref := transfer.Ref{Key: s.Key(), Version: s.Version}
	regain, move := &errand{Ref: ref, to: owner.DeviceID}, &errand{Ref: ref, to: owner.DeviceID + 1}
	x.errands.list = []*errand{move, regain}
	x.Needs(0, nil, 0, nil)
	if regain.grade <= move.grade {
		t.Errorf("the owner's item has grade %d, and the move %d", regain.grade, move.grade)
	}
	x.crowd.firstUntil = time.Second // bug 161
	if x.Needs(0, nil, 0, nil); move.grade != 0 || regain.grade == 0 {
		t.Errorf("in a rush, the owner's item has grade %d, and the move that has ended %d", regain.grade, move.grade)
	}
}
