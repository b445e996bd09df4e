package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/longtest"
)

// cutBehind cuts the link of the east's van when it has lacked an edit for so long. A second van, whose link is level, comes just before.
// So the site never leaves the island, but the air is too busy for that van's news. It also returns when the edit is due.
func cutBehind(t *testing.T, behind time.Duration) (s story, edit *sim.Call, due time.Duration) {
	const hazard, secondVan = manyNames - 1, eastMate
	sc := sitesWithLongNames(manyNames)
	for n := range hazard {
		sc.Items[n].Exists = false
	}
	sc.Links = []scenario.Link{slowest(eastVan, westVan), satellite(secondVan, westVan)}
	s = onDemand(t, sc)
	s.walk(hill, secondVan)
	s.Expect(s.ReadPatiently(eastReader, hazard), record.OK)
	s.Play(eastVan, scenario.Unlink)
	s.editMany(0, hazard)
	edit = s.Save(owner, hazard)
	s.RunFor(time.Minute)
	s.Play(eastVan, scenario.Relink)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return frame.From == secondVan && (s.carriesKind(frame, wire.Notices) || s.carriesKind(frame, wire.Pages))
	}
	due = s.Now() + time.Minute
	s.RunFor(behind - 2*time.Second)
	s.Place(secondVan, siteAt(1).Add(mobility.Point{X: -simtest.Hop}))
	s.RunFor(2 * time.Second)
	s.Play(eastVan, scenario.Unlink)
	return s, edit, due
}

func TestALinkThatIsCutWhileBehindLeavesNoOldCopyOnOffer(t *testing.T) { // bug 3100
	longtest.Slow(t)
	t.Parallel()
	for _, c := range []struct {
		behind time.Duration
		reset  bool // so the van knows of the cut at once
	}{{35 * time.Second, false}, {70 * time.Second, false}, {35 * time.Second, true}, {70 * time.Second, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s, edit, due := cutBehind(t, c.behind)
			if c.reset {
				s.Reset(s.Paths[0])
			}
			for range 70 {
				if s.RunFor(time.Second); s.Now() > due && s.servesOlderThan(edit, eastReader) {
					t.Fatalf("%v after it was due, the old version is served", s.Now()-due)
				}
			}
			if s.listedAt(eastReader, int(edit.Item)) >= edit.Version {
				t.Fatal("the news has come, so this shows nothing")
			}
			s.Drop = nil
			s.Within(2*time.Minute, "the doubt has ended", func() bool { return !s.Status(eastReader).Behind })
			s.expectLatest(edit, eastReader)
		})
	}
}
