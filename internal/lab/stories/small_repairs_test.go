package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

// The notes are 1.5 MB with their commits, which is a few seconds of the air. What takes the time is a handshake for each.
func TestThousandsOfSmallNotesAreRepairedWithTimeToSpare(t *testing.T) {
	const notes = 3000
	s := begin(t, addNotes(crew(2), notes, 200))
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(50*time.Second, "every note has a backup again", func() bool { return s.Status(backup).Backups == notes })
}
