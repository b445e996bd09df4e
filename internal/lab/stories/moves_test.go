package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
)

// Backups move off a member whose battery is low, and that can fill the air for minutes.

const moveReader, movedMaps = 4, 150

// beginMoves returns once such moves are under way, with so many notes that the reader lacks.
func beginMoves(t *testing.T, count, bitsPerS int) (s story, notes []int) {
	const writer = 9
	sc := crew(0)
	sc.Radio.BitsPerS = bitsPerS
	addCrew(sc, 10, camp)
	addMaps(sc, owner, movedMaps)
	notes = addItems(sc, writer, "notes/", count, 4000)
	s = beginUnder(t, "lru", sc) // so that nothing is fetched ahead
	s.warn(10*time.Minute, owner)
	s.RunFor(15 * time.Second)
	return s, notes
}

func TestReadsDoNotWaitForBackupsThatAreOnlyMoved(t *testing.T) {
	t.Parallel()
	s, notes := beginMoves(t, 4, 2_000_000)
	for _, item := range notes {
		before := s.Counters()["thirds_made"]
		s.Get(moveReader, item)
		if s.RunFor(5 * time.Second); s.Counters()["thirds_made"] == before {
			t.Fatal("no backups are being moved")
		}
	}
	s.End()
}

// Bug 1452. A period of this channel lasts 2 s, so a read cannot wait for one in four.
func TestReadsOnASlowChannelDoNotWaitForMoves(t *testing.T) {
	t.Parallel()
	s, notes := beginMoves(t, 12, 400_000)
	before, refused := s.Counters()["thirds_made"], 0
	for _, item := range notes {
		if s.Await(s.Read(moveReader, moveReader, item)).Outcome != record.OK {
			refused++
		}
		s.RunFor(time.Second)
	}
	if refused > 1 { // a lost beacon starts precautions, which rightly go first for some seconds
		t.Errorf("%d of %d reads were refused", refused, len(notes))
	}
	if s.Counters()["thirds_made"] == before {
		t.Fatal("no backups are being moved")
	}
}
