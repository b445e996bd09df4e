package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

// readBesideRepair reports whether a neighbour's note can be read while so many maps are repaired.
func readBesideRepair(t *testing.T, maps int) bool {
	t.Parallel()
	longtest.Slow(t)
	const writer, reader = 5, 2
	sc := crew(6)
	addItems(sc, owner, "maps/", maps, 100_000)
	hazard := addItems(sc, writer, "hazards/", 1, 4000)[0]
	s := beginUnder(t, "lru", sc)
	t.Cleanup(s.Close)
	s.loseBackup()
	s.RunFor(2 * time.Second)
	read := s.Await(s.Read(reader, reader, hazard))
	s.Within(50*time.Second, "the maps are repaired", func() bool { return s.singles(owner) == 0 })
	return read.Outcome == record.OK
}

// Bug 1462. The repair needs a quarter of its minute.
func TestAShortRepairLetsANeighboursNoteBeRead(t *testing.T) {
	if !readBesideRepair(t, 30) {
		t.Error("the note is refused")
	}
}

func TestALongRepairLetsANeighboursNoteBeRead(t *testing.T) {
	if !readBesideRepair(t, 70) {
		knownbug.Expect(t, 1462, "^the note is refused$").Error("the note is refused")
	}
}

func TestALongRepairLetsPhotosBeSaved(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const writer, bytes = 5, 200_000
	sc := crew(6)
	addItems(sc, owner, "maps/", 95, 100_000)
	photo := addItems(sc, writer, "photos/", 1, bytes)[0]
	s := beginUnder(t, "lru", sc)
	t.Cleanup(s.Close)
	s.loseBackup()
	judge := knownbug.Expect(t, 1462, "^the photo is not-saved: channel-busy$")
	for range 12 {
		s.RunFor(2 * time.Second)
		if write := s.Await(s.Write(writer, writer, photo, bytes)); write.Outcome != record.Saved {
			judge.Errorf("the photo is %v: %v", write.Outcome, write.WriteResult.Reason)
			break
		}
	}
	s.Within(time.Minute, "the maps are repaired", func() bool { return s.singles(owner) == 0 })
}
