package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/longtest"
)

// Bug 3100. A second van, whose link is level, comes just before the first one's is cut. So the site never leaves the island, but the air is too busy for its news.
func TestALinkThatIsCutWhileBehindLeavesNoOldCopyOnOffer(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for _, behind := range []time.Duration{35 * time.Second, 70 * time.Second} {
		t.Run(fmt.Sprint(behind), func(t *testing.T) {
			t.Parallel()
			const hazard, secondVan = manyNames - 1, eastMate
			sc := sitesWithLongNames(manyNames)
			for n := range hazard {
				sc.Items[n].Exists = false
			}
			sc.Links = []scenario.Link{slowest(eastVan, westVan), satellite(secondVan, westVan)}
			s := onDemand(t, sc)
			s.walk(hill, secondVan)
			s.Expect(s.ReadPatiently(eastReader, hazard), record.OK)
			s.Play(eastVan, scenario.Unlink)
			s.editMany(0, hazard)
			edit := s.Save(owner, hazard)
			s.RunFor(time.Minute)
			s.Play(eastVan, scenario.Relink)
			s.Drop = func(frame medium.Delivery, to int) bool {
				return frame.From == secondVan && (s.carriesKind(frame, wire.Notices) || s.carriesKind(frame, wire.Pages))
			}
			due := s.Now() + time.Minute
			s.RunFor(behind - 2*time.Second)
			s.Place(secondVan, siteAt(1).Add(mobility.Point{X: -simtest.Hop}))
			s.RunFor(2 * time.Second)
			s.Play(eastVan, scenario.Unlink)
			for range 70 {
				if s.RunFor(time.Second); s.Now() > due && s.servesOlderThan(edit, eastReader) {
					t.Fatalf("%v after it was due, the old version is served", s.Now()-due)
				}
			}
			if s.listedAt(eastReader, hazard) >= edit.Version {
				t.Fatal("the news has come, so this shows nothing")
			}
			s.Drop = nil
			s.Within(2*time.Minute, "the doubt has ended", func() bool { return !s.Status(eastReader).Behind })
			s.expectLatest(edit, eastReader)
		})
	}
}
