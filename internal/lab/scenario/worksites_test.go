package scenario

import (
	"math/rand/v2"
	"testing"
)

func TestCrewsWithoutARallyMeetOnlyAFewAtATime(t *testing.T) {
	const crews, seconds = 40, 1800
	for name, roam := range map[string]roamer{"rota": onRota, "calls": onCall} {
		paths := roam(rand.New(rand.NewPCG(1, 2)), newDistrict(crews), seconds).paths
		met, most := map[int]bool{}, 0
		for second := 0.0; second < seconds; second += stepS {
			for crew := range crews {
				vehicle, beside := paths[crew*CrewSize], 0
				if step := vehicle.At(second).Distance(vehicle.At(second + stepS)); step > drivingSpeed*stepS+1 {
					t.Fatalf("%s: crew %d moved %.0f m in %d s", name, crew, step, stepS)
				}
				for other := range crews {
					if other != crew && vehicle.At(second).Distance(paths[other*CrewSize].At(second)) < 2*crewRadius {
						met[crew], beside = true, beside+1
					}
				}
				most = max(most, beside)
			}
		}
		if len(met) < crews*3/4 || most > crews/5 {
			t.Errorf("%s: %d crews met another, and one stood beside %d", name, len(met), most)
		}
	}
}
