package check

import (
	"fmt"
	"testing"

	"example.com/cairn/internal/lab/record"
)

// A start that loses power is recorded as a start and a kill in one millisecond.
func TestAStartThatLosesPowerExcusesOnlyWhatItCanHaveDone(t *testing.T) {
	for _, recorded := range []bool{false, true} {
		failedStart := func(s *script, at record.Ms, device int32) {
			if recorded {
				s.fault(at, device, record.Start, record.Kill)
			}
		}
		spareFailsToStart := func(s *script) {
			s.fault(2000, reader, record.Kill)
			s.faultWith(7000, reader, record.Become, float64(owner))
			failedStart(s, 7000, reader)
		}
		t.Run(fmt.Sprint("recorded ", recorded), func(t *testing.T) {
			tell(t, []story{
				{name: "the earlier save wins", broken: breaks(latestNotOnTop), play: func(s *script) {
					s.run.Calm = true
					s.wipe(1000, owner)
					s.pin(5060, spare, 5)
					s.pin(5100, owner, 5)
					s.write(5000, 5, record.Saved)
					s.pin(9000, owner, 10)
					s.pin(9000, spare, 10)
					s.onDisks(10, 10, owner, backup, spare)
					spareFailsToStart(s)
				}},
				{name: "a refused write is held", broken: breaks(notSavedAppeared), play: func(s *script) {
					s.write(1000, 11, record.NotSaved)
					s.pin(9000, backup, 11)
					s.pin(9040, owner, 11)
					spareFailsToStart(s)
				}},
				{name: "an age is off by twice the clock's change", broken: breaks(wrongAge), play: func(s *script) {
					s.fault(10_000, backup, record.Kill)
					s.faultWith(11_000, backup, record.Skew, 3600)
					failedStart(s, 12_000, backup)
					s.fault(30_000, backup, record.Start)
					s.pin(30_020, backup, 10)
					s.read(40_000, backup, 10, -7_200_000)
				}},
			})
		})
	}
}
