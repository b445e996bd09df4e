package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/writing"
)

// forgetting is a way for an owner to lose the keys of its last writes.
type forgetting struct {
	disk  scenario.FaultKind
	clock time.Duration
}

// forEachForgetting begins a story whose item has a long history, and whose harbour will miss what the camp writes next.
// Nothing there tells the owner what it has forgotten.
func forEachForgetting(t *testing.T, tell func(story, forgetting)) {
	for name, f := range map[string]forgetting{
		"wiped":                         {scenario.Wipe, 0},
		"rolled back":                   {scenario.Rollback, 0},
		"wiped, with a slow clock":      {scenario.Wipe, -5 * time.Hour},
		"rolled back with a slow clock": {scenario.Rollback, -5 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, crew(4, 50_000))
			for range 5 {
				s.Save(owner, note)
			}
			s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
			s.walk(harbour, colleague, newcomer)
			if f.disk == scenario.Wipe {
				s.makeStrangers(colleague, newcomer)
			}
			tell(s, f)
		})
	}
}

// makeStrangers has devices forget every item. An owner that they told of a version which it lacks would refuse undated writes.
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

// firstSending has a write say that it is no repeat, as Cairn's clients do.
func firstSending(c *sim.Call) *sim.Call {
	c.WriteRequest.First = true
	return c
}

// datedRepeat is a repeat that says when it was first sent, as Cairn's clients do.
func (s story) datedRepeat(first *sim.Call) *sim.Call {
	repeat := s.Repeat(first)
	repeat.WriteRequest.RepeatAfter = s.Now() - time.Duration(first.Sent)*time.Millisecond
	return repeat
}

func TestARepeatHasOverwrittenAnEditThatItsOwnerForgot(t *testing.T) {
	forEachForgetting(t, func(s story, f forgetting) {
		first := s.Save(owner, note)
		newer := s.Save(owner, note)
		s.wakeAtTheHarbour(f)
		s.Expect(s.Repeat(first), record.Saved)
		s.meetAtTheCamp()
		s.expectToRead(newer, owner, backup, colleague, newcomer)
		s.expectNothingDisplaced()
		s.Await(s.Repeat(first))
		s.expectToRead(newer, owner)
		s.EndTogether()
	})
}

func TestAnOwnerRestartsAfterARepeatHasOverwrittenAnEdit(t *testing.T) {
	s := begin(t, crew(4, 5000))
	s.walk(harbour, colleague, newcomer)
	first := s.Save(owner, note)
	newer := s.Save(owner, note)
	s.wakeAtTheHarbour(forgetting{disk: scenario.Wipe})
	s.Expect(s.Repeat(first), record.Saved)
	s.Play(owner, scenario.Kill, scenario.Start)
	s.meetAtTheCamp()
	s.expectToRead(newer, owner, backup, colleague, newcomer)
	s.expectNothingDisplaced()
	s.EndTogether()
}

func TestARepeatHasUndoneADeletionThatItsOwnerForgot(t *testing.T) {
	forEachForgetting(t, func(s story, f forgetting) {
		first := s.Save(owner, note)
		s.Expect(s.Delete(owner, owner, note), record.Saved)
		s.wakeAtTheHarbour(f)
		s.Expect(s.Repeat(first), record.Saved)
		s.meetAtTheCamp()
		for device := range s.Devices() {
			s.Expect(s.Read(device, device, note), record.Deleted)
		}
		s.EndTogether()
	})
}

func TestTwoRepeatsComeInTheWrongOrder(t *testing.T) {
	forEachForgetting(t, func(s story, f forgetting) {
		first := s.Save(owner, note)
		second := s.Save(owner, note)
		s.wakeAtTheHarbour(f)
		s.Expect(s.Repeat(second), record.Saved)
		s.Expect(s.Repeat(first), record.Saved)
		s.meetAtTheCamp()
		s.expectToRead(second, owner, backup, colleague, newcomer)
		s.EndTogether()
	})
}

func TestAWriteThatWasSavedTwiceDisplacesNothing(t *testing.T) {
	forEachForgetting(t, func(s story, f forgetting) {
		only := s.Save(owner, note)
		s.wakeAtTheHarbour(f)
		s.Expect(s.Repeat(only), record.Saved)
		s.meetAtTheCamp()
		s.expectToRead(only, owner, backup, colleague, newcomer)
		s.expectNothingDisplaced()
		s.EndTogether()
	})
}

func TestARepeatHasOverwrittenAnEditThatWasMadeAfterTheLoss(t *testing.T) {
	forEachForgetting(t, func(s story, f forgetting) {
		first := s.Save(owner, note)
		s.Save(owner, note)
		s.wakeAtTheHarbour(f)
		newer := s.Save(owner, note)
		s.Expect(s.Repeat(first), record.Saved)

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
	const spare = newcomer
	s := begin(t, crew(4, 5000))
	s.walk(harbour, colleague, spare)
	s.Save(owner, note)
	latest := s.Save(owner, note)
	s.become(spare, owner)
	s.RunFor(10 * time.Second)
	repeat := *latest
	repeat.Device = spare
	s.Expect(s.Repeat(&repeat), record.Saved)
	s.Play(spare, scenario.Kill)
	s.walk(camp, colleague)
	s.RunFor(2 * time.Minute)
	s.expectToRead(latest, owner, backup, colleague)
	s.End()
}

func TestADatedRepeatOverwritesNothing(t *testing.T) {
	forEachForgetting(t, func(s story, f forgetting) {
		first := s.Save(owner, note)
		s.wakeAtTheHarbour(f)
		newer := s.Save(owner, note)
		if reason := s.Expect(s.datedRepeat(first), record.Unconfirmed).WriteResult.Reason; reason != writing.Superseded {
			s.T.Errorf("the repeat is unconfirmed as %q", reason)
		}
		s.expectToRead(newer, colleague)
		s.meetAtTheCamp()
		s.EndTogether()
	})
}

func TestADatedRepeatIsOlderThanTheKeysThatAVersionNames(t *testing.T) {
	s := begin(t, crew(3, 5000))
	first := s.Save(owner, note)
	var newest *sim.Call
	for range 5 {
		newest = s.Save(owner, note)
	}
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(20 * time.Second)
	s.Expect(s.datedRepeat(first), record.Unconfirmed)
	s.expectToRead(newest, owner, backup)
	s.EndTogether()
}

func TestALoneOwnerDoesNotDisownADatedRepeat(t *testing.T) {
	s := begin(t, crew(3, 5000))
	first := s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.walk(hill, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	s.Expect(s.datedRepeat(first), record.Unconfirmed)

	// What was first sent in this run it can vouch for.
	refused := s.Expect(firstSending(s.Edit(owner, note)), record.NotSaved)
	s.Expect(s.datedRepeat(refused), record.NotSaved)

	s.walk(camp, owner)
	if repeat := s.Expect(s.datedRepeat(first), record.Saved); repeat.Version != first.Version {
		t.Errorf("the write was saved as version %d, and again as %d", first.Version, repeat.Version)
	}
	s.EndTogether()
}

func TestADatedRepeatOfAWriteThatNeverArrivedIsSaved(t *testing.T) {
	s := begin(t, crew(3, 5000))
	s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	lost := s.Expect(s.Edit(owner, note), record.Down)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	s.Expect(s.datedRepeat(lost), record.Saved)
	s.expectToRead(lost, owner, backup)
	s.EndTogether()
}

// A slow clock gives the repeat a lower number than the forgotten edit, which arrives before any neighbour has stored the repeat.
func TestAForgottenEditOvertakesAnUnconfirmedRepeat(t *testing.T) {
	s := begin(t, crew(4, 5000))
	s.walk(harbour, colleague, newcomer)
	first := s.Save(owner, note)
	newer := s.Save(owner, note)
	s.wakeAtTheHarbour(forgetting{scenario.Wipe, -5 * time.Hour})
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.From == owner && frame.Purpose == "data" }
	s.Expect(s.Repeat(first), record.Unconfirmed)
	s.walk(camp, owner)
	s.Drop = nil
	s.meetAtTheCamp()
	s.expectToRead(newer, owner, backup, colleague, newcomer)
	s.EndTogether()
}

// stamp is what the owner's outbox would keep with a write that it queued now.
func (s story) stamp(key string) history.Stamp {
	return s.Node(owner).Meet(s.Clock(owner), writing.Request{Name: s.Items[note].Name, IdempotencyKey: key, First: true}).Stamp
}

// queued makes a call the try of a write that an earlier run has left in the outbox.
func (s story) queued(c *sim.Call, at time.Duration, stamp history.Stamp) *sim.Call {
	c.WriteRequest.RepeatAfter, c.WriteRequest.Retried, c.WriteRequest.Stamp = s.Now()-at, true, stamp
	return c
}

func TestQueuedWritesFollowEachOtherAcrossARestart(t *testing.T) {
	s := begin(t, crew(3, 5000))
	s.Save(owner, note)
	queuedAt, stamps := s.Now(), []history.Stamp{s.stamp("first"), s.stamp("second")}
	s.Play(owner, scenario.Kill)
	first, second := s.Expect(s.Edit(owner, note), record.Down), s.Expect(s.Edit(owner, note), record.Down) // so that the checker knows their age
	s.Play(owner, scenario.Start)
	s.Expect(s.queued(s.Repeat(first), queuedAt, stamps[0]), record.Saved)
	s.Expect(s.queued(s.Repeat(second), queuedAt, stamps[1]), record.Saved)
	s.EndTogether()
}

func TestARollbackBringsBackAQueuedWriteThatWasSavedLongAgo(t *testing.T) {
	s := begin(t, crew(3, 5000))
	queuedAt, stamp := s.Now(), s.stamp("first")
	s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
	first := s.Save(owner, note)
	var newest *sim.Call
	for range 5 {
		newest = s.Save(owner, note)
	}
	s.Play(owner, scenario.Kill, scenario.Rollback, scenario.Start)
	s.Expect(s.queued(s.Repeat(first), queuedAt, stamp), record.Unconfirmed)
	s.expectToRead(newest, owner, backup)
	s.EndTogether()
}

// A small version reaches a backup that reads it together with its news.
func TestASlowClockHasARepeatWrittenAgainAboveWhatItsOwnerForgot(t *testing.T) {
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
		s.wakeAtTheHarbour(forgetting{scenario.Rollback, -5 * time.Hour})
		s.Expect(s.Repeat(first), record.Saved)
		s.meetAtTheCamp()
		s.expectToRead(latest, owner, backup, colleague, newcomer)
		s.expectNothingDisplaced()
		s.EndTogether()
	}
}
