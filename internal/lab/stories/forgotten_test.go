package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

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
// A client that is asked for a date all that time then adds one.
func (s story) expectNoSecondSave(r repeater, first *sim.Call) {
	s.T.Helper()
	for range 12 {
		if repeat := s.repeatInVain(r, first); repeat.WriteResult.Reason == writing.Superseded || r == naming && repeat.WriteResult.Reason == writing.OrderUnknown {
			return
		} else if needsDate(repeat) { // which is said without a wait
			s.RunFor(district.WriteWait)
		}
	}
	if !needsDate(s.repeatInVain(r, first)) {
		s.T.Fatal("the repeat was never settled")
	}
	s.expectUnconfirmed(writing.Superseded, s.repeat(dated, first))
}

func TestAnOwnerThatHasForgottenSavesNoRepeatOverAnEditManyHopsAway(t *testing.T) {
	t.Parallel()
	forEachRepeater(t, func(t *testing.T, r repeater) {
		for _, loss := range []scenario.FaultKind{scenario.Wipe, scenario.Rollback} {
			for _, hops := range []int{2, 6} {
				t.Run(fmt.Sprint(loss, hops), func(t *testing.T) {
					s, first, edit := forgetFarFromTheBackup(t, hops, loss)
					s.expectNoSecondSave(r, first)
					s.expectToRead(edit, owner, backup)
					s.EndTogether()
				})
			}
		}
	})
}

// The edit hides the forgotten versions from the catalog, and the restart whatever the owner had in mind.
func TestARepeatPassesNoBlindEditAfterARestart(t *testing.T) {
	t.Parallel()
	forEachRepeater(t, func(t *testing.T, r repeater) {
		s, first, _ := forgetFarFromTheBackup(t, 3, scenario.Wipe)
		s.Drop = func(frame medium.Delivery, to int) bool {
			return to == owner && (frame.Purpose == "data" || s.carries(frame.Bytes, opRelay))
		}
		s.RunFor(5 * time.Second)
		blind := s.Save(owner, note)
		s.Play(owner, scenario.Kill, scenario.Start)
		s.expectNoSecondSave(r, first)
		s.Drop = nil
		s.expectToRead(blind, owner)
		s.EndTogether()
	})
}

func (s story) silenceTheBackup() {
	s.Drop = func(frame medium.Delivery, _ int) bool {
		return frame.From == backup && (frame.Purpose == "data" || s.carries(frame.Bytes, opRelay))
	}
}

func TestSilenceDoesNotTellAnOwnerThatAWriteIsNew(t *testing.T) {
	t.Parallel()
	forEachRepeater(t, func(t *testing.T, r repeater) {
		s, first, _ := forgetFarFromTheBackup(t, 3, scenario.Wipe)
		s.silenceTheBackup()
		for range 10 {
			if needsDate(s.repeatInVain(r, first)) {
				s.RunFor(district.WriteWait)
			}
		}
		s.Drop = nil
		s.expectNoSecondSave(r, first)
		s.EndTogether()
	})
}

func TestAWipedOwnerWritesInAnIslandOfCrowdsWithinTheUsualWait(t *testing.T) {
	t.Parallel()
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
	s.Save(owner, note)
	s.End()
}

func TestASilentBackupPutsOffNoNewWrite(t *testing.T) {
	t.Parallel()
	s, _, _ := forgetFarFromTheBackup(t, 3, scenario.Wipe)
	s.silenceTheBackup()
	write := s.Edit(owner, note)
	write.WriteRequest.Wait = 30 * time.Second
	s.Expect(write, record.Saved)
	s.Drop = nil
	s.RunFor(30 * time.Second)
	s.expectToRead(write, owner)
	s.expectAge(note, time.Duration(write.Sent)*time.Millisecond, owner)
	s.EndTogether()
}

// Nothing was signed for them, so only a note can keep their order across the restart.
func TestARefusedWriteDoesNotPassALaterOne(t *testing.T) {
	t.Parallel()
	forEachRepeater(t, func(t *testing.T, r repeater) {
		s, _, _ := forgetFarFromTheBackup(t, 3, scenario.Wipe)
		s.RunFor(20 * time.Second)
		s.leaveTheOwnerAlone()
		refused := func() *sim.Call { return s.Expect(s.Edit(owner, note), record.NotSaved) }
		earlier, between, later := refused(), refused(), refused()
		s.RunFor(time.Second)
		s.Play(owner, scenario.Kill, scenario.Unmute, scenario.Start)
		s.RunFor(20 * time.Second)
		s.Expect(s.repeat(r, between), record.Saved)
		s.expectUnconfirmed(writing.Superseded, s.repeat(r, earlier))
		s.walk(hill, owner)
		s.RunFor(15 * time.Second)
		s.Expect(s.repeat(r, later), record.Unconfirmed) // though a lone owner calls a new write not saved
		s.walk(camp, owner)
		s.Expect(s.repeat(r, later), record.Saved)
		s.End()
	})
}

// The only device that knows of the deletion has never met another, so nothing tells the owner that its disk is old.
func TestAnEditOutlivesARepeatedDeletionAfterAnUnnoticedRollback(t *testing.T) {
	t.Parallel()
	forEachRepeater(t, func(t *testing.T, r repeater) {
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
		s.repeatInVain(r, deletion)
		s.meetWithin(colleague, edit)
	})
}

// meetWithin brings the holder of the forgotten writes to the owner, which must have an edit on top within the promised time.
func (s story) meetWithin(holder int, edit *sim.Call) {
	s.T.Helper()
	s.walk(camp, owner, backup, holder)
	s.RunFor(45 * time.Second)
	s.expectToRead(edit, owner, backup, colleague)
	s.EndTogether()
}

func TestAnEditOutlivesARepeatAndMoreWritesThanABudgetHolds(t *testing.T) {
	t.Parallel()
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
			s.repeatInVain(undated, first)
			refused := 0
			for n := range 80 {
				if s.Await(s.Write(owner, owner, maps[n%len(maps)], 200_000)).WriteResult.Reason == writing.NoRoom {
					refused++
				}
				s.RunFor(time.Second)
			}
			if holders := s.Holders(note, edit.Version); refused > 0 || len(holders) != 2 {
				t.Errorf("%d writes were refused, and the edit is on %v", refused, holders)
			}
			s.meetWithin(colleague, edit)
		})
	}
}

// regainFromACopy has a wiped owner get its last edit back from a reader, while its backup is on the hill.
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
func TestARepeatPassesNoEditThatCameBackFromACopy(t *testing.T) {
	t.Parallel()
	forEachRepeater(t, func(t *testing.T, r repeater) {
		s, first, edit := regainFromACopy(t)
		s.Drop = func(frame medium.Delivery, _ int) bool { return frame.From == owner && frame.Purpose == "data" }
		s.repeatInVain(r, first)
		s.walk(camp, backup)
		s.Drop = nil
		s.meetWithin(colleague, edit)
	})
}

// Seed 8805723. A time that may be too late says nothing against the numbers.
func TestTheOnlyHolderOfTheLatestWriteStartsIn1970(t *testing.T) {
	t.Parallel()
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

func TestAnOwnerIsWipedAgainAfterARepeat(t *testing.T) {
	t.Parallel()
	forEachRepeater(t, func(t *testing.T, r repeater) {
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
		s.repeatInVain(r, first)
		s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
		s.RunFor(30 * time.Second)
		s.meetWithin(colleague, edit)
	})
}

// The device between them has only just come, and no news gets through to it.
func TestAWipedOwnerGetsARepeatForANameThatItHasNotHeardOf(t *testing.T) {
	t.Parallel()
	forEachRepeater(t, repeatUnheardOf)
}

func repeatUnheardOf(t *testing.T, r repeater) {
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
	if repeat := s.Await(s.repeat(r, deletion)); r != undated || !needsDate(repeat) {
		s.Expect(repeat, record.Unconfirmed, record.Saved)
	}
	s.Drop = nil
	s.RunFor(20 * time.Second)
	if again := s.Expect(s.repeat(r, deletion), record.Saved); again.Version != deletion.Version {
		t.Errorf("the deletion was saved as version %d, and again as %d", deletion.Version, again.Version)
	}
	s.EndTogether()
}

func TestADatedRepeatStaysBelowAnEditThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	for _, loss := range []scenario.FaultKind{scenario.Wipe, scenario.Rollback} {
		for name, c := range map[string]struct{ gap, clocks time.Duration }{
			"right clocks": {gap: 3 * time.Second},
			"fast clocks":  {gap: 3 * time.Second, clocks: time.Hour},
			"a burst":      {},
		} {
			t.Run(fmt.Sprint(loss, ", ", name), func(t *testing.T) {
				s := begin(t, crew(4, 600))
				s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
				s.walk(harbour, colleague, newcomer)
				s.setClock(colleague, c.clocks)
				s.setClock(newcomer, c.clocks)
				first := s.Save(owner, note)
				s.RunFor(c.gap)
				edit := s.Save(owner, note)
				s.wakeAtTheHarbour(forgetting{disk: loss, clock: c.clocks})
				s.expectNotAbove(edit, s.repeatForgotten(based, first))
				s.meetAtTheCamp()
				s.expectToRead(edit, owner, backup, colleague, newcomer)
				s.expectNothingDisplaced()
				s.expectReadersToBeTold(0, owner, backup, colleague, newcomer)
				s.EndTogether()
			})
		}
	}
}

// The owner comes back for 7 MB of other items, while the crowd reads and repairs what another wipe has taken.
func TestARepeatIsUndoneInTimeThoughTheAirIsFullOfRepairs(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
