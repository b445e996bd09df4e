package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

// A slow card declines thirds, but these are a version's only way off devices that are about to die.
func TestASlowCardTakesWhatLowBatteriesHandOver(t *testing.T) { // bug 802
	t.Parallel()
	const notes = 400
	s := beginUnder(t, "lru", addNotes(crew(4), notes, 300))
	for _, device := range []int{colleague, newcomer} {
		s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: device, Arg: 300})
	}
	s.warn(10*time.Minute, owner, backup)
	s.Within(time.Minute, "both devices with charge have each", func() bool { return s.backupsOn(colleague, newcomer) == 2*notes })
}
