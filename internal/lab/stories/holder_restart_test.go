package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

func TestARepeatLosesToAForgottenEditWhoseHolderHasRestartedSinceItHeardOfIt(t *testing.T) {
	t.Parallel()
	forEachRepeater(t, func(t *testing.T, r repeater) {
		s := begin(t, crew(4, 5000))
		s.walk(harbour, colleague, newcomer)
		first, edit := s.Save(owner, note), s.Save(owner, note)
		s.wakeAtTheHarbour(forgetting{disk: scenario.Wipe})
		s.repeatForgotten(r, first)
		s.walk(camp, colleague)
		s.RunFor(30 * time.Second)
		s.Play(backup, scenario.Kill, scenario.Start)
		s.meetAtTheCamp()
		s.expectToRead(edit, owner, backup, colleague, newcomer)
		s.expectNothingDisplaced()
		s.EndTogether()
	})
}
