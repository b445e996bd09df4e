package inventory

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSetsComeBackInNearlyTheLeastRoom(t *testing.T) {
	const limit = 100_000
	random := rand.New(rand.NewPCG(1, 0))
	for _, share := range []float64{0.5, 0.2, 0.07, 0.001} {
		var numbers []uint32
		for n := range uint32(limit) {
			if random.Float64() < share {
				numbers = append(numbers, n)
			}
		}
		b := appendSet(nil, numbers)
		if !slices.Equal(slices.Collect(setOf(b, limit)), numbers) {
			t.Errorf("a share of %v came back wrong", share)
		}
		p := float64(len(numbers)) / limit
		if least := -limit * (p*math.Log2(p) + (1-p)*math.Log2(1-p)) / 8; float64(len(b)) > 1.06*least {
			t.Errorf("a share of %v takes %d bytes, and could take %.0f", share, len(b), least)
		}
	}
}

func FuzzSet(f *testing.F) {
	f.Add([]byte(appendSet(nil, []uint32{0, 1, 70, 1<<nameBits - 1})))
	f.Add([]byte{31, 0xff, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, b []byte) {
		numbers := slices.Collect(setOf(b, 1<<nameBits))
		if again := slices.Collect(setOf(appendSet(nil, numbers), 1<<nameBits)); !slices.Equal(again, numbers) {
			t.Errorf("%v came back as %v", numbers, again)
		}
	})
}
