package stories

import (
	"testing"
	"time"
)

const shelvedNotes = 2500

func (s story) reviewed(device int) int { return int(s.Status(device).Counters["bodies_reviewed"]) }

// awaitSweep returns just after a device has looked at all its notes.
func (s story) awaitSweep(device int) {
	last := s.reviewed(device)
	s.Within(11*time.Second, "it has looked at all its notes", func() bool {
		was := last
		last = s.reviewed(device)
		return last-was >= shelvedNotes
	})
}

// Bug 1620.
func TestALargeShelfIsLookedOverSeldomButAtOnceWhenAHolderGoes(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", addNotes(crew(3), shelvedNotes, 100)) // so that no third is made on idle air
	s.RunFor(30 * time.Second)
	before := s.reviewed(owner)
	if s.RunFor(time.Minute); s.reviewed(owner)-before > 20*shelvedNotes { // six sweeps, and a fifth of them each second as top-ups
		t.Errorf("in an idle minute, each note was looked at %d times", (s.reviewed(owner)-before)/shelvedNotes)
	}
	s.awaitSweep(owner)
	s.warn(10*time.Minute, owner)
	s.Within(4*time.Second, "the low owner has found further holders", func() bool { return s.Status(owner).Counters["thirds_made"] > 0 })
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
