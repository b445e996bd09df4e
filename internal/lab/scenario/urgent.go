package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

const (
	leastUrgentBytes, mostUrgentBytes = 100, 10_000
	minUrgentGap                      = 100 * time.Millisecond
)

// addUrgentWrites has a random device write a new urgent item about where it stands, every
// gap on average. The items come last, and nobody reads them. A size of 0 draws each one's.
func (s *Scenario) addUrgentWrites(gap time.Duration, size int) error {
	if gap < minUrgentGap || gap > s.Duration() || s.Duration()/gap > maxItems/2 {
		return fmt.Errorf("urgent writes every %v: want a gap from %v to the length of the run, and at most %d of them", gap, minUrgentGap, maxItems/2)
	}
	if size < 0 || size > item.MaxUrgentBytes {
		return fmt.Errorf("urgent writes of %d bytes: want up to %d", size, item.MaxUrgentBytes)
	}
	rng := rand.New(rand.NewPCG(s.Seed, urgentStream))
	var writes []Op
	for at := drawBetween(rng, gap/2, gap*3/2); at < s.Duration(); at += drawBetween(rng, gap/2, gap*3/2) {
		owner, drawn := rng.IntN(s.Devices()), leastUrgentBytes+rng.IntN(mostUrgentBytes-leastUrgentBytes+1)
		it := Item{Owner: owner, Name: fmt.Sprintf("urgent/hazard-%05d", len(s.Items)), Bytes: cmp.Or(size, drawn), Urgent: true}
		if it.Placed = s.Radio.PositionErrorM >= 0; it.Placed {
			it.At = rounded(s.Movement.At(owner, at), 0)
		}
		writes = append(writes, Op{At: at, Kind: Write, Client: owner, Device: owner, Item: len(s.Items), Changed: it.Bytes})
		s.Items = append(s.Items, it)
	}
	s.Source = merged(s.Source, writes)
	return nil
}

// merged returns a source with more operations, which are in time order.
func merged(source OpSource, more []Op) OpSource {
	return func(yield func(Op) bool) error {
		rest, going := more, true
		err := source(func(op Op) bool {
			for ; going && len(rest) > 0 && rest[0].At <= op.At; rest = rest[1:] {
				going = yield(rest[0])
			}
			going = going && yield(op)
			return going
		})
		if err != nil || !going {
			return err
		}
		return OpList(rest...)(yield)
	}
}

func (s *Scenario) hasUrgentItems() bool {
	return slices.ContainsFunc(s.Items, func(it Item) bool { return it.Urgent })
}
