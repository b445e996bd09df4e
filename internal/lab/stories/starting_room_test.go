package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

func TestAWriteWaitsForAStartingNeighbourThatHasRoom(t *testing.T) {
	t.Parallel()
	const bytes = 60_000
	sc := crew(4, bytes)
	sc.CopyBudgetBytes = 20_000
	sc.Specials = []scenario.Special{{Device: owner, CopyBudgetBytes: 50_000_000}, {Device: backup, CopyBudgetBytes: 50_000_000}}
	s := begin(t, unwritten(sc))
	s.Play(backup, scenario.Kill)
	s.RunFor(time.Minute)
	s.Play(backup, scenario.Start)
	s.Expect(s.Write(owner, owner, theMap, bytes), record.Saved)
	s.RunFor(3 * time.Second)
	s.Expect(s.Write(owner, owner, theMap, bytes), record.Saved)
	s.End()
}
