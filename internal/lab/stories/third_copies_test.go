package stories

import (
	"testing"
	"time"
)

func TestAThirdThatGivesWayOnAFullCardStaysAsACopy(t *testing.T) { // bug 1408
	t.Parallel()
	s := beginUnder(t, "lru", crew(3, 100_000))
	s.Get(colleague, note)
	s.Within(5*time.Minute, "it has a third", func() bool { return s.backupsOn(colleague) == 1 })
	s.FillCard(colleague)
	s.Within(10*time.Minute, "the third has given way", func() bool { return s.Node(colleague).Status(s.Clock(colleague)).Counters["backups_released"] > 0 })
	if s.RunFor(10 * time.Second); len(s.Holds(colleague, note)) == 0 {
		t.Error("its bytes are gone, though nothing needs their room")
	}
}
