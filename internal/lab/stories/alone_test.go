package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

// expectQuickRefusals checks that writes which have just been sent are all told within a second that the owner is alone.
func (s story) expectQuickRefusals(writes ...*sim.Call) {
	s.T.Helper()
	began := s.Now()
	for n, write := range writes {
		if reason := s.Expect(write, record.NotSaved).WriteResult.Reason; reason != writing.Alone || s.Now() > began+time.Second {
			s.T.Fatalf("write %d was refused as %q after %v", n, reason, s.Now()-began)
		}
	}
}

// forgetTheBodies leaves the owner with a new disk that has the news of its items, but none of their bodies.
func (s story) forgetTheBodies() {
	s.starveTheOwner()
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(10 * time.Second)
}

func TestALoneOwnerDoesNotWaitForAVersionThatItHasLost(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 5000))
	s.forgetTheBodies()
	s.Play(owner, scenario.Mute)
	s.RunFor(26 * time.Second)
	s.expectQuickRefusals(s.Edit(owner, note))
	s.End()
}

func TestALoneOwnerRefusesABurstOfWritesAtOnce(t *testing.T) {
	t.Parallel()
	const items = 26
	s := begin(t, crew(3, slices.Repeat([]int{500}, items)...))
	s.Play(owner, scenario.Mute)
	s.RunFor(19 * time.Second)
	var writes []*sim.Call
	for n := range 4 * items {
		writes = append(writes, s.Edit(owner, n%items))
	}
	s.expectQuickRefusals(writes...)
	s.End()
}

func TestALoneOwnersCallIsAnsweredByTheBackupOfAVersionThatItHasLost(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(2, 5000))
	s.forgetTheBodies()
	s.Play(owner, scenario.Mute)
	s.RunFor(26 * time.Second)
	s.Drop = nil
	s.Play(owner, scenario.Unmute)
	s.Save(owner, note)
	s.RunFor(30 * time.Second)
	if displaced := s.Status(backup).Displaced; len(displaced) > 0 {
		t.Errorf("the owner wrote over %v without fetching it", displaced)
	}
	s.EndTogether()
}
