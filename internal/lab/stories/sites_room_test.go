package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

// Bug 1130.
func TestALinksEndFetchesWhatItHasRoomForAndNoMore(t *testing.T) {
	t.Parallel()
	const fitting, tooLarge = 0, 1
	sc := twoSites(simtest.Together, 100_000, 250_000)
	sc.Specials = append(sc.Specials, scenario.Special{Device: eastVan, CopyBudgetBytes: 200_000})
	s := onDemand(t, sc)
	for range 3 {
		if read := s.Await(s.Read(eastVan, eastVan, tooLarge)); read.Served() {
			t.Error("it has served more than its budget")
		}
	}
	s.RunFor(20 * time.Second)
	if carried := s.Counters()["link_body_bytes"]; carried > 0 {
		t.Errorf("the link has carried %d bytes in vain", carried)
	}
	s.Expect(s.ReadPatiently(eastVan, fitting), record.OK)
	s.Expect(s.ReadPatiently(eastReader, fitting), record.OK)
	s.End()
}
