package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/longtest"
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

	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Disk(owner).SetFull(true) // so it only tells of its loss
	s.RunFor(10 * time.Second)
	s.Play(owner, scenario.Kill)
	s.RunFor(50 * time.Second)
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
	judge := knownbug.Always(t, 1277, `^[1-3]?\d\d notes have one holder$`)
	if _, single := fillAndLoseOne(t, 5, 2_000_000, 9000); single > 0 {
		judge.Errorf("%d notes have one holder", single)
	}
}

// Bug 1397. The handhelds could never take what the van is there to carry.
func TestALargeBudgetOnOneMemberLetsASmallCrewSave(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const budget, bytes = 4_000_000, 100_000
	for _, devices := range []int{3, 4} {
		sc := crew(devices)
		sc.CopyBudgetBytes = budget
		sc.Specials = []scenario.Special{{Device: devices - 1, CopyBudgetBytes: 4 * budget}}
		photos := (devices + 3) * budget * 9 / 20 / bytes // from about half, the loss of a handheld would not fit
		for n := range photos {
			addItems(sc, n%(devices-1), "photos/", 1, bytes)
		}
		s := beginUnder(t, "lru", unwritten(sc))
		for n := range photos {
			s.Expect(s.Write(n%(devices-1), n%(devices-1), n, bytes), record.Saved)
			s.RunFor(time.Second)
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

// By themselves the three could repair the loss of one only up to half of their budgets.
func TestAFewWhoWalkAwayCountOnTheirCrewsRoom(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const few, photos, bytes = 3, 78, 100_000
	sc := crew(8)
	sc.CopyBudgetBytes = 4_000_000
	for n := range photos {
		addItems(sc, n%few, "photos/", 1, bytes)
	}
	s := beginUnder(t, "lru", unwritten(sc))
	s.walk(hill, upTo(0, few)...)
	s.RunFor(time.Minute)
	for n := range photos {
		s.Expect(s.Write(n%few, n%few, n, bytes), record.Saved)
		s.RunFor(time.Second)
	}
	s.End()
}

// Bug 1329. The third device could take neither's items, so holding writes back would gain nothing.
func TestATinyThirdDeviceHoldsNoPairBack(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const photos, bytes = 52, 100_000
	sc := crew(3)
	sc.CopyBudgetBytes = 6_000_000
	sc.Specials = []scenario.Special{{Device: 2, CopyBudgetBytes: 500_000}}
	items := addItems(sc, owner, "photos/", photos, bytes)
	s := beginUnder(t, "lru", unwritten(sc))
	refused := 0
	for _, photo := range items {
		if s.Await(s.Write(owner, owner, photo, bytes)).Outcome != record.Saved {
			refused++
		}
		s.RunFor(time.Second)
	}
	if refused > 0 {
		t.Errorf("photos refused: %d", refused)
	}
	s.End()
}
