package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/item"
)

func TestARetryAfterAWipeErasesNoneOfManyLaterEdits(t *testing.T) {
	t.Parallel()
	for _, edits := range []int{4, 300} {
		s := begin(t, crew(3, 300))
		first := s.Save(owner, note)
		var newest *sim.Call
		for range edits {
			newest = s.Save(owner, note)
		}
		s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
		for _, r := range []repeater{undated, dated, based} {
			s.repeatInVain(r, first)
		}
		s.expectToRead(newest, owner, backup, colleague)
		s.EndTogether()
	}
}

func TestARepeatLongAfterTheLossHidesNoEdit(t *testing.T) {
	t.Parallel()
	forEachForgetting(t, func(s story, f forgetting) {
		first := s.Save(owner, note)
		for range 10 {
			s.Save(owner, note)
		}
		s.wakeAtTheHarbour(f)
		s.RunFor(15 * time.Minute)
		newer := s.Save(owner, note)
		s.repeatInVain(f.by, first)
		s.Play(owner, scenario.Kill, scenario.Start)
		s.meetAtTheCamp()
		s.expectToRead(newer, owner, backup, colleague, newcomer)
		s.EndTogether()
	})
}

func TestAnEditOutlivesARepeatedDeletionAndASecondWipe(t *testing.T) {
	t.Parallel()
	forEachForgetting(t, func(s story, f forgetting) {
		deletion := s.Expect(s.Delete(owner, owner, note), record.Saved)
		s.wakeAtTheHarbour(f)
		newer := s.Save(owner, note)
		s.repeatInVain(f.by, deletion)
		s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
		s.RunFor(time.Minute)
		s.meetAtTheCamp()
		s.expectToRead(newer, owner, backup, colleague, newcomer)
		s.EndTogether()
	})
}

func TestAForgottenEditComesBackOverThreeHopsWithItsAge(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 50_000))
	s.walk(harbour, colleague, newcomer)
	first := s.Save(owner, note)
	newer := s.Save(owner, note)
	s.wakeAtTheHarbour(forgetting{disk: scenario.Wipe})
	s.Expect(s.Repeat(first), record.Saved)
	s.RunFor(10 * time.Minute)
	s.chain(owner, colleague, newcomer, backup)
	s.RunFor(time.Minute)
	s.expectToRead(newer, owner, colleague)
	s.expectAge(note, time.Duration(newer.Sent)*time.Millisecond, colleague)
	s.EndTogether()
}

func TestAnAgeCountsFromWhenTheWriteWasHandedOver(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	write := s.Edit(owner, note)
	write.WriteRequest.Waited = 5 * time.Minute
	s.SentBefore(write, write.WriteRequest.Waited)
	s.MayBreak("survives/saved-over-later", "the write is dated before the run, and so before the version that the lab has put there", owner).Exactly(1)
	s.Expect(write, record.Saved)
	s.RunFor(5 * time.Second)
	s.expectAge(note, time.Duration(write.Sent)*time.Millisecond-5*time.Minute, owner, backup, colleague)
}

// keepers returns the devices that list a version as displaced.
func (s story) keepers(version uint64) (devices []int) {
	for device := range s.Devices() {
		if s.Node(device) != nil && slices.ContainsFunc(s.Status(device).Displaced, func(l core.Listed) bool { return uint64(l.Version) == version }) {
			devices = append(devices, device)
		}
	}
	return devices
}

func (s story) expectReadersToBeTold(version uint64, devices ...int) {
	s.T.Helper()
	for _, device := range devices {
		if told := s.Get(device, note).ReadResult.Displaced; uint64(told) != version {
			s.T.Errorf("a reader on device %d is told of displaced version %d, want %d", device, told, version)
		}
	}
}

func TestADisplacedVersionKeepsTwoHoldersAndEveryReaderIsTold(t *testing.T) {
	t.Parallel()
	const latecomer = 4
	s := begin(t, crew(5, 5000))
	s.Play(latecomer, scenario.Kill)
	s.walk(harbour, colleague, newcomer)
	forgotten := s.Save(owner, note)
	s.wakeAtTheHarbour(forgetting{disk: scenario.Wipe})
	s.Save(owner, note)

	// The owner stays away.
	s.walk(camp, colleague, newcomer)
	s.Within(45*time.Second, "it has two holders", func() bool { return len(s.keepers(forgotten.Version)) >= 2 })
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(time.Minute, "it has two holders again", func() bool { return len(s.keepers(forgotten.Version)) >= 2 })
	s.Place(latecomer, mobility.Point{X: 125})
	s.Play(latecomer, scenario.Start)
	s.RunFor(40 * time.Second)
	s.expectReadersToBeTold(forgotten.Version, backup, colleague, newcomer, latecomer)
	for device := range s.Devices() {
		if items := s.Node(device).List(s.Clock(device), core.Query{WithDeleted: true}).Items; len(items) != 1 {
			t.Errorf("the parcel that carried it has got into device %d's catalog: %+v", device, items)
		}
	}

	// A person on any device can stop the telling. One on the owner has it erased everywhere.
	discardOn := func(device int) {
		if found, err := s.Node(device).DiscardDisplaced(s.Owner(note), s.Items[note].Name, item.Version(forgotten.Version)); !found || err != nil {
			t.Fatalf("discarding gave %v, %v", found, err)
		}
	}
	others := slices.DeleteFunc(s.keepers(forgotten.Version), func(device int) bool { return device == latecomer })
	discardOn(latecomer)
	s.RunFor(time.Minute)
	if s.expectReadersToBeTold(0, backup, colleague, newcomer, latecomer); !slices.Equal(s.keepers(forgotten.Version), others) {
		t.Fatalf("an unsigned discard has left it on %v, want %v", s.keepers(forgotten.Version), others)
	}
	s.walk(camp, owner)
	s.RunFor(30 * time.Second)
	discardOn(owner)
	s.Within(40*time.Second, "it is gone", func() bool { return len(s.Holders(note, forgotten.Version)) == 0 })
	s.RunFor(20 * time.Second)
	s.expectReadersToBeTold(0, owner, backup, colleague, newcomer, latecomer)
}

func TestADisplacedDeletionIsListedAsOne(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 5000))
	s.walk(harbour, colleague, newcomer)
	deletion := s.Expect(s.Delete(owner, owner, note), record.Saved)
	s.wakeAtTheHarbour(forgetting{disk: scenario.Wipe})
	s.Save(owner, note)
	s.meetAtTheCamp()
	if listed := s.Status(backup).Displaced; len(listed) != 1 || uint64(listed[0].Version) != deletion.Version || !listed[0].Deleted || listed[0].Bytes != 0 {
		t.Errorf("the backup lists %+v", listed)
	}
	s.EndTogether()
}

func TestQuickEditsDoNotKeepAnEarlierSaveOnTop(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 300))
	s.walk(harbour, colleague, newcomer)
	for range 200 {
		s.Save(owner, note)
	}
	s.wakeAtTheHarbour(forgetting{disk: scenario.Wipe})
	later := s.Save(owner, note)
	s.walk(hill, owner)
	s.walk(camp, colleague, newcomer)
	s.RunFor(30 * time.Second)
	s.expectToRead(later, backup, colleague, newcomer)
	s.End()
}

func TestAWipedOwnerThatStartsIn1970NumbersItsWritesByItsNeighboursClock(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 300))
	s.walk(harbour, colleague, newcomer)
	forgotten := s.Save(owner, note)
	s.wakeAtTheHarbour(forgetting{disk: scenario.Wipe, clock: time.Unix(0, 0).Sub(district.Wall(s.Now()))})
	for range 20 {
		if saved := s.Save(owner, note); saved.Version <= forgotten.Version {
			t.Fatalf("version %d came after %d", saved.Version, forgotten.Version)
		}
		s.Play(owner, scenario.Kill)
		s.setClock(owner, time.Unix(0, 0).Sub(district.Wall(s.Now())))
		s.Play(owner, scenario.Start, scenario.Kill)
		s.setClock(owner, 0)
		s.Play(owner, scenario.Start)
	}
	s.End()
}

func TestOneWipeDoesNotStallAnotherOwnersWrites(t *testing.T) {
	t.Parallel()
	const notes, theirs = 600, 600
	sc := withNotes(3, notes+1)
	sc.Items[theirs].Owner = colleague
	s := begin(t, sc)
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	for range 30 {
		s.Save(colleague, theirs)
		s.RunFor(time.Second)
	}
	s.EndTogether()
}

// A deletion names the queued writes that it passes, and so has room for fewer saved ones.
func TestADeletionOfQueuedWritesLeavesNoGapInALongHistory(t *testing.T) {
	for _, c := range []struct{ edits, queued int }{{13, 2}, {29, 2}, {29, 15}} {
		s := begin(t, crew(3, 300))
		for range c.edits {
			s.Save(owner, note)
		}
		s.leaveTheOwnerAlone()
		var last *sim.Call
		for range c.queued {
			last = s.queue()
		}
		deletion := s.Delete(owner, owner, note)
		deletion.Queue, deletion.WriteRequest.After = true, last.WriteRequest.IdempotencyKey
		s.Expect(deletion, record.Unconfirmed)
		s.Play(owner, scenario.Unmute)
		s.RunFor(20 * time.Second)
		s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
		s.RunFor(20 * time.Second)
		s.Save(owner, note)
		s.RunFor(10 * time.Second)
		s.expectReadersToBeTold(0, owner, backup)
		s.EndTogether()
	}
}

func TestAFirstTryThatMayHaveBeenResentLosesNothingByASlowClock(t *testing.T) {
	s := begin(t, crew(3, 300))
	s.walk(harbour, colleague)
	for range 20 {
		s.Save(owner, note)
	}
	s.walk(camp, colleague)
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	s.walk(harbour, colleague)
	s.Save(owner, note)
	s.wakeAtTheHarbour(forgetting{disk: scenario.Wipe, clock: -time.Hour})
	baseless := s.Edit(owner, note)
	baseless.WriteRequest.SentOver = 0
	s.Expect(baseless, record.Saved)
	s.meetWithin(colleague, baseless)
}

// Bug 1428. The note's version is as the first release signed it, with no mark. One that is signed and passed takes a name too.
func TestADeletionOfManyQueuedWritesMakesNoConflictOnAWholeDisk(t *testing.T) {
	t.Parallel()
	for name, signed := range map[string]bool{"all unsigned": false, "the first is signed": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, crew(3, 5000))
			if signed {
				s.Drop = func(frame medium.Delivery, _ int) bool { return frame.Purpose == "data" }
				write := s.Write(owner, owner, note, 5000)
				write.Queue = true
				s.Expect(write, record.Unconfirmed)
				s.RunFor(3 * time.Second)
			}
			s.leaveTheOwnerAlone()
			var last *sim.Call
			for range 17 {
				last = s.queue()
			}
			deletion := s.Delete(owner, owner, note)
			deletion.Queue, deletion.WriteRequest.After = true, last.WriteRequest.IdempotencyKey
			s.Expect(deletion, record.Unconfirmed)
			s.Drop = nil
			s.Play(owner, scenario.Unmute)
			s.RunFor(20 * time.Second)
			s.Save(owner, note)
			s.RunFor(10 * time.Second)
			s.expectReadersToBeTold(0, owner, backup)
		})
	}
}
