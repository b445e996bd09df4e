package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

// The van's neighbours answer its first greetings, and all their frames are then lost for some seconds.
func TestAFarEndDoesNotVouchInALullOfANeighbourThatHasShownNews(t *testing.T) { // bug 1472
	t.Parallel()
	sc := twoSites(simtest.Together, 200)
	sc.Links[0].RoundTrip, sc.Radio.Loss = 40*time.Millisecond, 0
	s := onDemand(t, sc)
	s.Play(westVan, scenario.Kill)
	s.Save(owner, note)
	s.RunFor(30 * time.Second)
	lullBegins := s.Now() + 600*time.Millisecond
	s.Drop = func(frame medium.Delivery, to int) bool {
		return to == westVan && (s.Now() > lullBegins || s.bringsNews(frame))
	}
	s.Play(westVan, scenario.Start)
	if s.RunFor(4300 * time.Millisecond); s.Status(westVan).Level {
		t.Error("it is level without the edit")
	}
	s.Within(10*time.Second, "it goes on without them", func() bool { return s.Status(westVan).Level })
}
