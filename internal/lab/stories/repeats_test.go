package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

// starveTheOwner lets no piece of any body reach it, as on a channel that is full of more pressing ones.
func (s story) starveTheOwner() {
	s.Drop = func(frame medium.Delivery, to int) bool { return to == owner && frame.Purpose == "data" }
}

// expectToKnowRepeat checks that a starved owner does not take a saved write for a new one, and settles it once it has the body.
func (s story) expectToKnowRepeat(saved *sim.Call) {
	s.T.Helper()
	if reason := s.Expect(s.Repeat(saved), record.Unconfirmed).WriteResult.Reason; reason != writing.CatchingUp {
		s.T.Errorf("the repeat is unconfirmed as %q", reason)
	}
	s.Drop = nil
	if repeat := s.Expect(s.Repeat(saved), record.Saved); repeat.Version != saved.Version {
		s.T.Errorf("the write was saved as version %d, and again as %d", saved.Version, repeat.Version)
	}
}

func TestAnOwnerKnowsARepeatBeforeItHasGotTheBodyBack(t *testing.T) {
	t.Parallel()
	for name, loss := range map[string]scenario.FaultKind{"wiped": scenario.Wipe, "rolled back": scenario.Rollback} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, crew(3, 139_000))
			s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
			saved := s.Expect(s.Write(owner, owner, note, 139_000), record.Saved)
			s.RunFor(20 * time.Second)
			s.starveTheOwner()
			s.Play(owner, scenario.Kill, loss, scenario.Start)
			s.RunFor(time.Second)
			s.expectToKnowRepeat(saved)
			s.EndTogether()
		})
	}
}

// A routine audit names no keys, so it must not pass for the first with the new disk.
func TestAWipedOwnerAnswersAnAuditThatWasMeantForItsOldDisk(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(2, 50_000))
	saved := s.Expect(s.Write(owner, owner, note, 50_000), record.Saved)
	s.RunFor(time.Minute)
	asked := false
	s.OnSend = func(from int, frame core.Frame) { asked = asked || from == backup && s.carries(frame.Bytes, opClaim) }
	s.Drop = func(frame medium.Delivery, _ int) bool { return s.carries(frame.Bytes, opClaim) }
	s.RunUntil(10*time.Minute, func() bool { return asked })

	s.starveTheOwner()
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(5 * time.Second)
	s.expectToKnowRepeat(saved)
	s.EndTogether()
}
