package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

// No battery is read. Two devices that hold nothing die first, and then both holders at once.
func TestAShiftThatBeginsToDieHandsOverToItsRelief(t *testing.T) {
	t.Parallel()
	late := []int{5, 6, 7}
	for name, c := range map[string]struct {
		startAfter time.Duration
		dying      []int
		handsOver  bool
	}{
		"a relief":     {6 * time.Minute, []int{colleague, newcomer}, true},
		"one accident": {6 * time.Minute, []int{colleague}, false},
		"one shift":    {time.Minute, []int{colleague, newcomer}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := beginUnder(t, "lru", crew(8, 100_000, 5000))
			for _, device := range late {
				s.Play(device, scenario.Kill)
			}
			s.RunFor(c.startAfter)
			for _, device := range late {
				s.Play(device, scenario.Start)
			}
			for _, device := range c.dying {
				s.RunFor(20 * time.Second)
				s.Play(device, scenario.Kill)
			}
			s.RunFor(time.Minute)
			if pins := s.backupsOn(late...); c.handsOver != (pins >= 4) || !c.handsOver && pins > 0 || s.backupsOn(4) > 0 {
				t.Fatalf("those who came later have %d pins, and a bystander of the first shift %d", pins, s.backupsOn(4))
			}
			if c.handsOver {
				s.Play(owner, scenario.Kill)
				s.Play(backup, scenario.Kill)
				s.Get(late[0], theMap)
			}
			s.End()
		})
	}
}
