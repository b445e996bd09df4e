package outbox

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/testing/longtest"
)

// An owner whose disk is whole publishes its edits in the order in which they came, whatever happens between them.
func TestQueuedEditsKeepTheirOrderAtRandom(t *testing.T) {
	seeds := uint64(10)
	if longtest.Wanted() {
		seeds = 100
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d, random := newOwner(t), rand.New(rand.NewPCG(seed, 0))
			var sent []string
			pipeline := func(edits int, pause time.Duration) {
				d.now += pause
				arrived := host{d}.Time()
				d.now += time.Millisecond
				for n := range edits {
					write := edit(fmt.Sprint("edit ", len(sent)))
					write.Arrived, write.Unseen, write.Connection = arrived+time.Duration(n), pause, uint64(arrived)
					d.queues(write)
					sent = append(sent, string(write.Body))
				}
			}
			events := []func(){
				func() { pipeline(1, 0) }, func() { pipeline(3, 0) }, func() { pipeline(3, 5*time.Second) },
				d.restart, d.restart, d.meetsManyKeys, d.meet,
			}
			for range 10 {
				events[random.IntN(len(events))]()
			}
			if d.meet(); !slices.Equal(d.published, sent) || len(d.List()) > 0 || slices.ContainsFunc(d.neighbour.List(d.clock(), core.Query{}).Items, isInConflict) {
				t.Errorf("of %d edits, %q were published and %q refused", len(sent), d.published, d.keys(true))
			}
		})
	}
}

func isInConflict(l core.Listed) bool { return l.Displaced != 0 }
