package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/testing/noise"
)

func TestPhotosWhoseTakerHasLeftHoldUpNoOther(t *testing.T) { // bug 1416
	t.Parallel()
	const stranded, van = 8, colleague
	sc := crew(3, slices.Repeat([]int{1000}, stranded+1)...)
	sc.Specials = []scenario.Special{{Device: backup, CopyBudgetBytes: smallBudget}}
	s, pixels := begin(t, sc), noise.Bytes(smallBudget+stranded)
	put := func(n, size int, wait time.Duration) *sim.Call {
		call, err := s.WriteLarge(owner, owner, n, pixels[n:n+size], 0, wait)
		if err != nil {
			t.Fatal(err)
		}
		return call
	}
	s.walk(hill, backup) // beside which they would be refused, as it could not take their repair
	s.RunFor(time.Minute)
	var photos []*sim.Call
	for n := range stranded {
		photos = append(photos, put(n, smallBudget, 3*time.Minute))
	}
	s.RunFor(5 * time.Second)
	s.Place(backup, beside(camp, backup))
	s.walk(harbour, van)
	for _, photo := range photos {
		s.Expect(photo, record.Unconfirmed)
	}
	s.Expect(put(stranded, 400_000, 20*time.Second), record.Saved)
	s.walk(camp, van)
	s.timed(3*time.Minute, "saving the others", func() bool { return s.Counters()["writes_saved"] == stranded+1 })
	s.End()
}
