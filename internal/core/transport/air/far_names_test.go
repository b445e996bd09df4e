package air

import (
	"math/rand/v2"
	"testing"
	"time"
)

// On spare air, a site reads so many unknown names a second, and hears each that it has asked for four seconds later.
func TestFarNamesKeepToTheirShareHoweverManyAreRead(t *testing.T) {
	const seconds, delay = 600, 4
	for _, reads := range []int{1, 10, 200} {
		s, asked, late := New(0, 1, 2_000_000, false, rand.New(rand.NewPCG(1, 1))), make([]int, seconds+delay), 0
		for second := range seconds {
			now := time.Duration(second) * time.Second
			for range asked[second] {
				s.HeardFarName(now)
			}
			for range reads {
				if s.FarRoom(now) {
					asked[second+delay]++
					late += 2 * second / seconds
				}
			}
		}
		due := min(float64(reads), float64(time.Second)/float64(farPart*s.frameTime)) * seconds / 2
		if float64(late) < 0.9*due || float64(late) > 1.1*due {
			t.Errorf("of %d a second, %d were asked for in the second half, and %.0f are due", reads, late, due)
		}
	}
}
