package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

func TestARepairIsMadeBesideNothingButTwins(t *testing.T) {
	t.Parallel()
	const other = 2
	s := begin(t, crew(3, 1000))
	holders := s.Holders(note, s.Save(owner, note).Version)
	lost, twin := backup, other
	if len(holders) == 2 && holders[1] == other {
		lost, twin = other, backup
	}
	s.Play(owner, scenario.Pause) // until the twins have met
	s.Play(lost, scenario.Kill, scenario.Wipe, scenario.Start)
	s.become(twin, lost)
	s.RunFor(20 * time.Second)
	s.Play(owner, scenario.Resume)
	s.RunFor(2 * time.Minute)
	s.End()
}
