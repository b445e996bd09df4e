package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

// forgetting is a way for an owner to lose the keys of its last writes.
type forgetting struct {
	disk  scenario.FaultKind
	clock time.Duration
	by    repeater // that then sends them again
}

// forEachForgetting begins a story whose item has a long history, and whose harbour will miss what the camp writes next.
// Nothing there tells the owner what it has forgotten.
func forEachForgetting(t *testing.T, tell func(story, forgetting)) {
	for name, f := range map[string]forgetting{
		"wiped":                         {disk: scenario.Wipe},
		"rolled back":                   {disk: scenario.Rollback},
		"wiped, with a slow clock":      {disk: scenario.Wipe, clock: -5 * time.Hour},
		"rolled back with a slow clock": {disk: scenario.Rollback, clock: -5 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			forEachRepeater(t, func(t *testing.T, r repeater) {
				s := begin(t, crew(4, 50_000))
				for range 5 {
					s.Save(owner, note)
				}
				s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
				s.walk(harbour, colleague, newcomer)
				if f.disk == scenario.Wipe {
					s.makeStrangers(colleague, newcomer)
				}
				tell(s, forgetting{f.disk, f.clock, r})
			})
		})
	}
}

// makeStrangers has devices forget every item.
func (s story) makeStrangers(devices ...int) {
	for _, kind := range []scenario.FaultKind{scenario.Kill, scenario.Wipe, scenario.Start} {
		for _, device := range devices {
			s.Play(device, kind)
		}
	}
}

func (s story) wakeAtTheHarbour(f forgetting) {
	s.Play(owner, scenario.Kill, f.disk)
	s.setClock(owner, f.clock)
	s.walk(harbour, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
}

func (s story) meetAtTheCamp() {
	s.walk(camp, owner, colleague, newcomer)
	s.RunFor(45 * time.Second)
}

func (s story) displaced() (count int) {
	for device := range s.Devices() {
		count += len(s.Status(device).Displaced)
	}
	return count
}

func (s story) expectNothingDisplaced() {
	s.T.Helper()
	s.Within(time.Minute, "nothing is reported as displaced", func() bool { return s.displaced() == 0 })
}

func TestARepeatLosesToAnEditThatItsOwnerForgot(t *testing.T) {
	t.Parallel()
	forEachForgetting(t, func(s story, f forgetting) {
		first := s.Save(owner, note)
		newer := s.Save(owner, note)
		s.wakeAtTheHarbour(f)
		s.repeatForgotten(f.by, first)
		s.meetAtTheCamp()
		s.expectToRead(newer, owner, backup, colleague, newcomer)
		s.expectNothingDisplaced()
		s.Await(s.repeat(f.by, first))
		s.expectToRead(newer, owner)
		s.EndTogether()
	})
}

func TestAnOwnerRestartsAfterItHasSavedARepeatBesideAForgottenEdit(t *testing.T) {
	t.Parallel()
	forEachRepeater(t, func(t *testing.T, r repeater) {
		s := begin(t, crew(4, 5000))
		s.walk(harbour, colleague, newcomer)
		first := s.Save(owner, note)
		newer := s.Save(owner, note)
		s.wakeAtTheHarbour(forgetting{disk: scenario.Wipe})
		s.repeatForgotten(r, first)
		s.Play(owner, scenario.Kill, scenario.Start)
		s.meetAtTheCamp()
		s.expectToRead(newer, owner, backup, colleague, newcomer)
		s.expectNothingDisplaced()
		s.EndTogether()
	})
}

func TestARepeatLosesToADeletionThatItsOwnerForgot(t *testing.T) {
	t.Parallel()
	forEachForgetting(t, func(s story, f forgetting) {
		first := s.Save(owner, note)
		s.Expect(s.Delete(owner, owner, note), record.Saved)
		s.wakeAtTheHarbour(f)
		s.repeatForgotten(f.by, first)
		s.meetAtTheCamp()
		for device := range s.Devices() {
			s.Expect(s.Read(device, device, note), record.Deleted)
		}
		s.EndTogether()
	})
}

func TestTwoRepeatsComeInTheWrongOrder(t *testing.T) {
	t.Parallel()
	forEachForgetting(t, func(s story, f forgetting) {
		first := s.Save(owner, note)
		second := s.Save(owner, note)
		s.wakeAtTheHarbour(f)
		s.repeatForgotten(f.by, second)
		s.repeatInVain(f.by, first)
		s.meetAtTheCamp()
		s.expectToRead(second, owner, backup, colleague, newcomer)
		s.EndTogether()
	})
}

func TestAWriteThatWasSavedTwiceDisplacesNothing(t *testing.T) {
	t.Parallel()
	forEachForgetting(t, func(s story, f forgetting) {
		only := s.Save(owner, note)
		s.wakeAtTheHarbour(f)
		s.repeatForgotten(f.by, only)
		s.meetAtTheCamp()
		s.expectToRead(only, owner, backup, colleague, newcomer)
		s.expectNothingDisplaced()
		s.EndTogether()
	})
}

func TestARepeatOverwritesNoEditThatWasMadeAfterTheLoss(t *testing.T) {
	t.Parallel()
	forEachForgetting(t, func(s story, f forgetting) {
		first := s.Save(owner, note)
		s.Save(owner, note)
		s.wakeAtTheHarbour(f)
		newer := s.Save(owner, note)
		s.repeatInVain(f.by, first)

		// The backup of the forgotten writes stays two hops from the owner.
		s.Place(colleague, mobility.Point{X: 95})
		s.Place(newcomer, mobility.Point{X: 100})
		s.Place(owner, mobility.Point{X: 195})
		s.RunFor(90 * time.Second)
		s.expectToRead(newer, owner, backup, colleague, newcomer)
		if len(s.Status(backup).Displaced) != 1 {
			s.T.Error("the version that the edit overwrote unseen is not reported")
		}
		s.EndTogether()
	})
}

func TestAnotherBodyUnderAForgottenKeyIsNoRepeat(t *testing.T) {
	t.Parallel()
	forEachForgetting(t, func(s story, f forgetting) {
		first := s.Save(owner, note)
		s.Save(owner, note)
		s.wakeAtTheHarbour(f)
		latest := s.Edit(owner, note)
		latest.WriteRequest.IdempotencyKey = first.WriteRequest.IdempotencyKey
		s.Expect(latest, record.Saved)
		s.meetAtTheCamp()
		s.expectToRead(latest, owner, backup, colleague, newcomer)
		s.EndTogether()
	})
}

// Here the owner's write is the original, and the spare's is the repeat.
func TestASpareSavesARepeatWhileTheOwnerIsAway(t *testing.T) {
	t.Parallel()
	forEachRepeater(t, func(t *testing.T, r repeater) {
		const spare = newcomer
		s := begin(t, crew(4, 5000))
		s.Save(owner, note)
		s.RunFor(5 * time.Second)
		s.walk(harbour, colleague, spare)
		latest := s.Save(owner, note)
		s.become(spare, owner)
		s.RunFor(10 * time.Second)
		repeat := *latest
		repeat.Device = spare
		s.repeatForgotten(r, &repeat)
		s.Play(spare, scenario.Kill)
		s.walk(camp, colleague)
		s.RunFor(2 * time.Minute)
		s.expectToRead(latest, owner, backup, colleague)
		s.End()
	})
}

func TestASpareThatHasMissedARepeatsBaseLeavesTheOwnersWriteOnTop(t *testing.T) {
	t.Parallel()
	forEachRepeater(t, func(t *testing.T, r repeater) {
		const spare = newcomer
		s := begin(t, crew(4, 5000))
		s.walk(harbour, colleague, spare)
		s.Save(owner, note)
		latest := s.Save(owner, note)
		s.become(spare, owner)
		s.RunFor(10 * time.Second)
		repeat := *latest
		repeat.Device = spare
		if answer := s.Await(s.repeat(r, &repeat)); r != undated {
			s.Expect(answer, record.Saved, record.Unconfirmed)
		}
		s.Play(spare, scenario.Kill)
		s.walk(camp, colleague)
		s.RunFor(2 * time.Minute)
		s.expectToRead(latest, owner, backup, colleague)
		s.End()
	})
}

func TestADatedRepeatOverwritesNothing(t *testing.T) {
	t.Parallel()
	forEachForgetting(t, func(s story, f forgetting) {
		first := s.Save(owner, note)
		s.wakeAtTheHarbour(f)
		newer := s.Save(owner, note)
		if reason := s.repeatInVain(f.by, first).WriteResult.Reason; (f.by == based || f.by == dated) && reason != writing.Superseded {
			s.T.Errorf("the repeat is unconfirmed as %q", reason)
		}
		s.expectToRead(newer, colleague)
		s.meetAtTheCamp()
		s.EndTogether()
	})
}

func TestADatedRepeatIsOlderThanTheKeysThatAVersionNames(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 5000))
	first := s.Save(owner, note)
	var newest *sim.Call
	for range 5 {
		newest = s.Save(owner, note)
	}
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(20 * time.Second)
	s.Expect(s.repeat(dated, first), record.Unconfirmed)
	s.expectToRead(newest, owner, backup)
	s.EndTogether()
}

func TestALoneOwnerDoesNotDisownADatedRepeat(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 5000))
	first := s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.walk(hill, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	s.Expect(s.repeat(dated, first), record.Unconfirmed)

	// What was first sent in this run it can vouch for.
	refused := s.Expect(s.Edit(owner, note), record.NotSaved)
	s.Expect(s.repeat(dated, refused), record.NotSaved)

	s.walk(camp, owner)
	if repeat := s.Expect(s.repeat(dated, first), record.Saved); repeat.Version != first.Version {
		t.Errorf("the write was saved as version %d, and again as %d", first.Version, repeat.Version)
	}
	s.EndTogether()
}

func TestADatedRepeatOfAWriteThatNeverArrivedIsSaved(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 5000))
	s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	lost := s.Expect(s.Edit(owner, note), record.Down)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	s.Expect(s.repeat(dated, lost), record.Saved)
	s.expectToRead(lost, owner, backup)
	s.EndTogether()
}

// The forgotten edit arrives before any neighbour has stored the repeat.
func TestAForgottenEditOvertakesAnUnconfirmedRepeat(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 5000))
	s.walk(harbour, colleague, newcomer)
	first := s.Save(owner, note)
	newer := s.Save(owner, note)
	s.wakeAtTheHarbour(forgetting{disk: scenario.Wipe, clock: -5 * time.Hour})
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.From == owner && frame.Purpose == "data" }
	s.Expect(s.Repeat(first), record.Unconfirmed)
	s.walk(camp, owner)
	s.Drop = nil
	s.meetAtTheCamp()
	s.expectToRead(newer, owner, backup, colleague, newcomer)
	s.EndTogether()
}

// queue hands an edit to the outbox of an owner that nobody hears.
func (s story) queue() *sim.Call {
	s.T.Helper()
	write := s.Edit(owner, note)
	write.Queue = true
	return s.Expect(write, record.Unconfirmed)
}

func (s story) leaveTheOwnerAlone() {
	s.Play(owner, scenario.Mute)
	s.RunFor(26 * time.Second)
}

func TestQueuedWritesFollowEachOtherAcrossARestart(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 5000))
	s.Save(owner, note)
	s.leaveTheOwnerAlone()
	first, second := s.queue(), s.queue()
	s.Play(owner, scenario.Kill, scenario.Unmute, scenario.Start)
	s.RunFor(20 * time.Second)
	s.expectToRead(second, owner, backup)
	if a, b := s.Expect(s.Repeat(first), record.Saved), s.Expect(s.Repeat(second), record.Saved); a.Version >= b.Version {
		t.Errorf("they were saved as versions %d and %d", a.Version, b.Version)
	}
	s.EndTogether()
}

func TestARollbackBringsBackAQueuedWriteThatWasSavedLongAgo(t *testing.T) {
	t.Parallel()
	for name, wakesAt := range map[string]mobility.Point{"beside its backup": camp, "among strangers": harbour} {
		for _, clock := range []time.Duration{0, 5 * time.Hour} {
			t.Run(fmt.Sprint(name, ", with a clock that is off by ", clock), func(t *testing.T) {
				s := begin(t, crew(4, 5000))
				s.walk(harbour, colleague, newcomer)
				s.leaveTheOwnerAlone()
				first := s.queue()
				s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Unmute, scenario.Start)
				s.RunFor(20 * time.Second)
				s.expectToRead(first, backup)
				var newest *sim.Call
				for range 5 {
					newest = s.Save(owner, note)
				}
				s.Play(owner, scenario.Kill, scenario.Rollback)
				s.setClock(owner, clock)
				s.Place(owner, wakesAt)
				s.Play(owner, scenario.Start)
				s.RunFor(30 * time.Second)
				if replayed := s.knows(owner, note); replayed > newest.Version {
					t.Errorf("it is saved again as version %d, above the edit's %d", replayed, newest.Version)
				}
				s.meetAtTheCamp()
				s.expectToRead(newest, owner, backup, colleague, newcomer)
				s.expectNothingDisplaced()
				s.EndTogether()
			})
		}
	}
}

// A small version reaches a backup that reads it together with its news.
func TestASmallRepeatMeetsWhatItsOwnerForgot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		sc := crew(4, 600)
		sc.Seed = seed
		s := begin(t, sc)
		s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
		s.walk(harbour, colleague, newcomer)
		s.Expect(s.Read(backup, backup, note), record.OK)
		first := s.Save(owner, note)
		latest := first
		if seed%2 == 1 {
			latest = s.Save(owner, note)
		}
		s.wakeAtTheHarbour(forgetting{disk: scenario.Rollback, clock: -5 * time.Hour})
		s.repeatForgotten(based, first)
		s.meetAtTheCamp()
		s.expectToRead(latest, owner, backup, colleague, newcomer)
		s.expectNothingDisplaced()
		s.EndTogether()
	}
}

// The item already has a displaced version when a repeat is saved below its own first save.
func TestARepeatBelowItsFirstSaveLeavesNoBodyUntoldOrOnOneDevice(t *testing.T) {
	t.Parallel()
	const stranger = 4
	for name, ownerGoes := range map[string]mobility.Point{"with the owner": camp, "without it": harbour} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, crew(5, 600))
			s.walk(harbour, colleague, newcomer)
			unseen := s.Save(owner, note)
			s.wakeAtTheHarbour(forgetting{disk: scenario.Wipe})
			s.Save(owner, note)
			s.meetAtTheCamp()
			s.walk(hill, stranger)
			first := s.Save(owner, note)
			s.Play(owner, scenario.Kill, scenario.Wipe)
			s.walk(hill, owner)
			s.Play(owner, scenario.Start)
			s.RunFor(10 * time.Second)
			repeat := s.repeatForgotten(based, first)
			if repeat.Version >= first.Version {
				t.Fatalf("the repeat has version %d, and the first save %d", repeat.Version, first.Version)
			}
			s.walk(ownerGoes, owner)
			s.walk(camp, stranger)
			s.RunFor(time.Minute)
			s.expectToRead(first, backup, colleague, newcomer, stranger)
			s.expectReadersToBeTold(unseen.Version, backup, colleague, newcomer, stranger)
			if again := s.keepers(repeat.Version); len(again) > 0 {
				t.Errorf("the repeat is listed as displaced on %v", again)
			}
			if ownerGoes != camp { // until they meet, no holder can know that the owner has lost its copy
				s.Place(owner, camp)
				s.RunFor(time.Minute)
			}
			if older := s.keepers(unseen.Version); len(older) < 2 {
				t.Errorf("the version that was written over is on %v", older)
			}
			s.EndTogether()
		})
	}
}
