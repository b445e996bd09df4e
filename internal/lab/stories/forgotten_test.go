package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/wire"
	"example.com/cairn/internal/writing"
)

const opInquiry = 19

// forgetFarFromTheBackup saves two writes, which only the backup knows of, and has the owner lose them at the far end of a chain.
func forgetFarFromTheBackup(t *testing.T, hops int, loss scenario.FaultKind) (s story, first, edit *sim.Call) {
	sc := crew(hops+1, 3000)
	row := []int{backup}
	for device := colleague; device <= hops; device++ {
		sc.Movement[device], row = mobility.Still(beside(hill, device))[0], append(row, device)
	}
	s = begin(t, sc)
	s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
	first, edit = s.Save(owner, note), s.Save(owner, note)
	s.chain(append(row, owner)...)
	s.Drop = func(frame medium.Delivery, _ int) bool { return s.carries(frame.Bytes, opAsk) } // so that no nearer device becomes a holder
	s.RunFor(time.Minute)
	s.Drop = nil
	s.Play(owner, scenario.Kill, loss, scenario.Start)
	return s, first, edit
}

// expectNoSecondSave repeats an overwritten write until that is settled. No answer may deny or undo the first save.
func (s story) expectNoSecondSave(first *sim.Call) {
	s.T.Helper()
	for range 12 {
		if s.Expect(s.Repeat(first), record.Unconfirmed).WriteResult.Reason == writing.Superseded {
			return
		}
	}
	s.T.Fatal("the repeat was never settled")
}

func TestAnOwnerThatHasForgottenAsksItsWholeIsland(t *testing.T) {
	for _, loss := range []scenario.FaultKind{scenario.Wipe, scenario.Rollback} {
		for _, hops := range []int{2, 6} {
			t.Run(fmt.Sprint(loss, hops), func(t *testing.T) {
				s, first, edit := forgetFarFromTheBackup(t, hops, loss)
				s.expectNoSecondSave(first)
				s.expectToRead(edit, owner, backup)
				s.EndTogether()
			})
		}
	}
}

// The edit hides the forgotten versions from the catalog, and the restart whatever the owner had in mind.
func TestAnOwnerStillAsksItsIslandAfterABlindEditAndARestart(t *testing.T) {
	s, first, _ := forgetFarFromTheBackup(t, 3, scenario.Wipe)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return to == owner && (frame.Purpose == "data" || s.carries(frame.Bytes, opRelay))
	}
	s.RunFor(5 * time.Second)
	blind := s.Expect(firstSending(s.Edit(owner, note)), record.Saved)
	s.Play(owner, scenario.Kill, scenario.Start)
	s.expectNoSecondSave(first)
	s.Drop = nil
	s.expectToRead(blind, owner)
	s.EndTogether()
}

func (s story) silenceTheBackup() {
	s.Drop = func(frame medium.Delivery, _ int) bool {
		return frame.From == backup && s.carries(frame.Bytes, opInquiry, opRelay)
	}
}

func TestSilenceDoesNotTellAnOwnerThatAWriteIsNew(t *testing.T) {
	s, first, _ := forgetFarFromTheBackup(t, 3, scenario.Wipe)
	s.silenceTheBackup()
	for range 10 {
		s.Expect(s.Repeat(first), record.Unconfirmed)
	}
	s.Drop = nil
	s.expectNoSecondSave(first)
	s.EndTogether()
}

func TestAnOwnerAsksAnIslandOfCrowdsWithinTheUsualWait(t *testing.T) {
	sc := crew(2, 3000, 3000)
	sc.Items[note].Exists, sc.Items[1].Owner = false, backup
	for site := range 4 {
		addCrew(sc, 12, harbour.Add(mobility.Point{X: 80 * float64(site)}))
	}
	s := begin(t, sc)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.walk(harbour, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(20 * time.Second)
	var sent time.Duration
	s.OnSend = func(_ int, frame core.Frame) {
		if s.carries(frame.Bytes, opInquiry) {
			sent += wire.Airtime(len(frame.Bytes), sc.Radio.BitsPerS)
		}
	}
	saved := s.Save(owner, note)
	if t.Logf("the inquiry took %v of air, and the write %d ms", sent, saved.End-saved.Sent); sent == 0 || sent > time.Second/7 {
		t.Fail()
	}
	s.End()
}

func putOff(t *testing.T) (s story, write *sim.Call) {
	s, _, _ = forgetFarFromTheBackup(t, 3, scenario.Wipe)
	s.silenceTheBackup()
	return s, s.Expect(s.Edit(owner, note), record.Unconfirmed)
}

func TestAWriteThatWasPutOffIsSavedOnceTheIslandHasAnswered(t *testing.T) {
	s, write := putOff(t)
	s.Drop = nil
	s.RunFor(30 * time.Second)
	s.expectToRead(write, owner)
	s.expectAge(note, time.Duration(write.Sent)*time.Millisecond, owner)
	s.EndTogether()
}

// Nothing was signed for them, so only a note can keep their order across the restart.
func TestAWriteThatWasPutOffDoesNotPassALaterOne(t *testing.T) {
	s, earlier := putOff(t)
	between, later := s.Expect(s.Edit(owner, note), record.Unconfirmed), s.Expect(s.Edit(owner, note), record.Unconfirmed)
	s.RunFor(time.Second)
	s.Play(owner, scenario.Kill, scenario.Start)
	s.Drop = nil
	s.RunFor(20 * time.Second)
	s.Expect(s.Repeat(between), record.Saved)
	s.expectNoSecondSave(earlier)
	s.walk(hill, owner)
	s.RunFor(15 * time.Second)
	s.Expect(s.Repeat(later), record.Unconfirmed) // though a lone owner calls a new write not saved
	s.walk(camp, owner)
	s.Expect(s.Repeat(later), record.Saved)
	s.End()
}

// The only device that knows of the deletion has never met another, so nothing tells the owner that its disk is old.
func TestAnEditOutlivesARepeatedDeletionAfterAnUnnoticedRollback(t *testing.T) {
	sc := crew(3, 3000)
	sc.Movement[colleague] = mobility.Still(hill)[0]
	s := begin(t, sc)
	s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
	s.walk(hill, owner)
	deletion := s.Expect(s.Delete(owner, owner, note), record.Saved)
	s.Play(owner, scenario.Kill, scenario.Rollback)
	s.walk(camp, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Minute)
	edit := s.Save(owner, note)
	s.Expect(s.Repeat(deletion), record.Saved)
	s.meetWithin(colleague, edit)
}

// meetWithin brings the holder of the forgotten writes to the owner, which must have an edit on top within the promised time.
func (s story) meetWithin(holder int, edit *sim.Call) {
	s.T.Helper()
	s.walk(camp, owner, backup, holder)
	s.RunFor(45 * time.Second)
	s.expectToRead(edit, owner, backup, colleague)
	s.EndTogether()
}

func TestAnEditUnderARepeatOutlivesMoreWritesThanThereIsRoomFor(t *testing.T) {
	for _, loss := range []scenario.FaultKind{scenario.Wipe, scenario.Rollback} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			sc := crew(3, 3000)
			sc.CopyBudgetBytes, sc.Movement[colleague] = 12_000_000, mobility.Still(hill)[0]
			maps := addItems(sc, owner, "maps/", 10, 200_000)
			for _, n := range maps {
				sc.Items[n].Exists = false
			}
			s := begin(t, sc)
			s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
			first := s.Save(owner, note)
			if s.Play(owner, scenario.Kill, loss); loss == scenario.Wipe {
				s.makeStrangers(colleague)
			}
			s.walk(hill, owner)
			s.Play(owner, scenario.Start)
			edit := s.Save(owner, note)
			s.Expect(s.Repeat(first), record.Saved)
			refused := 0
			for n := range 80 {
				if s.Await(s.Write(owner, owner, maps[n%len(maps)], 200_000)).WriteResult.Reason == writing.NoRoom {
					refused++
				}
				s.RunFor(time.Second)
			}
			if holders := s.Holders(note, edit.Version); refused == 0 || refused > 50 || len(holders) != 2 {
				t.Errorf("%d writes were refused, and the edit is on %v", refused, holders)
			}
			s.meetWithin(colleague, edit)
		})
	}
}

// regainFromACopy has a wiped owner get its last edit back without the list, which is on the hill with the backup.
func regainFromACopy(t *testing.T) (s story, first, edit *sim.Call) {
	s = begin(t, crew(3, 3000))
	s.walk(hill, colleague)
	first, edit = s.Save(owner, note), s.Save(owner, note)
	s.walk(camp, colleague)
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.walk(hill, backup)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	return s, first, edit
}

// Seed 9906694 of the search.
func TestAnOwnerGetsItsListWhileARepeatIsPending(t *testing.T) {
	s, first, edit := regainFromACopy(t)
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.From == owner && frame.Purpose == "data" }
	s.Expect(s.Repeat(first), record.Unconfirmed)
	s.walk(camp, backup)
	s.Drop = nil
	s.meetWithin(colleague, edit)
}

// Seed 8805723. A time that may be too late says nothing against the numbers.
func TestTheOnlyHolderOfTheLatestWriteStartsIn1970(t *testing.T) {
	sc := crew(3, 3000)
	sc.Movement[colleague] = mobility.Still(hill)[0]
	s := begin(t, sc)
	s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.makeStrangers(colleague)
	s.walk(hill, owner)
	s.Play(owner, scenario.Start)
	repeated, latest := s.Save(owner, note), s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.Play(colleague, scenario.Kill)
	s.setClock(colleague, time.Unix(0, 0).Sub(district.Wall(s.Now())))
	s.Play(colleague, scenario.Start)
	s.walk(camp, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	s.Expect(s.Repeat(repeated), record.Saved)
	s.meetWithin(colleague, latest)
}

// The owner gets the repeat back from its holder, and must ask that one for what lies under it.
func TestAnOwnerIsWipedAgainBeforeARepeatIsFoundOut(t *testing.T) {
	s := begin(t, crew(3, 3000))
	s.walk(hill, colleague)
	first := s.Save(owner, note)
	s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.makeStrangers(colleague)
	s.walk(hill, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	edit := s.Save(owner, note)
	s.Expect(s.Repeat(first), record.Saved)
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(30 * time.Second)
	s.meetWithin(colleague, edit)
}

// The device between them has only just come, and no news gets through to it.
func TestAWipedOwnerAsksItsIslandAboutANameThatItHasNotHeardOf(t *testing.T) {
	t.Run("undated", func(t *testing.T) { repeatUnheardOf(t, story.Repeat) })
	t.Run("dated", func(t *testing.T) { repeatUnheardOf(t, story.datedRepeat) })
}

func repeatUnheardOf(t *testing.T, repeat func(story, *sim.Call) *sim.Call) {
	sc := crew(3, 3000, 3000)
	sc.Items[1].Owner = backup
	sc.Items[note].Exists, sc.Movement[colleague] = false, mobility.Still(hill)[0]
	s := begin(t, sc)
	s.Save(owner, note)
	deletion := s.Expect(s.Delete(owner, owner, note), record.Saved)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.From == backup && frame.Purpose == "news" }
	s.chain(backup, colleague, owner)
	s.RunFor(5 * time.Second)
	s.Play(owner, scenario.Start)
	s.Expect(repeat(s, deletion), record.Unconfirmed, record.Saved)
	s.Drop = nil
	s.RunFor(20 * time.Second)
	if again := s.Expect(repeat(s, deletion), record.Saved); again.Version != deletion.Version {
		t.Errorf("the deletion was saved as version %d, and again as %d", deletion.Version, again.Version)
	}
	s.EndTogether()
}

func TestADatedRepeatStaysBelowAnEditThatIsOutOfReach(t *testing.T) {
	for _, loss := range []scenario.FaultKind{scenario.Wipe, scenario.Rollback} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			s := begin(t, crew(4, 600))
			s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
			s.walk(harbour, colleague, newcomer)
			over, first := s.knows(owner, note), s.Save(owner, note)
			s.RunFor(3 * time.Second)
			edit := s.Save(owner, note)
			s.wakeAtTheHarbour(forgetting{disk: loss})
			repeat := s.datedRepeat(first)
			repeat.WriteRequest.SentOver = item.Version(over) // no running clock has measured that one's age
			if s.Expect(repeat, record.Saved); repeat.Version > edit.Version {
				t.Errorf("the repeat has version %d, above the edit's %d", repeat.Version, edit.Version)
			}
			s.meetAtTheCamp()
			s.expectToRead(edit, owner, backup, colleague, newcomer)
			s.expectNothingDisplaced()
			s.expectReadersToBeTold(0, owner, backup, colleague, newcomer)
			s.EndTogether()
		})
	}
}

// The owner comes back for 7 MB of other items, while the crowd reads and repairs what another wipe has taken.
func TestARepeatIsUndoneInTimeThoughTheAirIsFullOfRepairs(t *testing.T) {
	const mate, other = colleague, newcomer
	sc := crew(4, 600)
	sc.Movement[mate] = mobility.Still(hill)[0]
	crowd := addCrew(sc, 20, beside(camp, 2))
	photos := addItems(sc, other, "photos/", 120, 60_000)
	addItems(sc, owner, "maps/", 120, 60_000)
	s := begin(t, sc)
	first, edit := s.Save(owner, note), s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.makeStrangers(mate)
	s.walk(hill, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(5 * time.Second)
	s.Expect(s.Repeat(first), record.Saved)
	s.Place(owner, camp)
	s.Play(other, scenario.Kill, scenario.Wipe, scenario.Start)
	for second := 0; s.Await(s.Read(owner, owner, note)).Digest != edit.Digest; second++ {
		if second == 30 {
			t.Fatal("the repeat is still on top")
		}
		for n, reader := range crowd {
			s.Read(1000+n, reader, photos[(second*31+n*7)%len(photos)])
		}
		s.RunFor(time.Second)
	}
}

// Seed 32500031. The owner hears the holder now and then, but only the device between them can bring it a whole body.
func TestAForgottenEditComesBackRoundAPoorLink(t *testing.T) {
	const draws = 40 // of how good that link seems
	for n := range uint64(draws) {
		sc := crew(3, 3000)
		sc.Seed = (seed-1)*draws + n + 1
		begin(t, sc).undoRoundAPoorLink()
	}
}

func (s story) undoRoundAPoorLink() {
	defer s.Close()
	s.walk(hill, colleague)
	first, edit := s.Save(owner, note), s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.walk(hill, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(5 * time.Second)
	s.Expect(s.Repeat(first), record.Saved)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return frame.From == backup && to == owner && frame.Purpose == "data"
	}
	s.Place(owner, mobility.Point{X: 134})
	s.Place(colleague, mobility.Point{X: 75})
	s.RunFor(time.Minute)
	s.expectToRead(edit, owner)
}
