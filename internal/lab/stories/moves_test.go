package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

// After a disk is lost nearby, backups move off a burdened member, and that can fill the air for minutes.
func TestReadsDoNotWaitForBackupsThatAreOnlyMoved(t *testing.T) {
	const maps = 150
	sc := crew(0)
	members := addCrew(sc, 10, camp)
	addMaps(sc, owner, maps)
	wiped, reader, writer := members[7], members[4], members[9]
	notes := addItems(sc, writer, "notes/", 4, 4000)
	s := beginUnder(t, "lru", sc) // so that only a read fetches a note
	s.Play(wiped, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(15 * time.Second)
	for _, item := range notes {
		before := s.Counters()["backups_made"]
		s.Get(reader, item)
		if s.RunFor(5 * time.Second); s.Counters()["backups_made"] == before {
			t.Fatal("no backups are being moved")
		}
	}
	s.End()
}
