package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/testing/longtest"
)

// The edit's body is still on the air near its owner, where it hides some of the notices' frames.
func TestNewsCrossesEightIdleHopsInHalfASecond(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const last, edits = 9, 100
	sc := crew(last+1, 50_000)
	for device := range sc.Movement {
		sc.Movement[device] = mobility.Still(mobility.Point{X: 100 * float64(device)})[0]
	}
	s := begin(t, sc)
	s.RunFor(20 * time.Second)
	var took []time.Duration
	for range edits {
		edit := s.Save(owner, note)
		saved := s.Now()
		for s.knows(last, note) != edit.Version && s.Now() < saved+time.Minute {
			s.RunFor(20 * time.Millisecond)
		}
		took = append(took, s.Now()-saved)
		s.RunFor(3 * time.Second)
	}
	slices.Sort(took)
	if t.Log("median", took[edits/2], "nine in ten", took[edits*9/10], "most", took[edits-1]); took[edits*3/4] > time.Second/2 {
		t.Errorf("a quarter of the edits took %v or more", took[edits*3/4])
	}
}
