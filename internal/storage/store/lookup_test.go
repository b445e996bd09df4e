package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"example.com/cairn/internal/model/item"
)

func TestAroundYieldsEveryKeyOfARangeOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for round := range 300 {
		c := newCatalog()
		for n := range random.IntN(200) {
			if n == round {
				c = c.fork()
			}
			if _, err := c.Learn(Listing{Owner: "ada", Name: fmt.Sprint("note/", round, "/", n), Version: 1}); err != nil {
				t.Fatal(err)
			}
		}
		width := item.Key(math.MaxUint64) >> random.IntN(10)
		for _, low := range []item.Key{0, item.Key(random.Uint64()) &^ width, ^width} {
			times := map[Index]int{}
			for i := range c.Around(low, low|width) {
				times[i]++
			}
			for i := range Index(c.Len()) {
				if inside := c.Entry(i).Key&^width == low; times[i] > 1 || inside && times[i] == 0 {
					t.Fatalf("round %d: key %x came %d times from %x to %x", round, c.Entry(i).Key, times[i], low, low|width)
				}
			}
		}
	}
}
