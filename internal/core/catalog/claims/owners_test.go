package claims

import (
	"math/rand/v2"
	"testing"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// drawOwners returns a set, and the same as a mask. Owner 15 is never listed, and stands for the unknown.
func drawOwners(rng *rand.Rand) (o Owners, mask uint16) {
	var list []item.DeviceID
	for range rng.IntN(12) {
		owner := rng.IntN(15)
		list, mask = append(list, item.DeviceID(owner)), mask|1<<owner
	}
	if o = Of(list...); rng.IntN(2) == 0 {
		return o.Not(), ^mask
	}
	return o, mask
}

func maskOf(o Owners) (mask uint16) {
	for owner := range 16 {
		if o.Has(item.DeviceID(owner)) {
			mask |= 1 << owner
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
		if a.And(b).IsEmpty() != (ma&mb == 0) || a.Or(b).IsAll() != (^(ma|mb) == 0) || a.Equal(b) != (ma == mb) {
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
