package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/noise"
)

// Bug 1418.
func TestAQueuedWriteOfAnOwnerInMemoryIsFlaggedUntilTwoDisksHaveIt(t *testing.T) {
	t.Parallel()
	s := beginInMemory(t, crew(3, 3000))
	s.walk(hill, colleague)
	write := s.Write(owner, owner, note, 3000)
	write.Queue = true
	s.Expect(write, record.Unconfirmed)
	s.RunFor(10 * time.Second)
	flags := func() [3]bool {
		return [...]bool{
			s.Node(owner).List(s.Clock(owner), core.Query{}).Items[0].OneHolder, s.Node(owner).WithoutBackup() == 1,
			slices.ContainsFunc(s.Status(owner).Risks, func(risk string) bool { return strings.Contains(risk, "two disks: 1") }),
		}
	}
	if flags() != [...]bool{true, true, true} {
		t.Errorf("beside one disk, the listing, a restore and status flag it: %v", flags())
	}
	s.walk(camp, colleague)
	s.Within(time.Minute, "the flags are gone", func() bool { return flags() == [3]bool{} })
}

// Bug 1419. The chunks are put back, as a crash does with removals that were not yet synced.
func TestChunksOfADeletedBodyThatACrashBringsBackGoWithinTheMinute(t *testing.T) {
	t.Run("a reader", func(t *testing.T) { bringChunksBack(t, 5) })
	t.Run("the owner", func(t *testing.T) { bringChunksBack(t, owner) })
}

func bringChunksBack(t *testing.T, reader int) {
	s, body := largeCrew(t, 6), noise.Bytes(largeBytes)
	s.saveLarge(body)
	s.expectLarge(body, reader)
	s.RunFor(45 * time.Second)
	before := s.Disk(reader).Copy()
	s.Expect(s.Delete(owner, owner, largeItem), record.Saved)
	s.Expect(s.Write(owner, owner, largeItem, 1), record.Saved)
	s.RunFor(15 * time.Second)
	s.Play(reader, scenario.Kill)
	files, _ := before.List()
	for _, file := range files {
		if data, _ := before.ReadFile(file.Name); strings.Contains(file.Name, "_") && file.Size > 20_000 {
			_ = s.Disk(reader).WriteFile(file.Name, data) // the next check tells
		}
	}
	if s.Play(reader, scenario.Start); s.chunkBytes(reader) == 0 {
		t.Fatal("no chunk is back")
	}
	if s.RunFor(time.Minute); s.chunkBytes(reader) > 0 {
		t.Error("chunks are left after a minute")
	}
	s.End()
}

// Bug 1421. Another program takes every block that is free.
func TestAQueuedWriteIsSavedOnACardThatIsKeptFull(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(2, 20_000))
	s.walk(hill, backup)
	s.RunFor(time.Minute)
	write := s.Write(owner, owner, note, 20_000)
	write.Queue = true
	s.RunFor(10 * time.Second)
	before := s.knows(backup, note)
	isSaved := func() bool { return s.knows(backup, note) > before }
	s.Play(owner, scenario.DiskFull)
	s.walk(camp, backup)
	if s.RunFor(time.Minute); !isSaved() {
		knownbug.Expect(t, 1421, "^the write still waits$").Error("the write still waits")
	}
	s.Play(owner, scenario.DiskOK)
	s.Within(time.Minute, "it is saved", isSaved)
}

// Bug 1422.
func TestAHandoverInDoubtSaysSoAndEndsWithTheNews(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(4, 3000, 3000))
	s.walk(hill, backup, newcomer)
	s.expectToRead(s.Save(owner, note), colleague)
	s.Play(colleague, scenario.Kill, scenario.Start) // or every beacon would carry a reminder, and be dropped
	s.Drop = func(frame medium.Delivery, _ int) bool {
		return frame.From == colleague && (s.bringsNews(frame) || s.carriesKind(frame, wire.Custody) || s.carriesKind(frame, wire.Found))
	}
	s.Place(colleague, beside(hill, colleague))
	s.RunFor(70 * time.Second)
	isSafe := s.handsOverTo(backup, newcomer)
	if isSafe() || s.Node(backup).Holdup().Doubted == 0 {
		t.Errorf("it is held up by %+v", s.Node(backup).Holdup())
	}
	s.Drop = nil
	s.Within(2*time.Minute, "the handover is safe", isSafe)
}
