package exchange

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

type noHazards struct{ Host }

func (noHazards) Urgent(store.Index) bool { return false }

func TestOnlyAMemberIsAskedALittleUnderThePrice(t *testing.T) {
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
	x := Exchange{Config: Config{Host: noHazards{}}}
	x.Store, err = store.Open(fake.NewPool().NewDisk(1), owner, time.Unix(1e9, 0), 1)
	check(err)
	_, err = x.Store.Learn(store.ListingOf(owner.Seal(item.Commit{Name: "map", Version: 1}, nil), 0))
	check(err)

	const now = 10 * time.Second
	e, w := x.table.blank(0), &want{flags: sourced, waiting: air.Scale(waitReads), deadline: now + time.Second}
	for above, want := range map[air.Grade][2]bool{0: {true, true}, air.Octave: {true, false}, 2 * air.Octave: {false, false}} {
		x.Air = air.New(0, owner.DeviceID, 2_000_000, false, rand.New(random))
		price := x.grade(now, e, w, source{}) + above
		for at := time.Duration(0); at < now; at += 10 * time.Millisecond {
			x.Air.Heard(at, owner.DeviceID+1, air.Label{Grade: price, Next: price}, 1)
		}
		if got := [2]bool{x.affordable(now, e, w, source{inGroup: true}), x.affordable(now, e, w, source{})}; got != want {
			t.Errorf("%d under the price, a member and a stranger are asked: %v", above, got)
		}
	}
}
