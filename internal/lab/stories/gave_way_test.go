package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
)

func TestAHandoverCountsNoThirdThatGaveWay(t *testing.T) {
	t.Parallel()
	t.Run("the third stays", func(t *testing.T) { handOverBesideAThird(t, false) })
	t.Run("the third gives way", func(t *testing.T) { handOverBesideAThird(t, true) })
}

func handOverBesideAThird(t *testing.T, givesWay bool) {
	const bytes, last, charge = 60_000, 4, 5 * time.Minute
	sc := unwritten(crew(5, bytes))
	for _, device := range []int{newcomer, last} {
		sc.Movement[device] = mobility.Still(beside(hill, device))[0]
	}
	s := begin(t, sc)
	s.RunFor(time.Minute)
	saved := s.Expect(s.Write(owner, owner, note, bytes), record.Saved)
	s.Within(2*time.Minute, "it has a third", func() bool { return s.backupsOn(backup, colleague) == 2 })
	s.RunFor(time.Minute)
	partner, third := backup, colleague
	if givesWay {
		if s.Node(partner).Evict(bytes) { // as a full card does, which only a third heeds
			partner, third = third, partner
		} else if !s.Node(third).Evict(bytes) {
			t.Fatal("no third gave way")
		}
	}
	s.walk(camp, newcomer, last)
	s.RunFor(time.Minute)
	s.warn(charge, owner, partner)
	s.RunFor(charge)
	if pins := s.backupsOn(third, newcomer, last); pins < 2 {
		t.Errorf("the handover stopped at %d of two devices with charge, and the bytes are on %v", pins, s.Holders(note, saved.Version))
	}
	s.End()
}
