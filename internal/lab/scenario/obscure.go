package scenario

import (
	"fmt"
	"math/rand/v2"

	"example.com/cairn/internal/lab/mobility"
)

// obscure takes away every hint but the reads themselves: names are random,
// nothing has a place, and device numbers no longer follow crews.
func obscure(s *Scenario) {
	rng := rand.New(rand.NewPCG(s.Seed, variantStream))
	number := rng.Perm(s.Devices())
	shuffled := make(mobility.Movement, s.Devices())
	for device, route := range s.Movement {
		shuffled[number[device]] = route
	}
	for i, it := range s.Items {
		name := fmt.Sprintf("%016x%016x", rng.Uint64(), rng.Uint64())
		s.Items[i] = Item{Owner: number[it.Owner], Name: name, Bytes: it.Bytes, Exists: it.Exists}
	}
	plain := s.Source
	s.Movement, s.Source = shuffled, func(yield func(Op) bool) error {
		return plain(func(op Op) bool {
			op.Client, op.Device = number[op.Client], number[op.Device]
			return yield(op)
		})
	}
}
