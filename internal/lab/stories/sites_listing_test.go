package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/simtest"
)

func TestAListingThatIsPolledWhileItsItemsChangeStaysWhole(t *testing.T) { // bug 1922
	t.Parallel()
	for _, every := range []int{9, 25} {
		s := beginFed(t, namedSites(simtest.Together, notes(3, 100)...))
		for second := range 120 {
			if second%2 == 0 {
				s.Save(owner, second/2%3)
			}
			if second%every == 0 {
				if reach := s.listAbroad(eastReader, core.Selection{}); reach != core.ReachWhole {
					t.Fatalf("polled every %d s, it has the reach %d at %v", every, reach, s.Now())
				}
			}
			s.RunFor(time.Second)
		}
		s.End()
	}
}
