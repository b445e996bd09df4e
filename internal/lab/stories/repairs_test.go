package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

const mapBytes = 200_000

// addMaps gives a device so many more maps, and returns the number of the first.
func addMaps(sc *scenario.Scenario, device, count int) (first int) {
	first = len(sc.Items)
	for n := range count {
		sc.Items = append(sc.Items, scenario.Item{Owner: device, Name: fmt.Sprint("maps/", first+n), Bytes: mapBytes, Exists: true})
	}
	return first
}

// onTwoDevices reports whether each of the owner's first so many items lies on another device too.
func (s story) onTwoDevices(items int) bool {
	for n := range items {
		if len(s.Holders(n, slices.Max(s.Holds(owner, n)))) < 2 {
			return false
		}
	}
	return true
}

func TestACopyBecomesTheBackupWithoutATransfer(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(4, mapBytes, mapBytes))
	s.Get(newcomer, 0)
	s.Get(newcomer, 1)
	s.RunFor(5 * time.Second)
	sent := s.Status(owner).Counters["sent_whole_bytes"]

	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(20*time.Second, "the copies are backups", func() bool {
		return s.Status(owner).Counters["backups_made"] == 2 && s.backupsOn(colleague, newcomer) >= 2
	})
	if more := s.Status(owner).Counters["sent_whole_bytes"] - sent; more > 0 {
		t.Errorf("the owner sent %d bytes that a neighbour had already", more)
	}
	s.EndTogether()
}

// Three pairs share the air with the survivor but cannot hear it. Left alone, they would take three quarters of it.
func TestCrewsOutOfEarshotGiveWayToARepair(t *testing.T) {
	t.Parallel()
	const maps, mapsPerPair = 25, 28
	sc := crew(2)
	addMaps(sc, owner, maps)
	var readers, firsts []int
	for _, side := range []mobility.Point{{X: 1}, {X: -0.5, Y: 0.87}, {X: -0.5, Y: -0.87}} {
		first := len(sc.Movement)
		for _, metres := range []float64{100, 190, 195, 205} { // a go-between, a holder, its backup and a reader
			sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: side.X * metres, Y: side.Y * metres})...)
		}
		readers, firsts = append(readers, first+3), append(firsts, addMaps(sc, first+1, mapsPerPair))
	}
	s := beginUnder(t, "lru", sc)
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	for second := 0; !s.onTwoDevices(maps); second++ {
		if second == 40 {
			t.Fatal("after 40 s, a repair that needs 25 s of the channel has not ended")
		}
		for n, reader := range readers {
			s.ReadPatiently(reader, firsts[n]+second%mapsPerPair)
		}
		s.RunFor(time.Second)
	}
	s.EndTogether()
}

func TestANoteIsSavedDuringALongRepair(t *testing.T) {
	t.Parallel()
	sc := crew(4, 2000)
	sc.Items[note].Owner = newcomer
	addMaps(sc, owner, 28)
	s := beginUnder(t, "lru", sc)
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	for range 10 {
		s.RunFor(2 * time.Second)
		s.Expect(s.Write(newcomer, newcomer, note, 2000), record.Saved)
	}
	s.EndTogether()
}

func TestADeviceWithEverybodysBackupsIsWiped(t *testing.T) {
	t.Parallel()
	const hub, mapsEach = backup, 22
	sc := crew(0)
	for _, x := range []float64{-10, 0, 10, 60, 65} {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: x})...)
	}
	addMaps(sc, owner, mapsEach)
	addMaps(sc, colleague, mapsEach)
	s := begin(t, sc)
	if backups := s.Status(hub).Backups; backups != 2*mapsEach {
		t.Fatalf("the story needs a crowded device, and this one has %d backups", backups)
	}
	s.RunFor(2 * time.Minute)
	s.Play(hub, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(time.Minute, "every map has a backup again", func() bool {
		backups := 0
		for device := range s.Devices() {
			backups += s.Status(device).Backups
		}
		return backups >= 2*mapsEach
	})
	s.EndTogether()
}

// Its owner is out of range when it happens, and never again comes closer than three hops.
// Of two items, only the one that was saved after the snapshot needs a new backup.
func TestABackupIsRolledBackFarAway(t *testing.T) {
	t.Parallel()
	for _, rolledBack := range []bool{true, false} {
		const farBackup, near, middle = backup, colleague, newcomer
		s := beginUnder(t, "lru", crew(4, 5000, 5000))
		s.walk(harbour, near, middle)
		s.Play(farBackup, scenario.Kill, scenario.Snapshot, scenario.Start)
		s.RunFor(20 * time.Second)
		saved := s.Save(owner, note)
		s.walk(harbour, farBackup)
		if s.Play(farBackup, scenario.Kill); rolledBack {
			s.Play(farBackup, scenario.Rollback)
		}
		s.Play(farBackup, scenario.Start)
		s.RunFor(5 * time.Minute)

		for hops, device := range []int{farBackup, middle, near, owner} {
			s.Place(device, harbour.Add(mobility.Point{X: 100 * float64(hops)}))
		}
		s.RunFor(time.Minute)
		if made := s.Counters()["backups_made"]; made > 1 || (made == 1) != rolledBack {
			t.Errorf("rolled back: %v; new backups: %v; holders: %v", rolledBack, made, s.Holders(note, saved.Version))
		}
		s.EndTogether()
	}
}

// The owner must fetch the note before it writes, for the note names the keys that led to it.
func TestAWipedOwnerKnowsARepeatWhileRepairsFillTheAir(t *testing.T) {
	t.Parallel()
	sc := crew(4, 200)
	sc.Items[note].Exists = false // so that its backup is not on the device that has the maps'
	addMaps(sc, owner, 32)
	s := beginUnder(t, "lru", sc)
	first := s.Save(owner, note)
	latest := s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(3 * time.Second)
	s.Expect(s.Repeat(first), record.Unconfirmed)
	s.expectToRead(latest, owner, backup)
	s.EndTogether()
}

// A pair shares the air with the survivor but cannot hear it. Left alone, its writes would take half of it.
func TestLargeWritesOutOfEarshotWaitForAPressedRepair(t *testing.T) {
	t.Parallel()
	const maps, writer = 30, 3
	sc := crew(2)
	addMaps(sc, owner, maps)
	for _, x := range []float64{100, 195, 205} { // a go-between, a writer and its backup
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: x})...)
	}
	first := addMaps(sc, writer, 4)
	s := beginUnder(t, "lru", sc)
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	for second := 0; !s.onTwoDevices(maps); second++ {
		if second == 42 {
			t.Fatal("after 42 s, a repair that needs 30 s of the channel has not ended")
		}
		s.Write(writer, writer, first+second%4, mapBytes)
		s.RunFor(time.Second)
	}
	s.RunFor(30 * time.Second)
	s.EndTogether()
}

// The repairs hush all fetching, and this map's turn comes last.
func TestAWipedOwnerKnowsARepeatWhileItsItemsAreRepaired(t *testing.T) {
	t.Parallel()
	sc := crew(2, mapBytes+1000)
	addMaps(sc, owner, 25)
	s := begin(t, sc)
	first := s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(8 * time.Second)
	if repeat := s.Expect(s.Repeat(first), record.Saved); repeat.Version != first.Version {
		t.Errorf("the write was saved as version %d, and again as %d", first.Version, repeat.Version)
	}
	s.EndTogether()
}
