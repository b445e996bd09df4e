package stories

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

// forEachKnownLoss is forEachForgetting with a harbour that tells the wiped owner of a version, and holds none.
func forEachKnownLoss(t *testing.T, tell func(story, forgetting)) {
	forEachKnownLossOn(t, scenario.DefaultRadio(), tell)
}

func forEachKnownLossOn(t *testing.T, radio scenario.Radio, tell func(story, forgetting)) {
	for _, clock := range []time.Duration{0, -5 * time.Hour} {
		t.Run(fmt.Sprint("the clock is off by ", clock), func(t *testing.T) {
			forEachRepeater(t, func(t *testing.T, r repeater) {
				sc := crew(4, 50_000)
				sc.Radio = radio
				s := begin(t, sc)
				s.Drop = func(frame medium.Delivery, to int) bool { return to != backup && s.carries(frame.Bytes, opAsk) }
				for range 5 {
					s.Save(owner, note)
				}
				s.Drop = nil
				s.Play(owner, scenario.Kill, scenario.Start)
				s.walk(harbour, colleague, newcomer)
				tell(s, forgetting{scenario.Wipe, clock, r})
			})
		})
	}
}

func (s story) expectUnconfirmed(reason string, write *sim.Call) {
	s.T.Helper()
	if got := s.Expect(write, record.Unconfirmed).WriteResult.Reason; got != reason {
		s.T.Fatalf("at %v, a write is unconfirmed as %q, want %q", s.Now(), got, reason)
	}
}

func (s story) expectNotAbove(forgotten, repeat *sim.Call) {
	s.T.Helper()
	if repeat.Version > forgotten.Version {
		s.T.Errorf("the repeat has version %d, above the forgotten %d", repeat.Version, forgotten.Version)
	}
}

func TestAnOwnerThatKnowsOfItsLossSavesNoRepeatOverAForgottenEdit(t *testing.T) {
	t.Parallel()
	forEachKnownLoss(t, func(s story, f forgetting) {
		first, second := s.Save(owner, note), s.Save(owner, note)
		s.wakeAtTheHarbour(f)
		repeat := s.repeatForgotten(f.by, second)
		s.expectNotAbove(second, repeat)
		s.RunFor(15 * time.Minute)
		s.repeatInVain(f.by, first)
		s.meetAtTheCamp()
		s.expectToRead(second, owner, backup, colleague, newcomer)
		s.expectNothingDisplaced()
		if again := s.repeatInVain(f.by, first); again.WriteResult.Reason != writing.Superseded {
			s.T.Fatalf("the repeat of the overwritten write ended %v, with version %d", again.Outcome, again.Version)
		}
		if again := s.Expect(s.repeat(f.by, second), record.Saved); again.Version != cmp.Or(repeat.Version, second.Version) {
			s.T.Errorf("the write was saved as version %d, and again as %d", second.Version, again.Version)
		}
		s.EndTogether()
	})
}

func TestAnOwnerThatKnowsOfItsLossSavesNoRepeatOverAForgottenDeletion(t *testing.T) {
	t.Parallel()
	forEachKnownLoss(t, func(s story, f forgetting) {
		first := s.Save(owner, note)
		deletion := s.Expect(s.Delete(owner, owner, note), record.Saved)
		s.wakeAtTheHarbour(f)
		s.expectNotAbove(deletion, s.repeatForgotten(f.by, first))
		s.meetAtTheCamp()
		for device := range s.Devices() {
			s.Expect(s.Read(device, device, note), record.Deleted)
		}
		s.EndTogether()
	})
}

func TestAnOwnerThatKnowsOfItsLossSavesAFirstTryAndNoRepeatAboveIt(t *testing.T) {
	t.Parallel()
	forEachKnownLoss(t, func(s story, f forgetting) {
		deletion, forgotten := s.Expect(s.Delete(owner, owner, note), record.Saved), s.Save(owner, note)
		s.wakeAtTheHarbour(f)
		newer := s.Save(owner, note)
		s.repeatInVain(f.by, deletion)
		s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
		s.RunFor(time.Minute)
		s.repeatInVain(f.by, deletion)
		s.expectToRead(newer, colleague)
		s.meetAtTheCamp()
		s.expectToRead(newer, owner, backup, colleague, newcomer)
		if len(s.keepers(forgotten.Version)) < 2 {
			s.T.Errorf("the version that the edit overwrote unseen is listed on %v", s.keepers(forgotten.Version))
		}
		s.EndTogether()
	})
}

// The colleague must give the new version at once, unless the radio has lost its notice. It never gives the repeat.
func TestAnOwnerThatKnowsOfItsLossTakesADatedRepeatForOlder(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, radio scenario.Radio, limit time.Duration) {
		forEachKnownLossOn(t, radio, func(s story, f forgetting) {
			first := s.Save(owner, note)
			s.wakeAtTheHarbour(f)
			newer := s.Save(owner, note)
			s.expectUnconfirmed(writing.Superseded, s.repeat(dated, first))
			for end := s.Now() + limit; s.Now() < end; {
				got := s.Get(colleague, note).Digest
				if got == first.Digest {
					s.T.Fatal("the repeat is on top")
				} else if got == newer.Digest {
					break
				}
			}
			s.expectToRead(newer, colleague)
			s.meetAtTheCamp()
			s.expectToRead(newer, owner, backup, colleague, newcomer)
			s.EndTogether()
		})
	}
	lossless := scenario.DefaultRadio()
	lossless.Loss, lossless.Fade = 0, 0
	t.Run("lossless", func(t *testing.T) { play(t, lossless, 0) })
	t.Run("usual", func(t *testing.T) { play(t, scenario.DefaultRadio(), 2*time.Second) })
}

func TestALoneOwnerOnANewDiskAnswersABareKeyAtOnce(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 5000))
	s.forgetTheBodies()
	s.Play(owner, scenario.Mute)
	s.RunFor(26 * time.Second)
	began := s.Now()
	bare := s.Edit(owner, note)
	bare.WriteRequest.First, bare.WriteRequest.SentOver = false, 0
	if !needsDate(s.Await(bare)) || s.Now() > began+time.Second {
		t.Errorf("after %v it gets %+v", s.Now()-began, bare.WriteResult)
	}
	s.End()
}

func TestADatedRepeatThatNamesNoVersionPassesNoEditOutOfReach(t *testing.T) {
	t.Parallel()
	for _, loss := range []scenario.FaultKind{scenario.Wipe, scenario.Rollback} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			s := begin(t, crew(4, 600))
			s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
			s.walk(harbour, colleague, newcomer)
			first := s.Save(owner, note)
			s.RunFor(3 * time.Second)
			edit := s.Save(owner, note)
			s.wakeAtTheHarbour(forgetting{disk: loss})
			s.Expect(s.repeat(dated, first), record.Unconfirmed)
			s.meetAtTheCamp()
			s.expectToRead(edit, owner, backup, colleague, newcomer)
			s.expectNothingDisplaced()
			s.expectReadersToBeTold(0, owner, backup, colleague, newcomer)
			s.EndTogether()
		})
	}
}
