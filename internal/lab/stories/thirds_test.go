package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/storage/store"
)

// withNoRoomForThirds makes the budget so small that a backup of the first item takes half of it.
func withNoRoomForThirds(sc *scenario.Scenario) *scenario.Scenario {
	sc.CopyBudgetBytes = int64(2*sc.Items[0].Bytes) + 100
	return sc
}

// unwritten leaves a scenario's items for the story to write.
func unwritten(sc *scenario.Scenario) *scenario.Scenario {
	for n := range sc.Items {
		sc.Items[n].Exists = false
	}
	return sc
}

func (s story) backupsOn(devices ...int) (count int) {
	for _, device := range devices {
		count += s.Status(device).Backups
	}
	return count
}

func TestAVersionOutlivesTwoDisksThatAreLostTogether(t *testing.T) {
	t.Parallel()
	for _, survivor := range []int{owner, backup, colleague} {
		s := beginUnder(t, "lru", unwritten(crew(3, 60_000)))
		s.RunFor(time.Minute)
		saved := s.Expect(s.Write(owner, owner, note, 60_000), record.Saved)
		s.RunFor(3 * time.Second)
		if s.backupsOn(backup, colleague) != 2 {
			t.Fatal("it is not pinned on both")
		}
		for device := range s.Devices() {
			if s.Play(device, scenario.Kill); device != survivor { // which may lose what it has not synced
				s.Play(device, scenario.Wipe)
			}
			s.Play(device, scenario.Start)
		}
		s.RunFor(time.Minute)
		s.expectToRead(saved, owner, backup, colleague)
		s.EndTogether()
	}
}

// The thirds' partners answer for them, and have no room themselves. Their owner hears no claim or plea, so it cannot release them.
func TestThirdsGiveWayToWritesAndRepairs(t *testing.T) {
	t.Parallel()
	const writer, itsBackup, bytes, opMove = 3, 4, 20_000, 9
	sc := crew(3)
	sc.CopyBudgetBytes = 1_000_000
	sc.Specials = []scenario.Special{{Device: owner, CopyBudgetBytes: bytes}, {Device: backup, CopyBudgetBytes: 11 * bytes}}
	addCrew(sc, 2, hill)
	addItems(sc, owner, "notes/", 10, bytes)
	reports := addItems(sc, writer, "reports/", 46, bytes)
	fresh := reports[:20]
	for _, n := range fresh {
		sc.Items[n].Exists = false
	}
	s := begin(t, sc)
	s.Within(2*time.Minute, "the colleague is the third holder", func() bool { return s.Status(colleague).Backups == 10 })

	hearsNoClaim := func(frame medium.Delivery, to int) bool {
		return to == owner && s.carries(frame.Bytes, opClaim, opMove)
	}
	s.Drop = hearsNoClaim
	s.walk(camp, writer)
	for _, n := range fresh {
		s.Expect(s.Write(writer, writer, n, bytes), record.Saved)
	}
	s.Drop = func(frame medium.Delivery, to int) bool {
		return hearsNoClaim(frame, to) || to == itsBackup && s.carries(frame.Bytes, opAsk)
	}
	s.Place(itsBackup, beside(camp, itsBackup))
	s.Play(itsBackup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(time.Minute, "every report is repaired", func() bool { return s.singles(writer) == 0 && s.Status(colleague).Backups >= len(reports) })
	s.End()
}

func TestANightWithAllDevicesOffGivesUpNoPartner(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(4, 5000, 60_000))
	s.walk(hill, backup, newcomer)
	for device := range s.Devices() {
		s.Play(device, scenario.Kill)
		s.setClock(device, 8*time.Hour)
		s.Play(device, scenario.Start)
	}
	if s.RunFor(25 * time.Minute); s.Counters()["backups_made"] > 0 {
		t.Error("partners that are only out of reach were given up")
	}
	s.Within(6*time.Minute, "each has run for half an hour without word", func() bool { return s.Counters()["backups_made"] == 4 })
	s.End()
}

func TestAPauseIsNoSilenceOfPartners(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(3, 5000))
	s.stepAside(backup)
	s.walk(hill, backup)
	s.Play(owner, scenario.Pause)
	s.RunFor(35 * time.Minute)
	s.Play(owner, scenario.Resume)
	if s.RunFor(time.Minute); s.backupsOn(colleague) > 0 {
		t.Error("a partner that is only out of reach was given up")
	}
	s.End()
}

func TestShortRunsAddUpToHalfAnHourOfSilence(t *testing.T) {
	t.Parallel()
	sc := crew(3, 250_000)
	sc.CopyBudgetBytes = 450_000 // room for a repair, but for no third, which would come within minutes
	s := beginUnder(t, "lru", sc)
	s.stepAside(backup)
	s.walk(hill, backup)
	for run := range 7 {
		if run == 5 && s.backupsOn(colleague) > 0 {
			t.Fatal("the partner was given up within half an hour")
		}
		s.Play(owner, scenario.Kill, scenario.Start)
		s.RunFor(5*time.Minute + 30*time.Second)
	}
	if s.backupsOn(colleague) == 0 {
		t.Error("the partner has not been given up")
	}
	s.End()
}

func TestASlowCardTakesNoThirdsWhileItHasWrites(t *testing.T) {
	t.Parallel()
	sc := unwritten(addNotes(crew(3), 20, 200))
	sc.SyncMs = 300
	s := begin(t, sc)
	for n := range sc.Items {
		s.Expect(s.Write(owner, owner, n, 200), record.Saved)
	}
	if made := s.Counters()["thirds_made"]; made > 10 {
		t.Errorf("%d thirds were synced among the writes", made)
	}
	s.Within(20*time.Minute, "each has its third", func() bool { return s.backupsOn(backup, colleague) == 2*len(sc.Items) })
	s.End()
}

// The outbox frees a full card in this way.
func TestAFullCardEvictsThirds(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 60_000))
	s.Within(time.Minute, "the colleague is the third holder", func() bool { return s.backupsOn(colleague) == 1 })
	if !s.Node(colleague).Evict(1000) || s.Node(backup).Evict(1000) {
		t.Errorf("the third has %d pins left and the backup %d", s.backupsOn(colleague), s.backupsOn(backup))
	}
	s.RunFor(time.Second) // in which it reports the eviction
	s.End()
}

func beginWithThird(t *testing.T) story {
	s := beginUnder(t, "lru", crew(3, 60_000))
	s.Get(colleague, note)
	s.Within(2*time.Minute, "the colleague is the third holder", func() bool { return s.backupsOn(colleague) == 1 })
	s.RunFor(5 * time.Second)
	return s
}

func TestAThirdStaysBesideABackupThatHasLostItsDisk(t *testing.T) {
	t.Parallel()
	sc := unwritten(crew(3, 60_000))
	sc.Radio.Loss = 0 // so that the backup's confirmation is overheard
	for _, lost := range []int{backup, colleague} {
		s, other := beginUnder(t, "lru", sc), backup+colleague-lost
		s.RunFor(time.Minute)
		s.Expect(s.Write(owner, owner, note, 60_000), record.Saved)
		s.Within(time.Minute, "it has a third holder", func() bool { return s.backupsOn(backup, colleague) == 2 })
		s.walk(hill, owner)
		s.Play(lost, scenario.Kill, scenario.Wipe, scenario.Start)
		if s.RunFor(time.Minute); s.Node(other).Evict(1000) {
			t.Error("the third gave way")
		}
		s.walk(camp, owner)
		s.EndTogether()
	}
}

func TestAThirdStaysBesideALostBackupThatItNeverOverheard(t *testing.T) {
	t.Parallel()
	s := beginWithThird(t)
	s.walk(hill, owner)
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	if s.RunFor(time.Minute); s.Node(colleague).Evict(1000) {
		t.Error("the third gave way")
	}
}

// Whichever holder is lost out of sight, and whichever beside the survivor, a restart between does not make it miss its repair.
func TestAHolderThatSeesOneOfThreeLostCountsOnNoOtherThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	for _, cast := range [][3]int{
		{owner, backup, colleague}, {owner, colleague, backup}, {backup, owner, colleague},
		{backup, colleague, owner}, {colleague, owner, backup}, {colleague, backup, owner},
	} {
		survivor, unseen, seen := cast[0], cast[1], cast[2]
		s := beginWithThird(t)
		s.RunFor(2 * time.Minute) // the notes reach the disk
		s.walk(hill, unseen)
		s.Play(unseen, scenario.Kill, scenario.Wipe, scenario.Start)
		s.Play(survivor, scenario.Kill, scenario.Start)
		s.RunFor(2 * time.Minute)
		s.Play(seen, scenario.Kill, scenario.Wipe, scenario.Start)
		s.RunFor(2 * time.Minute)
		s.End()
	}
}

func TestTheItemsOfADeviceThatDiesBesideItsCrewGetAnotherHolder(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(6, 60_000, 5000)) // so that no third is made on idle air
	s.RunFor(time.Minute)
	others := []int{2, 3, 4, 5}
	if s.backupsOn(others...) > 0 {
		t.Fatal("the story needs items with two holders")
	}
	s.Play(owner, scenario.Kill)
	repaired := func() bool { return len(s.pinnedOn(0)) > 2 && len(s.pinnedOn(1)) > 2 }
	s.Within(time.Minute, "both are on two running devices", repaired)
	if s.RunFor(10 * time.Minute); s.backupsOn(others...) > 6 || !repaired() { // 6 make four running holders of each
		t.Errorf("%d more pins were made", s.backupsOn(others...))
	}
	s.End()
}

func TestNoThirdIsMadeUntilTheOwnersCardHasThePin(t *testing.T) {
	t.Parallel()
	s := begin(t, unwritten(crew(3, 300)))
	s.RunFor(time.Minute)
	s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: owner, Arg: 2500})
	s.Write(owner, owner, note, 300)
	s.Within(10*time.Minute, "it has a third holder", func() bool { return s.backupsOn(backup, colleague) == 2 })
	files, _ := store.BodyFiles(s.Disk(owner))
	if written, _ := s.Node(owner).Written(files[0].Key, files[0].Version); !written {
		t.Error("the owner's card is still at work")
	}
	s.End()
}
