package claims

import (
	"math/rand/v2"
	"testing"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// sample has some owners that sets may list, and after them one of each lot that none does.
var sample = func() (owners []item.DeviceID) {
	for owner := range item.DeviceID(64 - LotCount) {
		owners = append(owners, owner)
	}
	for owner, seen := item.DeviceID(100), uint32(0); seen != allLots; owner++ {
		if bit := uint32(1) << LotOf(owner); seen&bit == 0 {
			owners, seen = append(owners, owner), seen|bit
		}
	}
	return owners
}()

// drawOwners returns a set, and the same as a mask over the sample.
func drawOwners(rng *rand.Rand) (o Owners, mask uint64) {
	lots := []uint32{0, allLots, rng.Uint32()}[rng.IntN(3)]
	for at, owner := range sample {
		mask |= uint64(lots>>LotOf(owner)&1) << at
	}
	o = InLots(lots)
	for range rng.IntN(12) {
		if at := rng.IntN(64 - LotCount); rng.IntN(2) == 0 {
			o, mask = o.Or(Of(sample[at])), mask|1<<at
		} else {
			o, mask = o.Without(Of(sample[at])), mask&^(1<<at)
		}
	}
	return o, mask
}

func maskOf(o Owners) (mask uint64) {
	for at, owner := range sample {
		if o.Has(owner) {
			mask |= 1 << at
		}
	}
	return mask
}

func TestSetsOfOwnersAgreeWithMasks(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		a, ma := drawOwners(rng)
		b, mb := drawOwners(rng)
		if maskOf(a) != ma || maskOf(a.And(b)) != ma&mb || maskOf(a.Or(b)) != ma|mb || maskOf(a.Without(b)) != ma&^mb {
			t.Fatalf("%v and %v are combined wrongly", a, b)
		}
		if a.And(b).IsEmpty() != (ma&mb == 0) || a.Or(b).IsAll() != (^(ma|mb) == 0) || a.Equal(b) != (ma == mb) || a.Covers(b) != (mb&^ma == 0) {
			t.Fatalf("%v and %v are compared wrongly", a, b)
		}
		most := rng.IntN(8)
		if wider := a.Within(most); ma&^maskOf(wider) != 0 || len(wider.list) > most {
			t.Fatalf("%v within %d is %v", a, most, wider)
		}
		var w wire.Writer
		a.Write(&w)
		if r := wire.NewReader(w); !ReadOwners(&r).Equal(a) || r.More() {
			t.Fatalf("%v does not come back", a)
		}
		if r := wire.NewReader(w[:len(w)-1]); !ReadOwners(&r).IsAll() {
			t.Fatalf("%v, cut short, rules out some owner", a)
		}
	}
}
