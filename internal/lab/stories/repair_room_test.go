package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/longtest"
	"example.com/cairn/internal/testing/noise"
)

// fillAndLoseOne has a crew save photos until none is taken, and then lose a device for good.
// It returns the share of the budgets that was filled, and how many photos have one holder a minute later.
func fillAndLoseOne(t *testing.T, devices, budget, bytes int) (filled float64, single int) {
	sc := crew(devices)
	for n := range devices * budget / bytes {
		addItems(sc, n%devices, "photos/", 1, bytes)
	}
	note := addItems(sc, owner, "hazards/", 1, 200)[0]
	sc.CopyBudgetBytes = int64(budget)
	s := beginUnder(t, "lru", unwritten(sc))
	versions := map[int]uint64{}
	for n := range note {
		write := s.Write(n%devices, n%devices, n, bytes)
		if s.Await(write); write.Outcome == record.Saved {
			versions[n] = slices.Max(s.Holds(n%devices, n))
		}
		s.RunFor(time.Second)
	}
	s.Expect(s.Write(owner, owner, note, 200), record.Saved)

	s.loseForGood(owner, 0)
	for n, version := range versions {
		if len(s.Holders(n, version)) < 2 {
			single++
		}
	}
	return float64(len(versions)*bytes) / float64(devices*budget), single
}

// Bug 1277.
func TestWritesLeaveACrewTheRoomToRepairALostMember(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	if filled, single := fillAndLoseOne(t, 12, 4_000_000, 100_000); filled <= 0.75 || single > 0 {
		t.Errorf("writes filled %.2f of the budgets, and %d photos have one holder", filled, single)
	}
}

func TestWritesLeaveASmallCrewThatRoomToo(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	if filled, single := fillAndLoseOne(t, 5, 4_000_000, 100_000); filled <= 0.5 || single > 0 {
		t.Errorf("writes filled %.2f of the budgets, and %d photos have one holder", filled, single)
	}
}

func TestNotesLeaveACrewThatRoomToo(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	if filled, single := fillAndLoseOne(t, 5, 2_000_000, 9000); filled <= 0.5 || single > 0 {
		t.Errorf("writes filled %.2f of the budgets, and %d notes have one holder", filled, single)
	}
}

// loseForGood returns how many items have one holder a minute after a device has told of its lost disk, and so much longer.
func (s story) loseForGood(device int, besides time.Duration) (single int) {
	s.Play(device, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Disk(device).SetFull(true) // so it only tells of its loss
	s.RunFor(10 * time.Second)
	s.Play(device, scenario.Kill)
	s.RunFor(50*time.Second + besides)
	holders := make([][]int, len(s.Items))
	for device := range s.Devices() {
		bodies, err := s.Inspect(device, s.Disk(device))
		if err != nil {
			s.T.Fatal(err)
		}
		for _, body := range bodies {
			if !body.Bare && !slices.Contains(holders[body.Item], device) { // a list without its chunks is no copy
				holders[body.Item] = append(holders[body.Item], device)
			}
		}
	}
	for item, files := range s.filesOf() {
		if len(files) > 0 && len(holders[item]) < 2 {
			single++
		}
	}
	return single
}

// saveUntilRefused returns how many of the items were saved, each by its owner.
func (s story) saveUntilRefused(items []int) int {
	for saved, n := range items {
		if it := s.Items[n]; s.Await(s.Write(it.Owner, it.Owner, n, it.Bytes)).Outcome != record.Saved {
			return saved
		}
		s.RunFor(time.Second)
	}
	return len(items)
}

// inTurn adds items that the first few devices own by turns.
func inTurn(sc *scenario.Scenario, owners int, folder string, count, bytes int) (items []int) {
	for n := range count {
		items = append(items, addItems(sc, n%owners, folder, 1, bytes)...)
	}
	return items
}

func TestNotesOutlastPhotosAndAHazardOutlastsNotes(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	sc := crew(3)
	sc.CopyBudgetBytes = 4_000_000
	photos, reports, marks := inTurn(sc, 3, "photos/", 100, 100_000), inTurn(sc, 3, "reports/", 100, 9000), inTurn(sc, 3, "marks/", 1000, 200)
	hazard := addItems(sc, owner, "hazards/", 1, 9000)[0]
	sc.Items[hazard].Urgent = true
	s := beginUnder(t, "lru", unwritten(sc))
	t.Cleanup(s.Close)
	for _, items := range [][]int{photos, reports, marks} {
		if saved := s.saveUntilRefused(items); saved < 5 || saved == len(items) {
			t.Fatalf("%d of %d like %s were saved", saved, len(items), sc.Items[items[0]].Name)
		}
	}
	if !slices.ContainsFunc(slices.Concat(s.Status(owner).Risks, s.Status(backup).Risks, s.Status(colleague).Risks), func(risk string) bool { return strings.Contains(risk, "room for repairing") }) {
		t.Error("no status tells of the refusals")
	}
	s.Save(owner, hazard)
	s.Save(owner, marks[0]) // an edit takes no room
	s.Expect(s.Delete(owner, owner, marks[0]), record.Saved)
	if single := s.loseForGood(owner, 0); single > 0 {
		t.Errorf("%d items have one holder", single)
	}
}

// Refusing them could not bring that room back.
func TestACrewThatHasShrunkFarPastThatRoomStillSavesNotes(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	sc := crew(8)
	sc.CopyBudgetBytes = 4_000_000
	photos, marks := inTurn(sc, 3, "photos/", 79, 100_000), inTurn(sc, 3, "marks/", 30, 2000)
	s := beginUnder(t, "lru", unwritten(sc))
	t.Cleanup(s.Close)
	saved := s.saveUntilRefused(photos[1:])
	s.walk(hill, upTo(0, 3)...)
	s.RunFor(33 * time.Minute) // by when they have made up for the backups that stayed behind
	if late, notes := s.saveUntilRefused(photos[:1]), s.saveUntilRefused(marks); saved != len(photos)-1 || late > 0 || notes != len(marks) {
		t.Errorf("%d photos were saved, and half an hour later %d and %d notes", saved, late, notes)
	}
}

// Bug 1423.
func TestPhotosThatAreSentAtOnceLeaveThatRoomToo(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const budget, bytes = 5_000_000, 800_000
	for _, writers := range []int{1, 3} {
		sc := crew(3)
		sc.CopyBudgetBytes = budget
		photos := inTurn(sc, writers, "photos/", 12, 100)
		s := beginUnder(t, "lru", unwritten(sc))
		var writes []*sim.Call
		for n, photo := range photos {
			write, err := s.WriteLarge(n%writers, n%writers, photo, noise.Bytes(bytes), time.Minute, 2*time.Minute)
			if err != nil {
				t.Fatal(err)
			}
			writes = append(writes, write)
		}
		saved := len(slices.DeleteFunc(writes, func(w *sim.Call) bool { return s.Await(w).Outcome != record.Saved }))
		if single := s.loseForGood(owner, 20*time.Second); single > 0 || saved*bytes < budget*3/4 {
			t.Errorf("%d writers saved %d photos, and %d have one holder", writers, saved, single)
		}
		s.Close()
	}
}

// Bug 1423. No budget has room for two, however much is free in all.
func TestLargePhotosLeaveThatRoomInOnePiece(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const devices, bytes = 6, 2_700_000
	sc := crew(devices)
	sc.CopyBudgetBytes = 5_000_000
	photos := inTurn(sc, devices, "photos/", devices, 100)
	s := beginUnder(t, "lru", unwritten(sc))
	t.Cleanup(s.Close)
	saved := 0
	for n, photo := range photos {
		if write, err := s.WriteLarge(n, n, photo, noise.Bytes(bytes), time.Minute, time.Minute); err == nil && s.Await(write).Outcome == record.Saved {
			saved++
		}
		s.RunFor(20 * time.Second)
	}
	if single := s.loseForGood(owner, time.Minute); single > 0 || saved < devices/2 {
		t.Errorf("%d photos were saved, and %d have one holder", saved, single)
	}
}

// Only the van could ever hold it. Beside the van alone there is nobody to repair to, so a refusal would gain nothing.
func TestAPhotoThatOnlyOneOtherCouldHoldIsSavedOnlyByAPair(t *testing.T) {
	t.Parallel()
	for _, budget := range []int64{3_000_000, 10_000_000} {
		sc := crew(4, 1000)
		sc.CopyBudgetBytes = budget
		sc.Specials = []scenario.Special{{Device: backup, CopyBudgetBytes: 2 * budget}}
		s := beginUnder(t, "lru", unwritten(sc))
		s.RunFor(20 * time.Second) // in which all tell their room
		photo := noise.Bytes(int(budget) * 11 / 10)
		write, err := s.WriteLarge(owner, owner, theMap, photo, time.Minute, 2*time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		s.expectNoRoom(write)
		s.walk(hill, owner, backup)
		s.RunFor(time.Minute)
		s.saveLarge(photo)
		s.End()
	}
}

func (s story) expectNoRoom(write *sim.Call) {
	s.T.Helper()
	if s.Expect(write, record.NotSaved); write.WriteResult.Reason != core.NoRoom {
		s.T.Fatalf("the write was refused as %q", write.WriteResult.Reason)
	}
}

// Bug 1423. The budgets are so empty at first that few beacons tell their room.
func TestPhotosInQuickTurnsLeaveThatRoomToo(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	sc := crew(3)
	sc.CopyBudgetBytes, sc.Radio.BitsPerS = 5_000_000, 12_000_000
	photos := inTurn(sc, 3, "photos/", 60, 200_000)
	s := beginUnder(t, "lru", unwritten(sc))
	t.Cleanup(s.Close)
	s.RunFor(20*time.Second + time.Duration(seed%8)*time.Second)
	for n, photo := range photos {
		s.Await(s.Write(n%3, n%3, photo, 200_000))
	}
	if single := s.loseForGood(backup, 0); single > 0 {
		t.Errorf("%d photos have one holder", single)
	}
}

func crewWithVan(devices, budget int) *scenario.Scenario {
	sc := crew(devices)
	sc.CopyBudgetBytes = int64(budget)
	sc.Specials = []scenario.Special{{Device: devices - 1, CopyBudgetBytes: 4 * int64(budget)}}
	return sc
}

// Bug 1397. After the van's loss, every photo needs a backup on a handheld, and each of the van's own needs two.
// So two thirds of all budgets cannot be saved safely, but most of what the handhelds could take must be.
func TestACrewWhoseVanWritesTooSavesWhatItCanRepair(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const budget, bytes = 4_000_000, 100_000
	for _, devices := range []int{4, 5} {
		sc := crewWithVan(devices, budget)
		photos := inTurn(sc, devices, "photos/", (devices+3)*budget*2/3/bytes, bytes)
		s := beginUnder(t, "lru", unwritten(sc))
		saved, most := s.saveUntilRefused(photos), (devices-1)*budget*devices/(devices+1)/bytes
		if single := s.loseForGood(owner, 0); single > 0 || saved < most*2/3 {
			t.Errorf("%d devices saved %d photos of a possible %d, and %d have one holder", devices, saved, most, single)
		}
		s.Close()
	}
}

// Bug 1277. The van has room for more than those that are left could back up.
func TestACrewThatLeansOnOneLargeBudgetRepairsAnyLoss(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	for name, c := range map[string]struct{ devices, vans, writers, photos, lost, least int }{
		"the van":              {4, 1, 3, 126, 3, 80},
		"one of two handhelds": {3, 1, 2, 108, owner, 60},
		"one of two vans":      {4, 2, 4, 160, 3, 70},
	} {
		t.Run(name, func(t *testing.T) {
			sc := crewWithVan(c.devices, 4_000_000)
			if c.vans > 1 {
				sc.Specials = append([]scenario.Special{{Device: c.devices - 2, CopyBudgetBytes: sc.Specials[0].CopyBudgetBytes}}, sc.Specials...)
			}
			photos := inTurn(sc, c.writers, "photos/", c.photos, 100_000)
			s := beginUnder(t, "lru", unwritten(sc))
			t.Cleanup(s.Close)
			saved := s.saveUntilRefused(photos)
			if single := s.loseForGood(c.lost, time.Minute); single > 0 || saved < c.least {
				t.Errorf("%d photos were saved, and %d have one holder", saved, single)
			}
		})
	}
}

// Bug 1397. All photos must fit the handhelds once the van is lost. Up to most of that, its backups hold nobody back.
func TestALargeBudgetOnOneMemberLetsASmallCrewSaveWhatTheOthersCouldKeep(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const budget, bytes = 4_000_000, 100_000
	for _, devices := range []int{3, 4} {
		sc := crewWithVan(devices, budget)
		most := (devices - 1) * budget / bytes
		photos := inTurn(sc, devices-1, "photos/", most+1, bytes)
		s := beginUnder(t, "lru", unwritten(sc))
		if saved := s.saveUntilRefused(photos); saved < most*2/3 || saved > most {
			t.Errorf("%d devices saved %d photos of a possible %d", devices, saved, most)
		}
		s.End()
	}
}

// Bugs 1399 and 1400. The writer outruns the beacons, and the repairs carry both takers past their share. They need at most 17 s of the air.
func TestAQuickWriterInACrewOfThreeIsRepairedWithoutAPause(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const budget, bytes = 4_000_000, 40_000
	sc := crew(3)
	sc.CopyBudgetBytes = budget
	photos := addItems(sc, owner, "photos/", 2*budget/bytes, bytes)
	s := beginUnder(t, "lru", unwritten(sc))
	saved := 0
	for _, photo := range photos {
		if s.Await(s.Write(owner, owner, photo, bytes)).Outcome == record.Saved {
			saved++
		}
	}
	if saved*bytes < budget*2/3 {
		t.Errorf("only %d photos were saved", saved)
	}
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Disk(owner).SetFull(true) // so it only tells of its loss
	s.Within(10*time.Second, "both know of the loss", func() bool { return s.singles(backup) > 0 && s.singles(colleague) > 0 })
	s.Play(owner, scenario.Kill)
	s.Within(25*time.Second, "both keep every photo", func() bool { return min(s.Status(backup).Backups, s.Status(colleague).Backups) == saved })
}

// By themselves the three could repair the loss of one only up to half of their budgets, and their crew may not come back.
func TestAFewWhoWalkAwaySaveOnlyWhatTheyCanRepair(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const few, budget, bytes = 3, 4_000_000, 100_000
	for name, then := range map[string]func(s story, left []int){
		"and lose one": func(s story, _ []int) {
			if single := s.loseForGood(owner, 0); single > 0 {
				s.T.Errorf("%d photos have one holder", single)
			}
		},
		"and the rest once they are back": func(s story, left []int) {
			s.walk(camp, upTo(0, few)...)
			s.RunFor(20 * time.Second)
			if saved := s.saveUntilRefused(left); saved < len(left) {
				s.T.Errorf("%d of %d photos were saved", saved, len(left))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			sc := crew(8)
			sc.CopyBudgetBytes = budget
			photos := inTurn(sc, few, "photos/", 78, bytes)
			s := beginUnder(t, "lru", unwritten(sc))
			s.walk(hill, upTo(0, few)...)
			s.RunFor(time.Minute)
			saved := s.saveUntilRefused(photos)
			if saved*bytes < few*budget*2/5 {
				t.Errorf("only %d photos were saved", saved)
			}
			then(s, photos[saved:])
			s.Close()
		})
	}
}

// Bug 1329. A pair has nobody to repair to. Nor has it beside a device that keeps no backups, or none for long.
func TestAPairIsNotHeldBack(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const photos, bytes = 52, 100_000
	for name, c := range map[string]struct {
		devices  int
		third    []scenario.Special
		inMemory []int
	}{
		"alone":                      {2, nil, nil},
		"beside a budget of no item": {3, []scenario.Special{{Device: colleague, CopyBudgetBytes: 20_000}}, nil},
		"beside a device in memory":  {3, nil, []int{colleague}},
	} {
		t.Run(name, func(t *testing.T) {
			sc := crew(c.devices)
			sc.CopyBudgetBytes, sc.Specials = 6_000_000, c.third
			items := addItems(sc, owner, "photos/", photos, bytes)
			s := story{simtest.Start(t, unwritten(sc), sim.Options{Policy: "lru", InMemory: c.inMemory})}
			s.RunFor(10 * time.Second)
			if saved := s.saveUntilRefused(items); saved < photos {
				t.Errorf("%d photos were saved", saved)
			}
			s.End()
		})
	}
}

// Bugs 1277 and 1329. A small third device could take a repair, so a pair beside it saves only the photos that it could take.
func TestASmallThirdDeviceHoldsAPairToWhatItCouldRepair(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	sc := crew(3)
	sc.CopyBudgetBytes = 6_000_000
	sc.Specials = []scenario.Special{{Device: colleague, CopyBudgetBytes: 500_000}}
	photos, hazard := addItems(sc, owner, "photos/", 52, 100_000), addItems(sc, owner, "hazards/", 1, 2000)[0]
	sc.Items[hazard].Urgent = true
	s := beginUnder(t, "lru", unwritten(sc))
	t.Cleanup(s.Close)
	saved := s.saveUntilRefused(photos)
	if saved < 2 || saved > 5 {
		t.Fatalf("%d photos were saved", saved)
	}
	s.expectNoRoom(s.Write(owner, owner, photos[saved], 100_000))
	s.Save(owner, hazard)
	s.Save(owner, photos[0]) // an edit takes no room
	s.Expect(s.Delete(owner, owner, photos[0]), record.Saved)
	s.RunFor(10 * time.Second)
	s.Save(owner, photos[saved])
	if single := s.loseForGood(backup, 0); single > 0 {
		t.Errorf("%d items have one holder", single)
	}
}

// The van keeps more of another crew's than these three could ever take. That would be repaired where its other holders are.
func TestACrewSavesBesideAVanThatIsLadenByAnother(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const budget, bytes = 2_000_000, 100_000
	sc := crew(3)
	depot := addCrew(sc, 2, hill)
	sc.CopyBudgetBytes = budget
	sc.Specials = []scenario.Special{{Device: depot[0], CopyBudgetBytes: 10 * budget}, {Device: depot[1], CopyBudgetBytes: 10 * budget}}
	maps, photos := addItems(sc, depot[0], "maps/", 4*budget/bytes, bytes), inTurn(sc, 3, "photos/", 15, bytes)
	s := beginUnder(t, "lru", unwritten(sc))
	laden := s.saveUntilRefused(maps)
	s.walk(camp, depot[1])
	s.RunFor(time.Minute)
	if saved := s.saveUntilRefused(photos); laden < len(maps) || saved < len(photos) {
		t.Errorf("%d maps were saved, and then %d photos", laden, saved)
	}
	s.End()
}
