package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/knownbug"
)

func TestAReaderOfAVersionThatIsLostWithItsCrewCanReadAgain(t *testing.T) {
	t.Parallel()
	s, judge := begin(t, crew(2, 500)), knownbug.Always(t, 1447, "^it is told only-older$")
	s.Save(owner, note)
	both := func(kinds ...scenario.FaultKind) {
		for _, kind := range kinds {
			s.Play(owner, kind)
			s.Play(backup, kind)
		}
		s.RunFor(time.Minute)
	}
	both(scenario.Kill, scenario.Snapshot, scenario.Start)
	lost := s.Save(owner, note)
	both(scenario.Kill, scenario.Rollback, scenario.Start)
	read := func() record.Outcome {
		call := s.Read(owner, owner, note)
		call.ReadRequest.Min = item.Version(lost.Version)
		return s.Await(call).Outcome
	}
	if outcome := read(); outcome != record.OK {
		judge.Errorf("it is told %s", outcome)
	}
	if s.Save(owner, note); read() != record.OK {
		t.Error("it is refused even after a new write")
	}
	s.EndTogether()
}
