package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

// After a disk is lost nearby, backups move off a burdened member, and that can fill the air for minutes.

const moveReader, movedMaps = 4, 150

// beginMoves returns once such moves are under way, with so many notes that the reader lacks.
func beginMoves(t *testing.T, count int) (s story, notes []int) {
	const wiped, writer = 7, 9
	sc := crew(0)
	addCrew(sc, 10, camp)
	addMaps(sc, owner, movedMaps)
	notes = addItems(sc, writer, "notes/", count, 4000)
	s = beginUnder(t, "lru", sc) // so that nothing is fetched ahead
	s.Play(wiped, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(15 * time.Second)
	return s, notes
}

func TestReadsDoNotWaitForBackupsThatAreOnlyMoved(t *testing.T) {
	s, notes := beginMoves(t, 4)
	for _, item := range notes {
		before := s.Counters()["backups_made"]
		s.Get(moveReader, item)
		if s.RunFor(5 * time.Second); s.Counters()["backups_made"] == before {
			t.Fatal("no backups are being moved")
		}
	}
	s.End()
}

func TestEndlessReadsLeaveMovedBackupsTheirShare(t *testing.T) {
	moved := func(reading bool) uint64 {
		s, _ := beginMoves(t, 0)
		before := s.Counters()["backups_made"]
		for item := range movedMaps {
			if reading {
				s.Read(moveReader+item%2, moveReader+item%2, item)
			}
			s.RunFor(250 * time.Millisecond) // far more than the air carries
		}
		return s.Counters()["backups_made"] - before
	}
	alone, beside := moved(false), moved(true)
	t.Logf("%d backups were moved beside the reads, and %d without them", beside, alone)
	if alone == 0 || beside < alone/3 {
		t.Error("the reads took over two thirds of the moves' air")
	}
}
