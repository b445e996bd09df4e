package stories

import (
	"testing"
	"time"
)

const shelvedNotes = 2500

func (s story) reviewed(device int) int { return int(s.Status(device).Counters["bodies_reviewed"]) }

// awaitSweep returns just after one review has looked at all the notes.
func (s story) awaitSweep(device int, limit time.Duration) {
	s.T.Helper()
	last := s.reviewed(device)
	s.Within(limit, "it has looked at all its notes", func() bool {
		was := last
		last = s.reviewed(device)
		return last-was >= shelvedNotes
	})
}

// Bug 1620.
func TestALargeShelfIsLookedOverSeldomButAtOnceWhenAHolderGoes(t *testing.T) {
	t.Parallel()
	s := begin(t, addNotes(crew(2), shelvedNotes, 100))
	s.RunFor(30 * time.Second)
	before := s.reviewed(owner)
	if s.RunFor(time.Minute); s.reviewed(owner)-before > 7*shelvedNotes {
		t.Errorf("in an idle minute, each note was looked at %d times", (s.reviewed(owner)-before)/shelvedNotes)
	}
	s.awaitSweep(owner, 11*time.Second)
	s.warn(10*time.Minute, owner)
	s.awaitSweep(owner, 2*time.Second)
	s.End()
}

func TestEveryVersionOfALargeShelfIsToppedUp(t *testing.T) {
	t.Parallel()
	s := begin(t, addNotes(crew(3), shelvedNotes, 100))
	s.Within(10*time.Minute, "all have three holders", func() bool {
		s.RunFor(10 * time.Second)
		return s.backupsOn(backup, colleague) == 2*shelvedNotes
	})
	s.End()
}
