package sparse

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTableAndSetAgreeWithAnArray(t *testing.T) {
	var table Table[int]
	var set Set
	var plain [300]int
	random := rand.New(rand.NewPCG(1, 2))
	for step := 1; step < 4000; step++ {
		// The tables first fill, and then empty.
		i, in := random.IntN(len(plain)-20), random.IntN(2000) > step
		if set.Put(i, in); in {
			*table.At(i) += step
			plain[i] += step
		} else {
			table.Delete(i)
			plain[i] = 0
		}
		var got, want []int
		for i, value := range plain {
			if table.Get(i) != value || set.Has(i) != (value != 0) {
				t.Fatalf("step %d: %d has %d and %v, want %d", step, i, table.Get(i), set.Has(i), value)
			} else if value != 0 {
				want = append(want, value)
			}
		}
		for value := range table.Values {
			got = append(got, *value)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("step %d: the values are %v, want %v", step, got, want)
		}
	}
}
