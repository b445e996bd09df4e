package air

import (
	"testing"
	"time"
)

// runShort runs the channel while the first station is short of air for a grade.
func (c *channel) runShort(grade Grade, length time.Duration) {
	for end := c.now + length; c.now < end; c.run(tick) {
		c.stations[0].Short(c.now, grade)
	}
}

func TestAShortageIsKnownForTwoHopsAndLapses(t *testing.T) {
	for _, grade := range []Grade{Repair, News, Write, Pressed} {
		for seed := range uint64(10) {
			c := newChannel(seed, 0, 0, 0, 0).inARow().meet()
			c.runShort(grade, 2*c.stations[0].Period())
			for hops, want := range []Grade{grade, grade, grade, 0} {
				if got := c.stations[hops].Shortage(c.now); got != want {
					t.Errorf("on seed %d, a shortage of grade %d is %d after %d hops", seed, grade, got, hops)
				}
			}
			c.run(10 * time.Second)
			for hops, s := range c.stations {
				if got := s.Shortage(c.now); got != 0 {
					t.Errorf("on seed %d, a shortage of grade %d outlasts its cause after %d hops", seed, grade, hops)
				}
			}
		}
	}
}

func TestOnlyLowerClassesSitOutForAShortageTwoHopsAway(t *testing.T) {
	const length = 32 * time.Second
	for _, tc := range []struct {
		short, sending Grade
		least, most    float64
	}{
		{Repair, worthy, 0.5 / copiesEvery, 1.5 / copiesEvery},
		{Write, worthy, 0.5 / copiesEvery, 1.5 / copiesEvery},
		{Pressed, Write, 0.7 / writesEvery, 1.2 / writesEvery},
		{Repair, Write, 0.85, 1},
		{Pressed, Note, 0.85, 1},
	} {
		c := newChannel(1, 0, 0, tc.sending).inARow().meet()
		sender := c.stations[2]
		c.runShort(tc.short, 2*time.Second)
		sender.sent = 0
		c.runShort(tc.short, length)
		if share := float64(time.Duration(sender.sent)*sender.frameTime) / float64(length); share < tc.least || share > tc.most {
			t.Errorf("beside a shortage of grade %d, grade %d took %.2f of the air", tc.short, tc.sending, share)
		}
	}
}
