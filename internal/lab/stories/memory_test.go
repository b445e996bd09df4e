package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
)

func beginInMemory(t *testing.T, sc *scenario.Scenario) story {
	s := story{simtest.Start(t, unwritten(sc), sim.Options{Policy: "lru", InMemory: []int{owner}})}
	s.RunFor(30 * time.Second)
	return s
}

// Bug 1202.
func TestAnOwnerInMemorySavesOnTwoOthers(t *testing.T) {
	t.Parallel()
	s := beginInMemory(t, crew(3, 300, 60_000))
	for _, n := range []int{0, 1, 0, 1} {
		saved := s.Expect(s.Write(owner, owner, n, 200), record.Saved)
		if holders := s.Holders(n, saved.Version); len(holders) != 3 {
			t.Errorf("item %d was called saved on %v", n, holders)
		}
	}
	if s.RunFor(6 * time.Minute); s.Node(backup).Evict(1000) || s.Node(colleague).Evict(1000) || s.backupsOn(backup, colleague) != 4 {
		t.Error("one of the two disks has given way")
	}
	s.Expect(s.Delete(owner, owner, note), record.Saved)
	s.End()
}

// Bug 1202.
func TestAnOwnerInMemoryIsUnconfirmedBesideOneDisk(t *testing.T) {
	t.Parallel()
	for _, queued := range []bool{false, true} {
		s := beginInMemory(t, crew(3, 3000))
		s.walk(hill, colleague)
		write := s.Write(owner, owner, note, 3000)
		write.Queue = queued
		s.Expect(write, record.Unconfirmed)
		s.RunFor(5 * time.Second)
		s.Expect(s.Repeat(write), record.Unconfirmed)
		s.walk(camp, colleague)
		s.expectToRead(s.Expect(s.Repeat(write), record.Saved), backup, colleague)
		s.End()
	}
}

// Bug 1121.
func TestABatteryThatRunsDownOnItsChargerIsLow(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(2))
	for _, c := range []struct {
		percent int
		low     bool
	}{{40, false}, {39, false}, {4, true}, {4, true}, {5, false}, {5, false}} {
		s.Node(owner).SetBattery(s.Clock(owner), core.Battery{Percent: c.percent, Left: -1, Charging: true})
		if s.Status(owner).BatteryLow != c.low {
			t.Errorf("at %d%% it is low: %v", c.percent, !c.low)
		}
	}
}
