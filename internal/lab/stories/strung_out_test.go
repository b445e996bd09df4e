package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/noise"
)

// A relay in the middle of its group hears no other group, and has no worth of its own to add to a chunk's want.
func TestALargeReadCrossesAGroupThatIsStrungOut(t *testing.T) {
	for _, devices := range []int{5, 7} {
		t.Run(fmt.Sprint(devices), func(t *testing.T) {
			t.Parallel()
			sc, body := simtest.Row(devices, 10, 1000), noise.Bytes(largeBytes)
			sc.Seed, sc.Radio.Fade, sc.Radio.RangeM, sc.Radio.SenseRangeM = seed, 0, 15, 25 // as in a tunnel
			s := beginUnder(t, "lru", sc)                                                   // so that nothing is fetched ahead
			s.RunFor(time.Minute)
			s.saveLarge(body)
			s.RunFor(time.Second)
			s.expectLarge(body, devices-1)
			s.End()
		})
	}
}
