package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

// Paths that are not plain: two between the same devices, one that is reset, and one with other traffic.

func TestTwoConnectionsBetweenTwoDevicesReturnAfterAnOutage(t *testing.T) { // bug 1041
	t.Parallel()
	for name, second := range map[string]scenario.Link{"each dials the other": satellite(eastVan, westVan), "one dials twice": satellite(westVan, eastVan)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := twoSites(simtest.Together, 1000)
			sc.Links = append(sc.Links, second)
			s := onDemand(t, sc)
			for range 4 {
				s.RunFor(10 * time.Second)
				s.Reset(s.Paths...)
				edit := s.Save(owner, 0)
				s.awaitNews(10*time.Second, eastReader, edit)
			}
			s.RunFor(10 * time.Second)
			if links := s.Status(westVan).Uplinks; len(links) != 2 || slices.ContainsFunc(links, func(l core.UplinkStatus) bool { return !l.Working }) {
				t.Errorf("the links are %+v", links)
			}
			s.End()
		})
	}
}
