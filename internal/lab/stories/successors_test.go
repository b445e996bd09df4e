package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/noise"
)

// These stories follow a version beyond the end of its first holders.

func (s story) handOverTo(stays int, leaving ...int) {
	s.T.Helper()
	for _, device := range leaving {
		s.Within(time.Minute, "it is safe to switch off", func() bool {
			return s.Node(device).Handover(s.Clock(device), []item.DeviceID{s.Identities[stays].DeviceID}).Left == 0
		})
	}
}

func TestAHandedOverCopyThatIsCountedOnBecomesABackup(t *testing.T) { // bug 1303
	t.Parallel()
	const late = newcomer + 1
	s := beginUnder(t, "lru", crew(5, 60_000))
	s.walk(hill, newcomer, late)
	s.Node(colleague).Handover(s.Clock(colleague), nil) // so it is no third
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	s.walk(hill, colleague)
	s.walk(harbour, late)
	s.handOverTo(newcomer, colleague)
	s.Play(colleague, scenario.Kill)
	s.warn(3*time.Minute, owner, backup)
	s.walk(camp, newcomer)
	s.RunFor(2 * time.Minute)
	s.Play(owner, scenario.Kill)
	s.Play(backup, scenario.Kill)
	s.walk(camp, late)
	s.warn(3*time.Minute, newcomer)
	s.Within(time.Minute, "the one with charge has it", func() bool { return s.backupsOn(late) == 1 })
	s.End()
}

func TestWhatIsSavedAfterAHandoverIsHandedOverAtAStop(t *testing.T) { // bug 1304
	t.Parallel()
	s := beginUnder(t, "lru", crew(3, 3000))
	s.handOverTo(colleague, owner, backup)
	s.walk(hill, colleague)
	edit := s.Save(owner, note)
	s.walk(camp, colleague)
	s.Node(owner).SwitchOffIn(s.Clock(owner), 20*time.Second)
	s.Within(20*time.Second, "the one that stays has it", func() bool { return slices.Contains(s.pinsOn(note, colleague), edit.Version) })
	s.End()
}

func TestABackupChecksItsBytesOnceItsPartnerIsLow(t *testing.T) { // bug 1305
	t.Parallel()
	const notes = 200 // so many that no scrub comes first
	s, photo := begin(t, addNotes(crew(4, 1000), notes, 50)), noise.Bytes(400_000)
	s.RunFor(time.Minute)
	s.walk(hill, colleague, newcomer)
	s.saveLarge(photo)
	files, _ := s.chunkFiles(backup)
	s.Spoil(backup, files[0].Name, false)
	s.walk(camp, colleague, newcomer)
	s.warn(25*time.Second, owner)
	s.RunFor(25 * time.Second)
	s.Play(owner, scenario.Kill)
	s.walk(harbour, backup)
	s.expectLarge(photo, backup)
	s.End()
}

func TestAHolderThatKeptTheVersionBeforeReadsALargeEditFromMemory(t *testing.T) { // bug 1306
	t.Parallel()
	sc := crew(3, 1000)
	addCrew(sc, 1, hill)
	s, next := beginInMemory(t, sc), otherPhoto(600_000)
	s.saveLarge(noise.Bytes(600_000))
	s.walk(harbour, colleague)
	s.walk(camp, newcomer)
	s.saveLarge(next)
	s.Play(owner, scenario.Kill)
	s.walk(camp, colleague)
	s.RunFor(time.Minute)
	s.expectLarge(next, colleague)
	s.walk(harbour, colleague)
	s.expectLarge(next, colleague)
	s.End()
}
