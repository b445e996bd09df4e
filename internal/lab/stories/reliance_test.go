package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

// These stories ask whether a device counts as a holder. Most are told under lru, which makes no thirds on idle air.

// Bug 1001.
func TestARestartDoesNotBringDeadHoldersBack(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(4, 60_000))
	s.warn(2*time.Minute, owner, backup)
	s.Within(time.Minute, "both with charge have it", func() bool { return s.backupsOn(colleague, newcomer) == 2 })
	s.Play(owner, scenario.Kill)
	s.Play(backup, scenario.Kill)
	for _, device := range []int{colleague, newcomer} {
		s.RunFor(2 * time.Minute) // the notes reach the disk
		s.Play(device, scenario.Kill, scenario.Start)
		if s.RunFor(20 * time.Second); s.Node(device).Evict(1000) {
			t.Errorf("device %d gave up one of the last two pins", device)
		}
	}
	s.End()
}

// Bug 1001.
func TestALowDeviceCountsOnNoHolderThatItHasNotHeardSinceItsStart(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(4, 60_000))
	s.Play(owner, scenario.Kill)
	s.Play(backup, scenario.Kill, scenario.Start)
	if sent := s.airOver(115 * time.Second)["data"]; sent > 0 { // after two minutes a top-up is due
		t.Errorf("a restart alone set off %d bytes", sent)
	}
	if only := s.Status(backup).OnlyHere; only.Items != 1 {
		t.Errorf("its status has %+v only here", only)
	}
	s.warn(10*time.Minute, backup)
	s.Within(time.Minute, "two devices with charge have it", func() bool { return s.backupsOn(colleague, newcomer) == 2 })
	s.End()
}

func TestAThirdGivesWayOnlyOnFreshWordOfBothPartners(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before   func(story)
		givesWay bool
	}{
		"both have died unseen": {func(s story) {
			s.walk(hill, owner, backup)
			s.Play(owner, scenario.Kill)
			s.Play(backup, scenario.Kill)
		}, false},
		"one is away": {func(s story) { s.walk(hill, backup) }, true},
		"both are back": {func(s story) {
			s.walk(hill, owner, backup)
			s.Node(colleague).Evict(1000)
			s.walk(camp, owner, backup)
		}, true},
		"it has restarted beside both": {func(s story) {
			s.RunFor(2 * time.Minute)
			s.Play(colleague, scenario.Kill, scenario.Start)
			s.RunFor(15 * time.Second)
		}, true},
		"a low one has been charged": {func(s story) {
			s.warn(10*time.Minute, backup)
			if s.RunFor(30 * time.Second); s.Node(colleague).Evict(1000) {
				s.T.Error("it gave way beside a low partner")
			}
			s.Node(backup).SetBattery(s.Clock(backup), core.NoBattery)
			s.RunFor(30 * time.Second)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := beginWithThird(t)
			if c.before(s); s.Node(colleague).Evict(1000) != c.givesWay {
				t.Errorf("it gave way: %v", !c.givesWay)
			}
			s.RunFor(time.Second) // the node reports the eviction at its next step
		})
	}
}

// Bug 854.
func TestAThirdThatGaveWayDoesNotStandInForADeadPartner(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", unwritten(crew(6, 60_000)))
	s.RunFor(time.Minute)
	s.Expect(s.Write(owner, owner, note, 60_000), record.Saved)
	others := []int{1, 2, 3, 4, 5}
	s.Within(2*time.Minute, "it has four holders", func() bool { return s.backupsOn(others...) == 3 })
	s.RunFor(10 * time.Second)
	for _, device := range others {
		s.Node(device).Evict(1000)
	}
	if s.backupsOn(others...) != 1 {
		t.Fatal("the third did not give way")
	}
	partner := slices.IndexFunc(others, func(device int) bool { return s.backupsOn(device) == 1 })
	s.Play(others[partner], scenario.Kill)
	others = slices.Delete(others, partner, partner+1)
	s.Within(time.Minute, "it is on two running devices", func() bool { return s.backupsOn(others...) >= 1 })
	s.End()
}

// Bug 1002.
func TestAHandoverCountsNoDeviceThatIsLow(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(3, 20_000))
	to := []item.DeviceID{item.IDOf(s.Status(colleague).Device)}
	isSafe := func() bool { return s.Node(owner).Handover(s.Clock(owner), to).Left == 0 }
	s.warn(3*time.Minute, colleague)
	if s.RunUntil(time.Minute, isSafe) || s.Node(owner).Holdup().Leaving != 1 {
		t.Fatalf("beside a low device alone, the holdup is %+v", s.Node(owner).Holdup())
	}
	s.Node(colleague).SetBattery(s.Clock(colleague), core.NoBattery)
	s.Within(time.Minute, "it is safe once that has been charged", isSafe)
	s.End()
}

// Bug 1003.
func TestALowBatteryHasTheRoomOfARepair(t *testing.T) {
	t.Parallel()
	for name, fill := range map[string]func(sc *scenario.Scenario) (kept string){
		"backups": func(sc *scenario.Scenario) string {
			addItems(sc, colleague, "maps/", 11, 100_000)
			addItems(sc, newcomer, "plans/", 11, 100_000)
			return ""
		},
		"a keep": func(sc *scenario.Scenario) string {
			addItems(sc, 4, "maps/", 15, 100_000)
			return "maps/"
		},
	} {
		t.Run(name, func(t *testing.T) {
			sc := crew(2, 150_000, 150_000)
			sc.CopyBudgetBytes = 2_000_000
			addCrew(sc, 2, hill)
			addCrew(sc, 2, hill.Add(mobility.Point{X: 80}))
			kept := fill(sc)
			s := beginUnder(t, "lru", sc)
			if kept != "" {
				for _, device := range []int{colleague, newcomer} {
					lacks := s.keep(device, kept)
					s.Within(2*time.Minute, "the keep is met", func() bool { return lacks() == 0 })
				}
			}
			s.walk(camp, colleague, newcomer)
			before := s.backupsOn(colleague, newcomer)
			s.warn(10*time.Minute, owner, backup)
			s.Within(time.Minute, "both with charge have each", func() bool { return s.backupsOn(colleague, newcomer) == before+4 })
			if s.RunFor(11 * time.Minute); s.backupsOn(colleague, newcomer) != before+4 {
				t.Error("an audit has released them again")
			}
			s.End()
		})
	}
}

// Bug 1004.
func TestADisplacedVersionIsHandedOverLikeAnyOther(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(s story, device int){
		"a low battery": func(s story, device int) { s.warn(10*time.Minute, device) },
		"a stop":        func(s story, device int) { s.Node(device).SwitchOffIn(s.Clock(device), 5*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			staying := []int{3, 4}
			sc := crew(3, 3000)
			addCrew(sc, 2, harbour)
			s := beginUnder(t, "lru", sc)
			first := s.Get(owner, note).Version
			s.walk(hill, backup)
			s.Play(owner, scenario.Kill, scenario.Wipe)
			s.Play(colleague, scenario.Kill, scenario.Wipe, scenario.Start)
			s.Play(owner, scenario.Start)
			s.RunFor(10 * time.Second)
			s.Expect(s.Write(owner, owner, note, 3000), record.Saved)
			s.walk(camp, backup)
			s.Within(time.Minute, "two keep the displaced version", func() bool { return len(s.keepers(first)) >= 2 })
			s.walk(camp, staying...)
			for device := range 3 {
				end(s, device)
			}
			s.Within(5*time.Second, "both who stay keep it", func() bool {
				keepers := s.keepers(first)
				return len(keepers) > 2 && keepers[len(keepers)-2] == staying[0]
			})
			if s.RunFor(time.Minute); s.airOver(2 * time.Minute)["data"] > 0 {
				t.Error("it is still being sent")
			}
			s.End()
		})
	}
}

func TestAStopWaitsForAHandoverThatCannotBeginYet(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(3, 5000))
	s.Play(backup, scenario.Kill)
	s.Play(owner, scenario.Kill, scenario.Start)
	s.Within(5*time.Second, "it has a neighbour", func() bool { return len(s.Status(owner).Neighbours) > 0 })
	s.Node(owner).SwitchOffIn(s.Clock(owner), 10*time.Second)
	if s.Within(10*time.Second, "it has handed over", s.Node(owner).HandedOver); s.backupsOn(colleague) != 1 {
		t.Error("it stopped with the version on no running device")
	}
	s.End()
}

// Bug 1250.
func TestALowHolderDoesNotWaitForOneThatHasRestarted(t *testing.T) {
	t.Parallel()
	const last = 4
	for _, cast := range [][2]int{{colleague, newcomer}, {newcomer, colleague}} { // their IDs decide who leads
		low, restarted := cast[0], cast[1]
		sc := crew(4, 20_000)
		addCrew(sc, 1, hill)
		s := beginUnder(t, "lru", sc)
		s.warn(time.Minute, owner, backup)
		s.Within(time.Minute, "both with charge have it", func() bool { return s.backupsOn(low, restarted) == 2 })
		s.Play(owner, scenario.Kill)
		s.Play(backup, scenario.Kill)
		s.RunFor(2 * time.Minute) // the notes reach the disk
		s.Play(restarted, scenario.Kill, scenario.Start)
		s.walk(camp, last)
		s.warn(10*time.Minute, low)
		s.Within(time.Minute, "the last has it", func() bool { return s.backupsOn(last) == 1 })
		s.End()
	}
}

// Bug 1251.
func TestALowBatteryCountsAThirdOnlyForSoundBytes(t *testing.T) {
	t.Parallel()
	const notes = 200 // so many that no scrub comes first
	for name, large := range map[string]bool{"small": false, "large": true} {
		t.Run(name, func(t *testing.T) {
			s, photo := begin(t, addNotes(crew(3, 200_000), notes, 50)), noise.Bytes(900_000)
			if large {
				s.walk(hill, colleague)
				s.saveLarge(photo)
				s.walk(camp, colleague)
				s.expectLarge(photo, colleague)
			}
			s.Within(5*time.Minute, "each has a third", func() bool { return s.backupsOn(colleague) > notes })
			s.RunFor(2 * time.Minute)
			files, _ := store.BodyFiles(s.Disk(colleague))
			s.Spoil(colleague, slices.MaxFunc(files, func(a, b store.BodyFile) int { return a.Bytes - b.Bytes }).Name, false)
			s.warn(20*time.Second, owner, backup)
			s.RunFor(20 * time.Second)
			s.Play(owner, scenario.Kill)
			s.Play(backup, scenario.Kill)
			if s.Expect(s.Get(colleague, note), record.OK); large {
				s.expectLarge(photo, colleague)
			}
		})
	}
}

// Bug 1253.
func TestALowBackupDoesNotWaitForAnOwnerThatHearsNobodyElse(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ left, within time.Duration }{"a low battery": {10 * time.Minute, time.Minute}, "a stop": {5 * time.Second, 5 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			s := beginUnder(t, "lru", crew(3, 20_000))
			s.Place(backup, mobility.Point{X: 100})
			s.Place(colleague, mobility.Point{X: 200})
			s.RunFor(time.Minute)
			s.Node(backup).SwitchOffIn(s.Clock(backup), c.left)
			s.Within(c.within, "the colleague has it", func() bool { return s.backupsOn(colleague) == 1 })
			s.End()
		})
	}
}
