package sparse

import (
	"math/rand/v2"
	"testing"
)

func TestByIDAgreesWithAMap(t *testing.T) {
	for seed := range uint64(20) {
		random, ids := rand.New(rand.NewPCG(seed, 0)), []uint32{0}
		for range 1 << (seed % 10) {
			ids = append(ids, random.Uint32())
		}
		var table ByID[uint32, int]
		model := map[uint32]*int{}
		for step := range 3000 {
			switch id, draw := ids[random.IntN(len(ids))], random.IntN(1000); {
			case draw == 0:
				table.Clear()
				clear(model)
			case draw < 400:
				table.Delete(id)
				delete(model, id)
			default:
				model[id] = new(step)
				table.Put(id, model[id])
			}
			for _, id := range ids {
				if table.Get(id) != model[id] || table.Len() != len(model) {
					t.Fatalf("seed %d, step %d: the table differs at %d", seed, step, id)
				}
			}
		}
	}
}
