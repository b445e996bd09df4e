package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/simtest"
)

// Twelve layers of 100 KB are written, and a device that has heard only their news must find room for all in 600 KB.
func TestBodiesThatPackAreRankedAndChargedPacked(t *testing.T) {
	t.Parallel()
	const layers, layerBytes, reader = 12, 100_000, 2
	sc := simtest.Row(3, simtest.Together, slices.Repeat([]int{layerBytes}, layers)...)
	sc.Packs, sc.CopyBudgetBytes = 11, 600_000
	s := simtest.Begin(t, sc)
	s.RunFor(5 * time.Second)
	var versions []uint64
	for n := range layers {
		versions = append(versions, s.Expect(s.Write(0, 0, n, layerBytes), record.Saved).Version)
	}
	s.Within(time.Minute, "every layer is held", func() bool {
		for n, version := range versions {
			if !slices.Contains(s.Holds(reader, n), version) {
				return false
			}
		}
		return true
	})
	for n := range layers {
		if got := s.Get(reader, n).ReadResult.Sealed; len(got.Body()) != layerBytes || len(got.Stored) > layerBytes/10 || len(got.Stored) < layerBytes/11 {
			t.Errorf("layer %d has %d bytes, and takes %d", n, len(got.Body()), len(got.Stored))
		}
	}
	s.End()
}
