package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

// The owner learns that its write is saved from a backup that can only guess the age.
func TestAnOwnerKeepsTheAgeThatItHasMeasuredForAnUnconfirmedWrite(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(2, 500))
	before, sent := s.Holds(backup, note), s.Now()
	s.Edit(owner, note)
	s.RunUntil(5*time.Second, func() bool { return !slices.Equal(s.Holds(backup, note), before) })
	s.Play(backup, scenario.Kill)
	s.setClock(backup, -time.Hour)
	s.RunFor(30 * time.Second)
	s.Play(backup, scenario.Start)
	s.RunFor(90 * time.Second)
	for _, device := range []int{owner, backup} {
		if got := s.Get(device, note).ReadResult; (got.Age - (s.Now() - sent)).Abs() > 2*time.Second {
			t.Errorf("device %d gives an age of %v, after %v", device, got.Age, s.Now()-sent)
		}
	}
	s.End()
}
