package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

// beginAbroad returns once two crews have met and parted, and the second has the first's new map pinned.
func beginAbroad(t *testing.T) (s story, writers, others []int) {
	sc := unwritten(crew(0, 150_000))
	writers, others = addCrew(sc, 4, camp), addCrew(sc, 4, hill)
	s = begin(t, sc)
	s.RunFor(time.Minute)
	s.Expect(s.Write(owner, owner, theMap, 150_000), record.Saved)
	s.Within(time.Minute, "the crew knows its risk", func() bool { return s.Status(colleague).OnlyInGroup.Items == 1 })
	s.drive(others, mobility.Point{X: 90, Y: -hill.Y})
	s.Within(time.Minute, "the other crew keeps it", func() bool { return s.backupsOn(others...) == 1 })
	s.Within(30*time.Second, "the first knows that", func() bool { return s.Status(colleague).OnlyInGroup.Items == 0 })
	s.drive(others, mobility.Point{})
	return s, writers, others
}

func TestAVersionOutlivesItsCrew(t *testing.T) {
	t.Parallel()
	s, writers, others := beginAbroad(t)
	for _, device := range writers {
		s.Play(device, scenario.Kill, scenario.Wipe)
	}
	if s.RunFor(25 * time.Minute); s.backupsOn(others...) != 1 {
		t.Errorf("a crew that may only be out of reach has caused %d pins", s.backupsOn(others...))
	}
	s.Within(7*time.Minute, "it has two holders again", func() bool { return s.backupsOn(others...) == 2 })
	for _, device := range others {
		if s.Node(device).Evict(1000); s.backupsOn(others...) != 2 {
			t.Fatal("one of them gave way")
		}
	}
	s.RunFor(time.Second) // in which they report their evictions
	s.End()
}

// A crew that stood close by and is gone at once has most likely driven off (bug 759).
func TestACrewThatDrivesOffUnsettlesNoThirdAbroad(t *testing.T) {
	t.Parallel()
	s, _, others := beginAbroad(t)
	s.RunFor(2 * time.Minute)
	s.drive(others, mobility.Point{X: 60, Y: -hill.Y})
	s.RunFor(20 * time.Second)
	pins := s.backupsOn(others...)
	s.drive(others, mobility.Point{})
	if s.RunFor(2 * time.Minute); s.backupsOn(others...) != pins {
		t.Errorf("the parting has made %d pins of %d", s.backupsOn(others...), pins)
	}
	s.End()
}

func TestRestartsAndNewMeetingsTakeNoVersionAbroadAgain(t *testing.T) {
	t.Parallel()
	s, writers, others := beginAbroad(t)
	s.RunFor(2 * time.Minute)
	pins := s.backupsOn(writers...) + s.backupsOn(others...)
	for device := range s.Devices() {
		s.Play(device, scenario.Kill, scenario.Start)
	}
	s.RunFor(5 * time.Minute)
	s.drive(others, mobility.Point{X: 90, Y: -hill.Y})
	if s.RunFor(10 * time.Minute); s.backupsOn(others...) != 1 || s.backupsOn(writers...) != pins-1 {
		t.Errorf("%d pins have become %d at home and %d abroad", pins, s.backupsOn(writers...), s.backupsOn(others...))
	}
	s.End()
}

func TestAVehicleTakesBackupsOffAHandheld(t *testing.T) {
	t.Parallel()
	const vehicle, notes, budget = newcomer, 35, 2_000_000
	sc := addNotes(crew(4), notes, 40_000)
	sc.CopyBudgetBytes, sc.Specials = budget, []scenario.Special{{Device: vehicle, CopyBudgetBytes: 100 * budget}}
	s := beginUnder(t, "lru", sc)
	s.Within(10*time.Minute, "backups take under half of its budget", func() bool { return s.backupsOn(backup)*40_000 <= budget/2 })
	if moved := notes - s.backupsOn(backup); s.backupsOn(vehicle) < moved {
		t.Errorf("of %d that were moved, the vehicle has %d", moved, s.backupsOn(vehicle))
	}
	s.End()
}

func TestWritesAreSavedPastTheBackupsShareWhileNoNeighbourHasOtherRoom(t *testing.T) {
	t.Parallel()
	const photos, bytes = 90, 100_000
	sc := addNotes(crew(2), photos, bytes)
	addItems(sc, owner, "hazards/", 1, 200)
	sc.CopyBudgetBytes = 10_000_000
	s := beginUnder(t, "lru", unwritten(sc))
	for n := range photos - 1 {
		s.Expect(s.Write(owner, owner, n, bytes), record.Saved)
		s.RunFor(3 * time.Second)
	}
	s.Expect(s.Write(owner, owner, photos-1, bytes), record.NotSaved) // the rest is for repairs and notes
	s.Expect(s.Write(owner, owner, photos, 200), record.Saved)
	s.End()
}

func TestWritesAreSavedThoughHalfOfAllFramesAreLost(t *testing.T) {
	t.Parallel()
	const notes = 40
	sc := unwritten(addNotes(crew(6), notes, 30_000))
	sc.Radio.Loss = 0.5
	s := begin(t, sc)
	s.RunFor(time.Minute)
	saved := 0
	for n := range notes {
		write := s.Write(owner, owner, n, 30_000)
		if s.RunFor(6 * time.Second); write.Outcome == record.Saved {
			saved++
		}
	}
	if saved < notes*9/10 {
		t.Errorf("%d of %d were saved in 5 s", saved, notes)
	}
	s.End()
}

// pinsOn returns the versions of an item that lie pinned on the devices' disks.
func (s story) pinsOn(item int, devices ...int) (versions []uint64) {
	for _, device := range devices {
		files, _ := store.BodyFiles(s.Disk(device))
		for _, file := range files {
			if n, isItem := s.ItemOf(file.Key); isItem && n == item && file.Role == store.Pinned {
				versions = append(versions, uint64(file.Version))
			}
		}
	}
	return versions
}

// Bug 1288. The edit comes by a courier, so its owner cannot place it.
func TestAnEditTakesThePlaceOfThePinAbroad(t *testing.T) {
	t.Parallel()
	s, writers, others := beginAbroad(t)
	s.RunFor(time.Minute)
	edit, courier := s.Save(owner, theMap), writers[len(writers)-1:]
	s.Get(courier[0], theMap)
	s.drive(courier, mobility.Point{X: 60, Y: hill.Y})
	s.RunFor(20 * time.Second)
	s.expectToRead(edit, others...)
	s.drive(courier, mobility.Point{})
	if s.RunFor(3 * time.Minute); !slices.Contains(s.pinsOn(theMap, others...), edit.Version) {
		t.Errorf("the other crew has pinned %v, and not %d", s.pinsOn(theMap, others...), edit.Version)
	}
	s.drive(others, mobility.Point{X: 90, Y: -hill.Y})
	s.Within(time.Minute, "the first crew knows of the pin", func() bool { return s.Status(owner).OnlyInGroup.Items == 0 })
	s.End()
}

// Bug 1288. The two hear each other, but no body crosses.
func TestAnOwnerLeavesThePinAbroadUntilItsEditIsThere(t *testing.T) {
	t.Parallel()
	s, _, others := beginAbroad(t)
	s.RunFor(21 * time.Minute) // until an audit is due
	edit := s.Expect(s.Write(owner, owner, theMap, 150_000), record.Saved)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return len(frame.Bytes) > 1000 && slices.Contains(others, to)
	}
	s.drive(others, mobility.Point{X: 90, Y: -hill.Y})
	if s.RunFor(25 * time.Second); s.backupsOn(others...) == 0 {
		t.Fatal("the other crew has no version pinned")
	}
	s.Drop = nil
	s.Within(10*time.Minute, "the old pin goes", func() bool {
		return !slices.ContainsFunc(s.pinsOn(theMap, others...), func(v uint64) bool { return v < edit.Version })
	})
	s.End()
}

// Bug 1335.
func TestAPinAbroadHoldsUpNoReadOfALargeEdit(t *testing.T) {
	t.Parallel()
	s, _, others := beginAbroad(t)
	s.RunFor(5 * time.Second)
	s.saveLarge(noise.Bytes(6_000_000))
	holder := others[slices.IndexFunc(others, func(device int) bool { return s.backupsOn(device) > 0 })]
	s.Place(holder, beside(camp, holder))
	s.RunFor(4 * time.Second)
	read := s.readLarge(holder, 5*time.Second)
	read.ReadRequest.Span = sim.Span{0, 10}
	s.Expect(read, record.OK).ReadResult.Taken()
	s.End()
}

// Bug 1464.
func TestAMeetingTakesAVersionAbroadWhateverBecameOfItsOwner(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][]scenario.FaultKind{"off": {scenario.Kill}, "restarted": {scenario.Kill, scenario.Start}} {
		t.Run(name, func(t *testing.T) {
			sc := unwritten(crew(0, 150_000))
			addCrew(sc, 4, camp)
			others := addCrew(sc, 4, hill)
			s := begin(t, sc)
			t.Cleanup(s.Close)
			s.RunFor(time.Minute)
			s.Expect(s.Write(owner, owner, theMap, 150_000), record.Saved)
			s.RunFor(time.Minute)
			s.Play(owner, faults...)
			s.RunFor(30 * time.Second)
			s.drive(others, mobility.Point{X: 90, Y: -hill.Y})
			s.Within(time.Minute, "the other crew keeps it", func() bool { return s.backupsOn(others...) > 0 })
		})
	}
}

// Bug 1464.
func TestACrewTellsAndEndsTheRiskOfAnOwnerThatIsOff(t *testing.T) {
	t.Parallel()
	sc := unwritten(crew(0, 150_000))
	addCrew(sc, 4, camp)
	others := addCrew(sc, 4, hill)
	s := begin(t, sc)
	s.RunFor(time.Minute)
	s.Expect(s.Write(owner, owner, theMap, 150_000), record.Saved)
	s.RunFor(time.Minute)
	s.Play(owner, scenario.Kill)
	for _, wait := range []time.Duration{2 * time.Minute, 45 * time.Minute} { // before and after its repair
		if s.RunFor(wait); s.Status(colleague).OnlyInGroup.Items != 1 {
			t.Fatalf("at %v, %d items are only in the group", s.Now(), s.Status(colleague).OnlyInGroup.Items)
		}
	}
	s.drive(others, mobility.Point{X: 90, Y: -hill.Y})
	s.Within(time.Minute, "the other crew keeps it", func() bool { return s.backupsOn(others...) > 0 })
	s.Within(time.Minute, "the first knows that", func() bool { return s.Status(colleague).OnlyInGroup.Items == 0 })
	s.End()
}

func TestAnOwnerThatIsOffHasNoVersionTakenAbroadAgain(t *testing.T) {
	t.Parallel()
	s, _, others := beginAbroad(t)
	s.RunFor(7 * time.Minute) // until an audit, since a holder may not have overheard the pin
	s.Play(owner, scenario.Kill)
	s.RunFor(3 * time.Minute)
	s.drive(others, mobility.Point{X: 90, Y: -hill.Y})
	if s.RunFor(time.Minute); s.backupsOn(others...) != 1 {
		t.Errorf("it has %d pins abroad", s.backupsOn(others...))
	}
	s.End()
}

// Bug 1464. The crew was off, and starts again without the owner.
func TestAMeetingTakesAVersionAbroadWhoseOwnerHasStayedOff(t *testing.T) {
	t.Parallel()
	sc := unwritten(crew(0, 150_000))
	writers, others := addCrew(sc, 4, camp), addCrew(sc, 4, hill)
	s := begin(t, sc)
	t.Cleanup(s.Close)
	s.RunFor(time.Minute)
	s.Expect(s.Write(owner, owner, theMap, 150_000), record.Saved)
	s.RunFor(time.Minute)
	s.Play(owner, scenario.Kill)
	for _, device := range writers[1:] {
		s.Play(device, scenario.Kill, scenario.Start)
	}
	s.RunFor(5 * time.Minute)
	s.drive(others, mobility.Point{X: 90, Y: -hill.Y})
	s.Within(time.Minute, "the other crew keeps it", func() bool { return s.backupsOn(others...) > 0 })
}
