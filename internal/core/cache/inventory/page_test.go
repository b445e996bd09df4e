package inventory

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

func TestAPageIsSortedHoweverItsKeysAreSpread(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for round := range 200 {
		items := make([]keyed, random.IntN(1<<(round%12)))
		for i := range items {
			items[i] = keyed{5<<(64-pageBits) | item.Key(random.Uint64()>>(pageBits+round%20)), store.Index(i)}
		}
		got := byKey(items)
		if slices.SortFunc(items, func(a, b keyed) int { return cmp.Compare(a.key, b.key) }); !slices.Equal(got, items) {
			t.Fatalf("round %d: %d items are out of order", round, len(items))
		}
	}
}
