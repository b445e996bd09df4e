package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
)

// The seeded search found each of these. A seed's history changes with every
// change to the node, so they are kept as scripts.

func TestTheNeighbourWithTheMostNewsLeavesWhileADeviceStarts(t *testing.T) {
	t.Parallel()
	for name, silence := range map[string]time.Duration{"another stays": 0, "all fall silent for a while": 8 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, crew(4, 3000))
			s.walk(hill, colleague, newcomer)
			s.Get(owner, note)
			s.Play(newcomer, scenario.Kill)
			s.Save(owner, note)

			// The newcomer hears that the owner has more, but never what. An owner that heard
			// the colleague would put reminders in every beacon, and none of those would be let through.
			s.Drop = func(frame medium.Delivery, to int) bool {
				return frame.From == colleague && to == owner || frame.From == owner && (to == colleague || frame.Purpose == "news" || s.bringsNews(frame))
			}
			s.walk(hill, owner)
			s.Play(newcomer, scenario.Start)
			s.RunFor(2 * time.Second)
			s.Place(owner, camp)
			if s.Status(newcomer).Level {
				t.Fatal("the newcomer became level without the owner's news")
			}
			s.Play(newcomer, scenario.Mute)
			s.RunFor(silence)
			s.Play(newcomer, scenario.Unmute)
			s.Within(15*time.Second, "the newcomer is level", func() bool { return s.Status(newcomer).Level })
			s.End()
		})
	}
}

func TestARecordingIsPlayedToADeviceThatNeverHeardIt(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 3000))
	s.walk(hill, colleague, newcomer)
	s.Play(newcomer, scenario.Kill, scenario.Start)
	s.RunFor(5 * time.Second)

	began, recording := s.Now(), map[time.Duration][][]byte{}
	s.OnSend = func(from int, frame core.Frame) {
		if from == owner || from == backup {
			recording[s.Now()-began] = append(recording[s.Now()-began], frame.Bytes)
		}
	}
	s.RunFor(10 * time.Second)
	write := s.Save(owner, note)
	s.RunFor(time.Minute)
	s.OnSend = nil

	for replayed := s.Now(); s.Now() < replayed+20*time.Second; s.Step() {
		for _, frame := range recording[s.Now()-replayed] {
			s.Overhear(newcomer, frame)
		}
	}
	s.walk(camp, newcomer)
	s.expectToRead(write, newcomer)
	s.End() // the checker judges the age
}

func TestARollbackMakesASavedWritePendingAgain(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.walk(hill, colleague)
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.Purpose == "data" }
	write := s.Expect(s.Write(owner, owner, note, 3000), record.Unconfirmed)
	s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
	s.Drop = nil
	s.Expect(s.Repeat(write), record.Saved)
	s.RunFor(time.Minute)

	s.Play(owner, scenario.Kill, scenario.Rollback)
	s.walk(hill, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(15 * time.Second)
	s.expectToRead(write, owner, colleague)
	s.End() // it has been stored twice, and has one age
}

func TestTheOwnersDiskFailsJustAsItsWriteIsAcknowledged(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(2, 3000))
	write := s.Edit(owner, note)
	s.RunUntil(time.Second, func() bool { return len(s.Holds(owner, note)) == 2 })
	s.Play(owner, scenario.FailSync)
	s.Expect(write, record.Unconfirmed)
	s.Play(owner, scenario.DiskOK)
	s.Expect(s.Repeat(write), record.Saved)
	s.expectToRead(write, owner, backup)
	s.EndTogether()
}

func TestAnOutdatedBackupLeavesNoRoomForItsSuccessor(t *testing.T) {
	t.Parallel()
	sc := crew(3, 100_000)
	sc.CopyBudgetBytes = 300_000
	s := begin(t, sc)
	s.walk(hill, owner, colleague)
	write := s.Expect(s.Write(owner, owner, note, 100_000), record.Saved)
	s.Play(owner, scenario.Kill) // or its word would release the old backup
	s.walk(camp, colleague)
	s.expectToRead(write, backup)
	s.End()
}

func TestBothTheLogAndTheFormatFileAreLost(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(2, 3000))
	write := s.Save(owner, note)
	s.RunFor(time.Minute)
	s.Play(backup, scenario.Kill)
	s.Spoil(backup, "format", true)
	s.Spoil(backup, "log", true)
	s.Play(backup, scenario.Start)
	s.expectToRead(write, backup)
	s.EndTogether() // the checker judges the age
}

func TestNobodyKeepsFetchingWhatItCannotHold(t *testing.T) {
	t.Parallel()
	for name, sizes := range map[string][]int{"too large": {100_000}, "not worth another's place": {50_000, 50_000}} {
		t.Run(name, func(t *testing.T) {
			sc := crew(3, sizes...)
			sc.CopyBudgetBytes = 150_000
			s := beginUnder(t, "ungrouped", sc) // or the holders would be members, and so near enough
			for range 3 {
				for n := range sizes {
					s.Get(colleague, n)
				}
			}
			s.RunFor(20 * time.Second)
			sent := 0
			s.OnSend = func(_ int, frame core.Frame) {
				if frame.Purpose == "data" {
					sent += len(frame.Bytes)
				}
			}
			if s.RunFor(time.Minute); sent > 3*sizes[0] {
				t.Errorf("%d bytes of data were sent in a minute without reads", sent)
			}
			s.End()
		})
	}
}

func TestWordOfAWipedBackupCrossesSeveralHops(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(6, 3000))
	for place, device := range []int{owner, 2, 3, 4, 5, backup} {
		s.Place(device, mobility.Point{X: 95 * float64(place)})
	}
	s.RunFor(2 * time.Minute)
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(20*time.Second, "the owner has made a new backup", func() bool { return s.Counters()["backups_made"] > 0 })
	s.EndTogether()
}

func TestTwoBodiesArriveAtOnceWithRoomForOne(t *testing.T) {
	t.Parallel()
	sc := crew(3, 100, 100)
	sc.CopyBudgetBytes = 1400
	s := beginUnder(t, "lru", sc)
	first, second := s.Read(colleague, colleague, 0), s.Read(colleague, colleague, 1)
	s.Expect(first, record.OK)
	s.Expect(second, record.OK)
	s.End()
}

func TestAFewLostBeaconsDoNotMakeADeviceGiveUp(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(3, 500))
	s.RunFor(time.Minute)
	s.Drop = func(_ medium.Delivery, to int) bool { return to == colleague }
	s.RunFor(10 * time.Second)
	s.Drop = nil
	s.Get(colleague, note)
	s.End()
}

// The first bytes of some of custody's messages.
const opAsk, opStored, opClaim, opRelay = 1, 6, 7, 12

// carries reports whether a frame has a custody message with one of these ops.
func (s story) carries(frame []byte, ops ...byte) bool {
	_, messages := s.open(frame)
	for kind, payload := range wire.Messages(messages) {
		if kind == wire.Custody && slices.Contains(ops, payload[0]) {
			return true
		}
	}
	return false
}

func TestABackupIsMadeAndWipedWhileAnAuditWaitsForItsAnswer(t *testing.T) {
	t.Parallel()
	const photo = 1
	sc := crew(2, 3000, 3000)
	sc.Items[photo].Exists = false
	s := begin(t, sc)
	claims := func(frame []byte) bool { return s.carries(frame, opClaim) }
	asked := false
	s.OnSend = func(from int, frame core.Frame) { asked = asked || from == owner && claims(frame.Bytes) }
	s.Drop = func(frame medium.Delivery, _ int) bool { return claims(frame.Bytes) }
	s.RunUntil(10*time.Minute, func() bool { return asked })
	s.Save(owner, photo)

	// The answer comes from the new disk, before any beacon has told of that.
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Drop = func(frame medium.Delivery, _ int) bool {
		_, messages := s.open(frame.Bytes)
		for kind := range wire.Messages(messages) {
			if kind == wire.Presence && frame.From == backup {
				return true
			}
		}
		return false
	}
	s.RunFor(5 * time.Second)
	s.Drop = nil
	s.EndTogether()
}

func TestAnOwnersDiskIsFullJustAsItsDeletionComesBack(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.Expect(s.Delete(owner, owner, note), record.Saved)
	s.RunFor(10 * time.Second)
	s.Place(colleague, mobility.Point{X: 95})
	s.Place(backup, mobility.Point{X: 190}) // too far to bring it
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start, scenario.DiskFull)
	s.RunFor(time.Minute)
	s.Play(owner, scenario.DiskOK)
	s.Within(30*time.Second, "the owner has pinned its deletion again", func() bool { return len(s.Holds(owner, note)) > 0 })
	s.EndTogether()
}

// releaseTheFirstBackup lets it compare, but not become the spare's partner, which would make the colleague's the surplus one.
func (s story) releaseTheFirstBackup() {
	s.T.Helper()
	s.Place(colleague, mobility.Point{X: 20, Y: 95}) // out of the group, since a member's backup would go first
	s.Drop = func(frame medium.Delivery, to int) bool {
		return (frame.From == backup || to == backup) && s.carries(frame.Bytes, opAsk)
	}
	s.Within(7*time.Minute, "the first backup is released", func() bool { return s.Status(backup).Backups == 0 })
	s.Drop = nil
	s.Place(colleague, beside(camp, colleague))
}

func TestASpareReleasesTheBackupThatTheOriginalCountsOn(t *testing.T) {
	t.Parallel()
	const spare, relay = 3, 4
	s := begin(t, withNoRoomForThirds(crew(5, 3000)))
	s.Play(relay, scenario.Kill)
	s.RunFor(time.Minute)
	s.Play(owner, scenario.Kill)

	// The spare backs the item up on the colleague while it cannot confer with the first backup, and then finds that one surplus.
	s.Drop = func(frame medium.Delivery, to int) bool {
		return (frame.From == backup || to == backup) && s.carries(frame.Bytes, opAsk, opClaim, opRelay)
	}
	s.become(spare, owner)
	s.Within(2*time.Minute, "the colleague has a backup", func() bool { return s.Status(colleague).Backups == 1 })
	s.RunFor(2 * time.Minute)
	s.releaseTheFirstBackup()

	// The original returns two hops from the first, and all that the spare did is lost.
	s.Play(spare, scenario.Kill, scenario.Wipe)
	s.Play(colleague, scenario.Kill, scenario.Wipe)
	s.Place(relay, mobility.Point{X: 95})
	s.Place(backup, mobility.Point{X: 190})
	s.Play(owner, scenario.Start)
	s.Play(relay, scenario.Start)
	s.Within(31*time.Minute, "the original has made a new backup", func() bool { return s.Status(relay).Backups == 1 })
	s.End()
}

func TestAnOwnerStartsJustAfterWordOfItsBackupsWipeHasGoneRound(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 3000))
	for place, device := range []int{owner, colleague, newcomer, backup} {
		s.Place(device, mobility.Point{X: 95 * float64(place)})
	}
	s.RunFor(2 * time.Minute)
	s.Play(owner, scenario.Kill)
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(25 * time.Second)
	s.Play(owner, scenario.Start)
	s.Within(20*time.Second, "the owner has made a new backup", func() bool { return s.Counters()["backups_made"] > 0 })
	s.EndTogether()
}

// Its next report, of the deletion, was taken for the list of its start, as if it had kept the old copy until then.
func TestAPowerLossTakesADevicesOnlyCopy(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(3, 3000))
	s.Get(colleague, note)
	if s.Play(colleague, scenario.Kill); len(s.Holds(colleague, note)) > 0 { // what was never synced may survive by chance
		s.Inject(scenario.Fault{Kind: scenario.Lose, Device: colleague, Arg: note})
	}
	s.Play(colleague, scenario.Start)
	if held := s.Holds(colleague, note); len(held) > 0 {
		t.Fatalf("the story needs the copy gone, and the disk has versions %v", held)
	}
	s.Save(owner, note)
	s.RunFor(70 * time.Second)
	s.Expect(s.Delete(owner, owner, note), record.Saved)
	s.RunFor(10 * time.Second)
	s.EndTogether()
}

// The write is stored and read under a slow clock's number, but the owner hears of the forgotten version before the acknowledgement.
func TestABlindWriteIsReadBeforeItIsSignedAgain(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.Play(backup, scenario.Kill)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.Play(colleague, scenario.Kill, scenario.Wipe, scenario.Start)
	s.setClock(owner, -time.Hour)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	stored := false
	s.Drop = func(frame medium.Delivery, to int) bool {
		stored = stored || s.carries(frame.Bytes, opStored)
		return stored && frame.From == colleague
	}
	write := s.Edit(owner, note)
	write.WriteRequest.Wait = 20 * time.Second
	s.RunFor(time.Second / 2)
	s.Get(colleague, note)
	s.Play(backup, scenario.Start)
	s.Expect(write, record.Unconfirmed)
	s.Drop = nil
	s.RunFor(20 * time.Second)
	s.Expect(s.Repeat(write), record.Saved)
	s.expectToRead(write, owner, backup, colleague)
	s.EndTogether()
}

// The reader still hears the relay's beacons, so the link does not look broken to it.
func TestAReadGivesUpARelayThatNoLongerAnswers(t *testing.T) {
	t.Parallel()
	const reader, first, second = 2, 3, 4
	s := beginUnder(t, "lru", crew(5, mapBytes))
	s.Place(reader, mobility.Point{X: 200})
	s.Place(first, mobility.Point{X: 100})
	s.Place(second, mobility.Point{X: 100, Y: 10})
	s.RunFor(time.Minute)
	relay := -1
	s.OnSend = func(from int, frame core.Frame) {
		if relay < 0 && from >= first && frame.Purpose == "data" {
			relay = from
		}
	}
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.From == relay && frame.Purpose != "beacon" }
	read := s.Read(reader, reader, theMap)
	read.ReadRequest.Wait = 15 * time.Second
	s.Expect(read, record.OK)
	s.End()
}

// The backup sets its body aside for a blind write, and loses power before it has that. Its next start pins the old body again.
func TestABackupLosesPowerBetweenDisplacingAndStoring(t *testing.T) {
	t.Parallel()
	for operations := range 8 {
		s := begin(t, crew(2, 3000))
		s.Inject(scenario.Fault{Kind: scenario.Crash, Device: backup, Arg: int64(operations)})
		s.Drop = func(frame medium.Delivery, to int) bool { return to == owner && frame.Purpose == "data" }
		s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
		s.Await(s.Edit(owner, note))
		s.Play(backup, scenario.Start)
		s.Drop = nil
		s.RunFor(30 * time.Second)
		s.End()
	}
}

// The original neither restarts nor hears its twin, so only its former backup knows that anything has happened.
func TestATwinReleasesTheBackupOfAnOriginalThatIsOnlyAway(t *testing.T) {
	t.Parallel()
	const spare = newcomer
	s := begin(t, withNoRoomForThirds(crew(4, 3000)))
	s.walk(hill, owner)

	// The spare backs the item up on the colleague while it cannot confer with the first backup, and then finds that one surplus.
	s.Drop = func(frame medium.Delivery, to int) bool {
		return (frame.From == backup || to == backup) && s.carries(frame.Bytes, opAsk, opClaim, opRelay)
	}
	s.become(spare, owner)
	s.Within(time.Minute, "the colleague has a backup", func() bool { return s.Status(colleague).Backups == 1 })
	s.RunFor(20 * time.Second)
	s.releaseTheFirstBackup()

	s.Play(spare, scenario.Kill, scenario.Wipe)
	s.Play(colleague, scenario.Kill, scenario.Wipe)
	s.RunFor(time.Minute)
	s.Place(owner, camp)
	s.Within(time.Minute, "the original has made a new backup", func() bool { return s.Status(backup).Backups == 1 })
	s.End()
}

// The owner left the news to settle its pending write, and once that was dropped it had no body to remind it of the item.
func TestARollbackLeavesOnlyAPendingFirstWriteOfAnItemThatWasSinceDeleted(t *testing.T) {
	t.Parallel()
	sc := crew(3, 3000)
	sc.Items[note].Exists = false
	s := begin(t, sc)
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.Purpose == "data" }
	write := s.Expect(s.Edit(owner, note), record.Unconfirmed)
	s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
	s.Drop = nil
	s.Expect(s.Repeat(write), record.Saved)
	deletion := s.Expect(s.Delete(owner, owner, note), record.Saved)
	s.RunFor(10 * time.Second)

	s.Play(owner, scenario.Kill, scenario.Rollback)
	for _, holder := range s.Holders(note, deletion.Version) {
		s.Play(holder, scenario.Kill, scenario.Wipe, scenario.Start)
	}
	s.Play(owner, scenario.Start)
	s.Within(time.Minute, "two devices hold the deletion", func() bool { return len(s.Holders(note, deletion.Version)) == 2 })
	s.EndTogether()
}

// The same, but the disk is then too full to record that the old body is pinned again.
func TestABackupWithAFullDiskLosesPowerWhileDisplacing(t *testing.T) {
	t.Parallel()
	for operations := range 8 {
		s := begin(t, crew(2, 3000))
		s.starveTheOwner()
		s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
		s.RunFor(20 * time.Second)
		s.Play(backup, scenario.DiskFull)
		s.Inject(scenario.Fault{Kind: scenario.Crash, Device: backup, Arg: int64(operations)})
		s.Await(s.Edit(owner, note))
		s.Play(backup, scenario.Start)
		if s.RunFor(time.Second); s.Status(backup).Backups != 1 {
			t.Errorf("after %d disk operations the backup is gone", operations)
		}
		s.End()
	}
}

func TestADiskThatIsWipedAtTimeZeroIsNotCreditedWithItsOldCopies(t *testing.T) {
	t.Parallel()
	s := simtest.Start(t, crew(4, 3000), sim.Options{})
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Mute, scenario.Start)
	s.RunFor(30 * time.Second)
	s.End()
}

func TestAStartUnderAWrongClockLosesPowerAfterWritingThatClockDown(t *testing.T) {
	t.Parallel()
	for operations := range int64(7) {
		s := begin(t, crew(2, 3000))
		s.Play(backup, scenario.Kill)
		s.RunFor(time.Second)
		s.Inject(scenario.Fault{Kind: scenario.Skew, Device: backup, Skew: time.Hour})
		s.Inject(scenario.Fault{Kind: scenario.Crash, Device: backup, Arg: operations})
		s.Play(backup, scenario.Start, scenario.Kill)
		s.RunFor(time.Second)
		s.Inject(scenario.Fault{Kind: scenario.Skew, Device: backup})
		s.RunFor(time.Second)
		s.Play(backup, scenario.Start)
		s.RunFor(10 * time.Second)
		s.Get(backup, note)
		s.End()
	}
}
