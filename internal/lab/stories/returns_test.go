package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
)

func TestADeviceReturnsAfterAWeekWithANoteThatWasDeleted(t *testing.T) {
	t.Parallel()
	const week = 7 * 24 * time.Hour
	s := begin(t, crew(4, 5000))
	s.Get(colleague, note)
	exported, age, ok := s.Node(colleague).Export(s.Clock(colleague), s.Owner(note), s.Items[note].Name)
	if !ok {
		t.Fatal("the colleague has kept no copy")
	}
	s.Play(colleague, scenario.Kill)
	deletion := s.Expect(s.Delete(owner, owner, note), record.Saved)
	s.RunFor(10 * time.Second)

	// The week passes with every device switched off. The owner does not come back.
	for device := range s.Devices() {
		s.Play(device, scenario.Kill)
		s.setClock(device, week)
	}
	s.Play(backup, scenario.Start)
	s.Play(newcomer, scenario.Start)
	s.RunFor(10 * time.Second)

	// From its first moment, no way of asking gets the note from the device that returns.
	s.Play(colleague, scenario.Start)
	for stranger := 100; stranger < 200; stranger++ {
		for _, ask := range []core.ReadRequest{{}, {HasFloor: true}, {OlderOK: true}, {OlderOK: true, HasFloor: true}} {
			read := s.Read(stranger, colleague, note)
			ask.Owner, ask.Name = read.ReadRequest.Owner, read.ReadRequest.Name
			read.ReadRequest, read.Unrecorded = ask, ask.OlderOK
			s.Expect(read, record.CatchingUp, record.Deleted)
		}
	}

	// Nor does an export from before the deletion bring it back.
	if fresh, err := s.Node(colleague).Import(s.Clock(colleague), exported.Bytes, age); fresh || err != nil {
		t.Errorf("the import was fresh: %v, %v", fresh, err)
	}
	for _, device := range []int{backup, colleague, newcomer} {
		if got := s.Expect(s.Read(device, device, note), record.Deleted); got.Version != deletion.Version {
			t.Errorf("device %d knows of deletion %d, not %d", device, got.Version, deletion.Version)
		}
	}
	if holders := s.Holders(note, uint64(exported.Version)); len(holders) > 0 {
		t.Errorf("the note's bytes still lie on devices %v", holders)
	}
	s.EndTogether()
}

func TestANewDeviceJoinsWithNothing(t *testing.T) {
	t.Parallel()
	const edited, deleted, untouched, its = 0, 1, 2, 3
	sc := crew(4, 5000, 5000, 200_000, 5000)
	sc.Items[its].Owner, sc.Items[its].Exists = newcomer, false
	s := begin(t, sc)
	s.Play(newcomer, scenario.Kill, scenario.Wipe)
	write := s.Save(owner, edited)
	s.Expect(s.Delete(owner, owner, deleted), record.Saved)

	// Its very first read waits for the catalog, and is answered.
	s.Play(newcomer, scenario.Start)
	s.expectToRead(write, newcomer)
	s.Expect(s.Read(newcomer, newcomer, deleted), record.Deleted)
	s.Get(newcomer, untouched)
	s.expectToRead(s.Save(newcomer, its), owner, backup, colleague)
	s.EndTogether()
}

// A commit has room to name only so many of its owner's earlier runs. The backup must do what it would do if there were room.
func TestABackupReturnsAfterItsOwnerHasWrittenInManyRuns(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.Save(owner, note)
	s.walk(hill, backup)
	for range item.MaxAncestors + 2 {
		s.Play(owner, scenario.Kill, scenario.Start)
		s.Save(owner, note)
	}
	s.Expect(s.Delete(owner, owner, note), record.Saved)
	s.walk(camp, backup)
	if kept := s.Status(backup).Displaced; len(kept) > 0 {
		t.Errorf("%v is kept, though its owner had seen it", kept)
	}
	if s.risks(backup, "without having seen") {
		t.Errorf("the backup takes it for displaced: %q", s.Status(backup).Risks)
	}
	s.EndTogether()
}
