package scenario

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// In the leavers scenario crew 0 alone holds some maps. Everyone else starts to
// read them, and the crew is out of range a minute later, half way through the run.
const (
	leavingMaps     = 10
	leavingMapBytes = 200_000
	leavingMapShare = 0.1 // of the others' reads
	noticeS         = 60
	leavingSpeed    = 8  // m/s to the south and to the west, away from every other crew
	leavingS        = 15 // from the first move until the last link is gone
)

func withLeavers(rng *rand.Rand, d district, seconds int) roaming {
	leave := max(float64(seconds/2-leavingS), 0)
	return inCrews(rng, d, seconds, crewRadius, func(crew int) path {
		rally := d.rally(crew, false)
		if crew > 0 {
			return standAt(rally)
		}
		return path{waypoint(leave, rally), waypoint(leave+100, rally.Add(xy(-100, -100).Scale(leavingSpeed)))}
	}, d.homeBlock)
}

// addLeavingMaps adds the maps as the last items. Their owner is crew 0's
// vehicle, which stands among its crew, so their backups leave too.
func addLeavingMaps(s *Scenario) {
	first := len(s.Items)
	for i := range leavingMaps {
		s.Items = append(s.Items, Item{
			Name: fmt.Sprintf("leavers/map-%d", i), Bytes: leavingMapBytes, At: rounded(s.Movement.At(0, 0), 0), Placed: true, Exists: true,
		})
	}
	background, seed := s.Source, s.Seed
	from := time.Duration(s.Seconds/2-noticeS) * time.Second
	s.Source = func(yield func(Op) bool) error {
		rng := rand.New(rand.NewPCG(seed, variantStream))
		return background(func(op Op) bool {
			if op.Kind == Read && op.At >= from && op.Device >= CrewSize && rng.Float64() < leavingMapShare {
				op.Item = first + rng.IntN(leavingMaps)
			}
			return yield(op)
		})
	}
	s.idealMiss = nil
}
