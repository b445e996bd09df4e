package core_test

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/simtest"
)

func TestANeighbourThatOwnsAnItemIsNamedAsSoonAsItIsHeard(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(2, simtest.Together, 100))
	for range 4 { // some beacons carry the name anyway
		s.RunFor(23 * time.Second)
		restart(s, backup)
		s.Within(time.Minute, "the owner is heard", func() bool { return len(s.Status(backup).Neighbours) > 0 })
		if name := s.Status(backup).Neighbours[0].Name; name != s.Identities[owner].Device {
			t.Errorf("it is called %s", name)
		}
	}
}
