package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/wire"
)

// Bug 1489. While the owner is unheard, the third gives the version to the backup, which has lost it with an old disk.
func TestTwoThirdsDoNotGiveWayOnEachOthersWord(t *testing.T) {
	t.Parallel()
	for name, audits := range map[string]bool{"before the owner has compared": false, "after": true} {
		t.Run(name, func(t *testing.T) {
			s, others, write := beginWithThirdOfAThird(t)
			s.Drop = func(frame medium.Delivery, _ int) bool { return !audits && s.carriesKind(frame, wire.Custody) }
			s.Play(owner, scenario.Unmute)
			for range 40 {
				for _, device := range others {
					s.Node(device).Evict(30_000)
				}
				if !slices.Contains(s.pinsOn(note, others...), write.Version) {
					t.Fatalf("at %v, only its owner has it pinned", s.Now())
				}
				s.RunFor(time.Second)
			}
		})
	}
}

// beginWithThirdOfAThird draws again if the third places no other, as in one draw of forty. None is promised.
func beginWithThirdOfAThird(t *testing.T) (story, []int, *sim.Call) {
	for draw := range uint64(4) {
		sc := unwritten(crew(3, 30_000))
		sc.Radio.Loss, sc.Radio.Fade = 0, 0 // so that the owner does not seem to have walked off
		sc.Seed += 1000 * draw
		s := begin(t, sc)
		s.RunFor(time.Minute)
		others := []int{backup, colleague}
		for _, device := range others {
			s.Play(device, scenario.Kill, scenario.Snapshot, scenario.Start)
		}
		s.RunFor(time.Minute)
		write := s.Save(owner, note)
		if s.backupsOn(backup) == 0 {
			slices.Reverse(others)
		}
		s.Within(6*time.Minute, "it has a third", func() bool { return s.backupsOn(others...) == 2 })
		s.Drop = func(frame medium.Delivery, _ int) bool { return s.carriesKind(frame, wire.Custody) }
		s.Play(others[0], scenario.Kill, scenario.Rollback, scenario.Start)
		s.RunFor(12 * time.Second)
		s.Play(owner, scenario.Mute)
		s.Drop = nil
		if s.RunUntil(2*time.Minute, func() bool { return s.backupsOn(others...) == 2 }) {
			s.RunFor(2 * time.Second) // for the receipt
			return s, others, write
		}
	}
	t.Fatal("the third has never placed another")
	return story{}, nil, nil
}
