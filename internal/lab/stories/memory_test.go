package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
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

// Bug 1243.
func TestAnUnconfirmedEditFromMemoryLeavesTheSavedVersionItsDisk(t *testing.T) {
	t.Parallel()
	const opAccept = 2
	for name, then := range map[string]func(story, *sim.Call){
		"it is placed":   func(s story, _ *sim.Call) { s.Drop = nil },
		"it is read":     func(s story, edit *sim.Call) { s.expectToRead(edit, colleague) },
		"another has it": func(s story, _ *sim.Call) { s.walk(camp, newcomer) },
	} {
		t.Run(name, func(t *testing.T) {
			sc := crew(3, 50_000)
			addCrew(sc, 1, hill)
			s := beginInMemory(t, sc)
			saved := s.Expect(s.Write(owner, owner, note, 50_000), record.Saved)
			s.Drop = func(frame medium.Delivery, _ int) bool {
				return frame.From == colleague && s.carries(frame.Bytes, opAccept)
			}
			s.walk(harbour, colleague)
			edit := s.Expect(s.Edit(owner, note), record.Unconfirmed)
			s.walk(camp, colleague)
			s.RunFor(6 * time.Minute) // in which they compare
			if s.Node(colleague).Evict(1000); len(s.Holds(colleague, note)) == 0 {
				t.Fatal("the saved version has gone while its successor is on one disk")
			}
			then(s, edit)
			s.Within(time.Minute, "the edit has taken its place", func() bool { return !slices.Contains(s.Holds(colleague, note), saved.Version) })
			s.RunFor(30 * time.Second)
			s.Expect(s.Repeat(edit), record.Saved)
			s.End()
		})
	}
}

// Bug 1244.
func TestAnOwnerInMemorySavesOnALowDeviceIfThereIsNoOther(t *testing.T) {
	t.Parallel()
	s := beginInMemory(t, crew(3, 3000))
	s.warn(10*time.Minute, colleague)
	s.RunFor(10 * time.Second)
	s.Expect(s.Write(owner, owner, note, 3000), record.Saved)
	s.End()
}

// Bug 1244.
func TestAnOwnerInMemorySavesBehindOneLink(t *testing.T) {
	t.Parallel()
	const van = 1
	sc := crew(1, 3000)
	sc.Specials = []scenario.Special{{Device: owner, CopyBudgetBytes: core.DefaultBudgetBytes, NoRadio: true}}
	addSite(sc, 1, 2, 10)
	sc.Links = []scenario.Link{satellite(van, owner)}
	s := beginInMemory(t, sc)
	for range 2 {
		write := s.Write(owner, owner, note, 3000)
		write.WriteRequest.Wait = 10 * time.Second
		s.Expect(write, record.Saved)
	}
	s.End()
}
