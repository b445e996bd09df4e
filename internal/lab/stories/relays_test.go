package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

// Seed 25613 of the search. Without a repeat on each hop, hardly a message gets there and back.
func TestPartnersCompareOverManyLossyHops(t *testing.T) {
	t.Parallel()
	sc := crew(7, 3000)
	sc.Radio.Loss = 0.2
	s := begin(t, sc)
	for place, device := range []int{owner, 2, 3, 4, 5, 6, backup} {
		s.Place(device, beside(camp, 8*place))
	}
	s.RunFor(2 * time.Minute)
	const starts = 8
	compared := 0
	for range starts {
		s.Play(owner, scenario.Kill, scenario.Start)
		s.RunFor(time.Minute)
		if s.Status(owner).Counters["audits"] > 0 {
			compared++
		}
	}
	if t.Logf("after %d of %d starts the owner compared within a minute", compared, starts); compared < starts/2 {
		t.Fail()
	}
}
