package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/noise"
)

// Bug 2343. The base keeps its whole version while the edits' chunks cross, so the deltas of the list add up to about its size.
func TestABaseGetsALargeItemThatIsEditedFasterThanItsChunksCross(t *testing.T) {
	t.Parallel()
	sc := twoSites(10, 1000)
	sc.Links = nil
	base := addBase(sc, westVan)
	sc.Links[0].BitsPerS = 256_000
	s := story{simtest.Begin(t, sc)}
	s.RunFor(15 * time.Second)
	body := noise.Bytes(280_000)
	for round := range 5 {
		for edit := range 4 {
			body = slices.Concat([]byte{byte(round), byte(edit)}, body[2:])
			s.saveLarge(body)
			s.RunFor(time.Duration(1+edit) * 500 * time.Millisecond)
		}
		s.Expect(s.readLarge(base, 30*time.Second), record.OK)
	}
	s.expectLarge(body, base)
	s.End()
}
