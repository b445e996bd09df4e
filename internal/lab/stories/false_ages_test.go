package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

func TestAnOwnerVouchesOnlyForWhatItsDiskHasSaved(t *testing.T) {
	t.Parallel()
	const photo, far = 1, newcomer
	sc := crew(4, 3000, 3000)
	sc.Items[photo].Exists = false
	s := begin(t, sc)
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	s.Expect(s.ReadPatiently(far, note), record.OK)
	s.walk(hill, colleague, far)
	s.Save(owner, note)
	editedAt := s.Now()
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.Play(backup, scenario.Kill)
	s.chain(owner, colleague, far)
	for _, reader := range []int{colleague, far} {
		s.Play(reader, scenario.Kill, scenario.Start) // so that neither knows of the earlier disk
	}
	s.RunFor(5 * time.Second)
	s.Play(owner, scenario.Start)
	s.RunFor(time.Minute)
	for _, device := range []int{owner, colleague, far} {
		if checked := s.listing(device, note).Checked; checked < s.Now()-editedAt {
			t.Errorf("device %d checked %v ago, and knows nothing of an edit %v ago", device, checked, s.Now()-editedAt)
		}
	}

	write := s.Edit(owner, photo)
	s.Expect(write, record.Saved)
	s.RunFor(3 * time.Minute)
	for _, device := range []int{owner, colleague, far} {
		if checked := s.listing(device, photo).Checked; checked > time.Minute {
			t.Errorf("device %d last checked a version of the new disk %v ago", device, checked)
		}
	}
}

// repeatUnderForgottenEdit has the owner save and edit the note, lose its disk and the holder, and save a dated repeat of the first write.
func (s story) repeatUnderForgottenEdit(holder int) (editedAt time.Duration) {
	sentAt := s.Now()
	s.Save(owner, note)
	s.RunFor(4 * time.Second)
	s.Save(owner, note)
	editedAt = s.Now()
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.Play(holder, scenario.Kill)
	s.RunFor(5 * time.Second)
	s.Play(owner, scenario.Start)
	s.Play(colleague, scenario.Start)
	s.RunFor(10 * time.Second)
	repeat := s.Edit(owner, note)
	repeat.WriteRequest.First, repeat.WriteRequest.RepeatAfter = false, s.Now()-sentAt
	s.SentBefore(repeat, s.Now()-sentAt)
	s.Expect(repeat, record.Saved)
	return editedAt
}

// The repeat is signed by the new disk, but stands in the order before it.
func TestAnOwnerDoesNotVouchForARepeatFromBeforeItsDisk(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.Play(colleague, scenario.Kill, scenario.Wipe)
	editedAt := s.repeatUnderForgottenEdit(backup)
	s.RunFor(20 * time.Second)
	if checked := s.listing(owner, note).Checked; checked < s.Now()-editedAt {
		t.Errorf("it checked %v ago, and knows nothing of an edit %v ago", checked, s.Now()-editedAt)
	}

	// The neighbour corrects the repeat's age, but not the disk's.
	s.Flush(owner)
	s.restartWithClock(10*time.Minute, owner)
	s.RunFor(30 * time.Second)
	for _, device := range []int{owner, colleague} {
		if checked := s.listing(device, note).Checked; checked < s.Now()-editedAt {
			t.Errorf("after a start with a fast clock, device %d checked %v ago", device, checked)
		}
	}
}

// The other item's age grows because its older text is put back on top, and not because a clock missed that time.
func TestAnOldTextThatIsSignedAgainMakesNoDiskSeemOlder(t *testing.T) {
	t.Parallel()
	const other = 1
	s := begin(t, crew(4, 3000, 3000))
	s.Play(colleague, scenario.Kill, scenario.Wipe)
	s.Play(newcomer, scenario.Kill)
	first := s.Save(owner, other)
	s.Save(owner, other)
	s.Flush(backup)
	s.Play(backup, scenario.Kill)
	s.Play(newcomer, scenario.Start)
	s.RunFor(20 * time.Second)
	sentAt := s.Now()
	editedAt := s.repeatUnderForgottenEdit(newcomer)
	s.Expect(s.Repeat(first), record.Saved)
	s.Flush(owner)
	s.Play(owner, scenario.Kill, scenario.Start)
	s.RunFor(10 * time.Second)
	s.Play(backup, scenario.Start)
	s.RunFor(time.Minute)
	if age := s.listing(owner, other).Age; age < s.Now()-sentAt {
		t.Fatalf("the repeat is still on top, with an age of %v", age)
	}
	for _, device := range []int{owner, colleague} {
		if checked := s.listing(device, note).Checked; checked < s.Now()-editedAt {
			t.Errorf("device %d checked %v ago, and knows nothing of an edit %v ago", device, checked, s.Now()-editedAt)
		}
	}
}

func TestAnOwnerWhoseDiskWasPutBackVouchesForNothingThatItForgot(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	s.walk(hill, colleague)
	s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
	s.RunFor(10 * time.Second)
	s.Save(owner, note)
	editedAt := s.Now()
	s.Play(owner, scenario.Kill, scenario.Rollback)
	s.Place(owner, hill)
	s.Play(owner, scenario.Start)
	s.RunFor(time.Minute)
	if checked := s.listing(colleague, note).Checked; checked < s.Now()-editedAt {
		t.Errorf("it checked %v ago, and knows nothing of an edit %v ago", checked, s.Now()-editedAt)
	}
}

func TestAnOwnerThatHasRestartedVouchesAgainOnceItHasItsHoldersNews(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.Play(owner, scenario.Kill, scenario.Start)
	s.RunFor(time.Minute)
	for _, device := range []int{owner, colleague} {
		if checked := s.listing(device, note).Checked; checked > 15*time.Second {
			t.Errorf("device %d last checked %v ago", device, checked)
		}
	}
}

func TestDoubtSparesWhatAnOwnerVouchedForBeforeItLostItsDisk(t *testing.T) {
	t.Parallel()
	const neighbours = 1
	sc := crew(4, 3000)
	sc.Items = append(sc.Items, scenario.Item{Owner: newcomer, Name: "notes/b", Bytes: 3000, Exists: true})
	s := begin(t, sc)
	s.Save(newcomer, neighbours) // only the run that wrote a version vouches for it
	s.RunFor(2 * time.Minute)
	s.Get(colleague, note)
	s.Get(colleague, neighbours)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return (to == colleague || to == newcomer) && frame.From != colleague && (s.bringsNews(frame) || frame.From <= backup && s.mayNarrowDoubt(frame))
	}
	s.Save(owner, note)
	s.RunFor(time.Minute)
	s.Play(newcomer, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(20 * time.Second)
	s.Expect(s.peek(colleague, note), record.CatchingUp)
	s.Expect(s.peek(colleague, neighbours), record.OK)
	s.RunFor(40 * time.Second)
	s.Expect(s.peek(colleague, neighbours), record.CatchingUp) // the new disk's word does not cover it
}

// The newcomer's clock jumps after it has learned of the first item, and before the second is saved.
func TestANeighboursGuessChangesNoYoungerAge(t *testing.T) {
	t.Parallel()
	const first, second = 0, 1
	s := begin(t, crew(4, 3000, 3000))
	s.Play(colleague, scenario.Kill)
	s.Save(owner, first)
	s.RunFor(15 * time.Second)
	s.walk(hill, newcomer)
	s.restartWithClock(time.Minute, newcomer)
	s.Save(owner, second)
	savedAt := s.Now()
	s.Play(owner, scenario.Kill)
	s.Play(backup, scenario.Kill)
	s.RunFor(5 * time.Minute) // which makes the backup's the worse guess, though it is right
	s.Place(backup, hill)
	s.Play(backup, scenario.Start)
	s.RunFor(3 * time.Minute)
	s.expectAge(second, savedAt, backup)
}

func TestAnAgeThatAClockHasBentIsRightOrMarked(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(2, 3000))
	s.Save(owner, note)
	savedAt := s.Now()
	s.restartWithClock(time.Hour, owner, backup)
	s.RunFor(time.Minute)
	if got := s.Get(backup, note).ReadResult; (got.Age-(s.Now()-savedAt)).Abs() > 3*time.Second && got.Caveats == (core.Caveats{}) {
		t.Errorf("after %v, an age of %v is given as exact", s.Now()-savedAt, got.Age)
	}
}

func TestAGuessIsMarkedOnEveryDeviceUntilAMeasuredAgeComes(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 3000))
	s.Play(newcomer, scenario.Kill, scenario.Wipe)
	s.Save(owner, note)
	s.RunFor(10 * time.Second)
	s.walk(hill, colleague)
	s.restartWithClock(time.Hour, owner, backup)
	s.Play(newcomer, scenario.Start)
	for _, guessed := range []bool{true, false} {
		s.RunFor(time.Minute)
		for _, device := range []int{owner, backup, newcomer} {
			if listed := s.listing(device, note); listed.AgeGuessed != guessed {
				t.Errorf("device %d gives the age %v with %+v", device, listed.Age, listed.Caveats)
			}
		}
		s.Place(colleague, beside(camp, colleague))
	}
}

// The backup has the edit, and its word of that does not reach the owner.
func TestAnOwnerInDoubtServesNothingUnderAWriteThatANeighbourMayHaveSaved(t *testing.T) {
	t.Parallel()
	const other = 1
	s := begin(t, crew(2, 3000, 3000))
	s.Save(owner, other) // or the owner could vouch for neither
	s.Save(owner, note)
	s.RunFor(2 * time.Minute)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return to == owner && s.knows(backup, note) > s.knows(owner, note) && s.bringsNews(frame)
	}
	s.expectUnconfirmed("in-progress", s.Edit(owner, note))
	s.RunFor(time.Minute)
	s.Expect(s.peek(backup, note), record.OK)
	s.Expect(s.peek(owner, note), record.CatchingUp)
	s.Expect(s.peek(owner, other), record.OK)
}

func TestAWipedOwnerInDoubtServesNoneOfItsEarlierItems(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.Get(colleague, note)
	s.walk(hill, colleague)
	edit := s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.walk(hill, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(30 * time.Second)
	s.Expect(s.Read(colleague, owner, note), record.OK)
	s.MayBreak("survives/late-repair", "all of the backup's custody messages are lost, on a link that counts as good", backup).Exactly(1)
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.From == backup && s.bringsNews(frame) }
	s.Play(backup, scenario.Kill, scenario.Start) // or every beacon would carry a reminder, and be dropped
	s.Place(backup, beside(hill, backup))
	s.RunFor(time.Minute)
	if got := s.Await(s.Read(colleague, owner, note)); got.Outcome == record.OK && got.Version < edit.Version {
		t.Error("a minute after it met its backup, the owner served the old version")
	}
	s.End()
}

func TestAnImportMakesNoOldVersionLookChecked(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.MayBreak("whole/wrong-age", "the import gives only a lower bound of the age, and the records show no import").AtLeast(1)
	exported := s.Get(owner, note).ReadResult.Sealed
	s.Play(colleague, scenario.Kill, scenario.Wipe)
	s.Save(owner, note)
	s.Play(backup, scenario.Kill)
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Play(colleague, scenario.Start)
	s.RunFor(20 * time.Second)
	if _, err := s.Node(colleague).Import(s.Clock(colleague), exported.Bytes, time.Second, core.AgeAtLeast); err != nil {
		t.Fatal(err)
	}
	s.RunFor(time.Minute)
	for _, device := range []int{owner, colleague} {
		if listed := s.listing(device, note); !listed.CheckedAtLeast {
			t.Errorf("device %d says that it checked %v ago", device, listed.Checked)
		}
	}
}

// Either clock makes the superseded version seem younger than the owner's new disk.
func TestNoChangedClockLetsAWipedOwnerVouchForWhatItForgot(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		device int
		offBy  time.Duration
	}{"the owner's gains an hour": {owner, time.Hour}, "the reader's loses most of its time off": {colleague, -9 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, crew(3, 3000))
			s.Save(owner, note)
			s.Get(colleague, note)
			s.Flush(colleague)
			s.Play(colleague, scenario.Kill)
			s.Save(owner, note)
			editedAt := s.Now()
			s.Play(backup, scenario.Kill)
			s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
			s.RunFor(10 * time.Minute)
			s.Play(c.device, scenario.Kill)
			s.setClock(c.device, c.offBy)
			s.Play(owner, scenario.Start)
			s.Play(colleague, scenario.Start)
			for range 60 {
				s.RunFor(time.Second)
				// A time that is only the version's age is marked with it.
				if listed := s.listing(colleague, note); listed.Checked < min(s.Now()-editedAt, listed.Age) {
					t.Fatalf("it checked %v ago, and knows nothing of an edit %v ago", listed.Checked, s.Now()-editedAt)
				}
			}
			if listed := s.listing(owner, note); listed.Checked < min(s.Now()-editedAt, listed.Age) {
				t.Errorf("the owner checked %v ago, and knows nothing of an edit %v ago", listed.Checked, s.Now()-editedAt)
			}
		})
	}
}

// The backup has an edit that the image lacks, and its news does not reach the owner.
func TestAnOwnerInDoubtServesNoEarlierItemUntilItHasItsHoldersNews(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(2, 3000))
	s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
	s.RunFor(10 * time.Second)
	edit := s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Rollback)
	s.Play(backup, scenario.Kill, scenario.Start) // or every beacon would carry a reminder, and be dropped
	s.MayBreak("survives/late-repair", "all of the backup's custody messages are lost, on a link that counts as good", backup).Exactly(1)
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.From == backup && s.bringsNews(frame) }
	s.Play(owner, scenario.Start)
	s.RunFor(time.Minute)
	if got := s.Await(s.Read(colleague, owner, note)); got.Outcome == record.OK && got.Version < edit.Version {
		t.Error("a minute after it met its backup, the owner served the old version")
	}
	s.End()
}

// The owner's clock misses its time off, which is longer than its disk was there before the note.
func TestAnOwnerThatStartsWithoutAClockStillSparesItsOldestItemsFromDoubt(t *testing.T) {
	t.Parallel()
	const later, doubted = 1, 2
	sc := crew(4, 3000, 3000)
	sc.Items = append(sc.Items, scenario.Item{Owner: newcomer, Name: "notes/b", Bytes: 3000, Exists: true})
	s := begin(t, sc)
	s.Save(owner, note)
	s.RunFor(15 * time.Minute)
	s.Save(owner, later)
	for _, n := range []int{note, later, doubted} {
		s.Get(colleague, n)
	}
	s.Play(owner, scenario.Kill)
	s.RunFor(15 * time.Minute)
	s.setClock(owner, -24*time.Hour)
	s.Play(owner, scenario.Start)
	s.RunFor(time.Minute)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return (to == colleague || to == owner) && s.bringsNews(frame)
	}
	s.Save(newcomer, doubted)
	s.RunFor(time.Minute)
	s.Expect(s.peek(colleague, doubted), record.CatchingUp)
	for _, device := range []int{colleague, owner} {
		s.Expect(s.peek(device, later), record.OK)
		s.Expect(s.peek(device, note), record.OK)
	}
}

func TestAnOwnerVouchesForWhatItHasSignedWithASlowClock(t *testing.T) {
	t.Parallel()
	sc := crew(3, 3000)
	sc.Items[note].Exists = false
	s := begin(t, sc)
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(10 * time.Second)
	s.setClock(owner, -24*time.Hour)
	write := s.Edit(owner, note)
	s.Expect(write, record.Saved)
	if s.RunFor(time.Minute); s.listing(colleague, note).Checked > 15*time.Second {
		t.Errorf("it last checked %v ago", s.listing(colleague, note).Checked)
	}
}

// Its backup is off, so it cannot vouch for the version from before its start. The doubt itself lasts until the next tick.
func TestAnOwnerInDoubtServesWhatItHasJustSavedAtOnce(t *testing.T) {
	t.Parallel()
	const unheardOf = 1
	sc := crew(4, 3000)
	sc.Items = append(sc.Items, scenario.Item{Owner: newcomer, Name: "notes/b", Bytes: 3000, Exists: true})
	s := begin(t, sc)
	s.Play(backup, scenario.Kill)
	s.Play(owner, scenario.Kill, scenario.Start)
	s.RunFor(10 * time.Second)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return to == owner && (s.bringsNews(frame) || s.mayNarrowDoubt(frame))
	}
	s.Save(newcomer, unheardOf)
	s.RunFor(time.Minute)
	s.Expect(s.peek(owner, note), record.CatchingUp)
	s.Drop = nil
	s.Save(owner, note)
	s.Expect(s.peek(owner, note), record.OK)
	if !s.Status(owner).Behind {
		t.Error("the doubt ended before the read, which so shows nothing")
	}
}

func TestAnOwnerThatCrashedInAWriteVouchesAgain(t *testing.T) {
	t.Parallel()
	const photo = 1
	for after := 20 * time.Millisecond; after < 2*time.Second; after += after / 2 {
		s := begin(t, crew(3, 3000, 200_000))
		s.Edit(owner, photo)
		s.RunFor(after)
		s.Play(owner, scenario.Kill, scenario.Start)
		s.RunFor(time.Minute)
		if checked := s.listing(owner, note).Checked; checked > 15*time.Second {
			t.Errorf("after a crash %v into the write, it last checked %v ago", after, checked)
		}
	}
}

// checkedAfterTwoWrongClocks returns for how long a reader takes a superseded version for checked, if its own news does not cross at first.
// The lost disk's clock was fast, so the old version passes the bound on numbers, and the restart bends the one on time.
func checkedAfterTwoWrongClocks(t *testing.T, seed uint64, slowFor time.Duration, readerRestarts bool) (wrongFor time.Duration) {
	sc := crew(4, 3000)
	sc.Seed = seed
	s := begin(t, sc)
	s.Play(newcomer, scenario.Kill)
	s.setClock(owner, 24*time.Hour)
	s.Save(owner, note)
	s.Get(colleague, note)
	s.walk(hill, colleague)
	s.Save(owner, note)
	editedAt := s.Now()
	s.Play(backup, scenario.Kill)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.setClock(owner, 0)
	s.Play(owner, scenario.Start)
	s.Play(newcomer, scenario.Start)
	s.RunFor(time.Minute)
	s.restartWithClock(time.Hour, owner)
	s.RunFor(time.Minute)
	if readerRestarts {
		s.Play(colleague, scenario.Kill, scenario.Start)
		s.RunFor(10 * time.Second)
	}
	slowUntil := s.Now() + slowFor
	s.Drop = func(frame medium.Delivery, _ int) bool {
		return s.Now() < slowUntil && frame.From == colleague && s.bringsNews(frame)
	}
	s.Place(colleague, beside(camp, colleague))
	for range 600 {
		if s.RunFor(100 * time.Millisecond); s.listing(colleague, note).Checked < s.Now()-editedAt {
			wrongFor += 100 * time.Millisecond
		}
	}
	return wrongFor
}

func TestAWipedOwnerVouchesForNothingForgottenThoughTwoClocksWereWrong(t *testing.T) {
	t.Parallel()
	for _, slowFor := range []time.Duration{0, 15 * time.Second} {
		if wrongFor := checkedAfterTwoWrongClocks(t, seed, slowFor, false); wrongFor > 0 {
			t.Errorf("with its news %v late, it had just checked for %v, and knew nothing of an edit", slowFor, wrongFor)
		}
	}
}

// The reader has forgotten which disk the owner had.
func TestAWipedOwnerVouchesForNothingForgottenThoughItsReaderHasRestartedToo(t *testing.T) {
	t.Parallel()
	const rounds = 20
	for round := range uint64(rounds) {
		if wrongFor := checkedAfterTwoWrongClocks(t, seed*rounds+round, 15*time.Second, true); wrongFor > 0 {
			t.Fatalf("for %v it had just checked, and knew nothing of an edit", wrongFor)
		}
	}
}

// The simulator puts back an image of the whole disk. Nobody in reach has heard of the run that it has forgotten.
func TestACheckThatAnImageCouldHaveMadeIsOnlyALowerBound(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.walk(hill, colleague)
	s.Play(owner, scenario.Kill, scenario.Snapshot)
	s.Place(owner, beside(hill, owner))
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	s.Save(owner, note)
	editedAt := s.Now()
	s.Play(owner, scenario.Kill, scenario.Rollback)
	s.Place(owner, camp)
	s.Play(owner, scenario.Start)
	s.RunFor(time.Minute)
	for _, device := range []int{owner, backup} {
		if l := s.listing(device, note); l.Checked < s.Now()-editedAt && !l.CheckedAtLeast {
			t.Errorf("device %d checked %v ago, and knows nothing of an edit %v ago", device, l.Checked, s.Now()-editedAt)
		}
	}
	s.Save(owner, note)
	s.RunFor(time.Minute)
	for _, device := range []int{owner, backup} {
		if l := s.listing(device, note); l.Checked > 15*time.Second || l.CheckedAtLeast {
			t.Errorf("device %d checked a write of this run %v ago, with %+v", device, l.Checked, l.Caveats)
		}
	}
}

func TestALowerBoundThatRestsOnAWallClockIsAGuessToo(t *testing.T) { // bug 1049
	t.Parallel()
	for _, jumper := range []int{owner, backup, colleague} { // each may have drawn its own number for the bound
		sc := crew(3, 3000)
		sc.Items[note].Exists = false
		s := begin(t, sc)
		sentAt, write := s.Now(), s.Write(owner, owner, note, 3000)
		write.WriteRequest.First, write.WriteRequest.IfAbsent = false, true
		s.Expect(write, record.Saved)
		s.RunFor(15 * time.Second)
		s.walk(hill, jumper)
		s.restartWithClock(24*time.Hour, jumper)
		s.RunFor(5 * time.Second)
		if listed := s.listing(jumper, note); listed.Age < time.Hour || !listed.AgeAtLeast || !listed.AgeGuessed {
			t.Errorf("after the jump, device %d gives the age %v with %+v", jumper, listed.Age, listed.Caveats)
		}
		s.Place(jumper, beside(camp, jumper))
		s.RunFor(time.Minute)
		for device := range s.Identities {
			if listed := s.listing(device, note); listed.Age > s.Now()-sentAt+2*time.Second || !listed.AgeAtLeast || listed.AgeGuessed {
				t.Errorf("after device %d is back, device %d gives the age %v with %+v", jumper, device, listed.Age, listed.Caveats)
			}
		}
		s.Close()
	}
}

func TestAnUndatedWriteThatIsResentAfterAClockJumpHasBothMarks(t *testing.T) { // bug 1484
	t.Parallel()
	sc := crew(3, 3000)
	sc.Items[note].Exists = false
	s := begin(t, sc)
	s.walk(hill, owner)
	s.RunFor(time.Minute)
	write := s.Write(owner, owner, note, 3000)
	write.WriteRequest.First, write.WriteRequest.IfAbsent = false, true
	s.Expect(write, record.Unconfirmed)
	s.restartWithClock(24*time.Hour-time.Minute, owner)
	s.Place(owner, beside(camp, owner))
	s.RunFor(10 * time.Second)
	again := s.Repeat(write)
	again.WriteRequest = write.WriteRequest
	s.Expect(again, record.Saved)
	s.RunFor(time.Minute)
	for device := range s.Identities {
		if listed := s.listing(device, note); !listed.AgeAtLeast || !listed.AgeGuessed {
			t.Errorf("device %d gives the age %v with %+v", device, listed.Age, listed.Caveats)
		}
	}
}
