package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

// withNotes gives the owner of a crew so many notes of 5 KB.
func withNotes(devices, notes int) *scenario.Scenario {
	sc := crew(devices)
	for n := range notes {
		sc.Items = append(sc.Items, scenario.Item{Owner: owner, Name: fmt.Sprint("notes/", n), Bytes: 5000, Exists: true})
	}
	return sc
}

func TestABurstOfSmallWritesIsSavedBesideAnotherOwners(t *testing.T) {
	t.Parallel()
	const notes, atOnce, theirs = 200, 8, 200
	sc := withNotes(3, notes+1)
	sc.Items[theirs].Owner = colleague
	s := begin(t, sc)
	for first := 0; first < notes; first += atOnce {
		writes := []*sim.Call{s.Edit(colleague, theirs)}
		for n := range atOnce {
			writes = append(writes, s.Edit(owner, first+n))
		}
		for _, write := range writes {
			s.Expect(write, record.Saved)
		}
	}
	s.EndTogether()
}

// They take 4 s of the channel.
func TestHundredsOfNotesAreRepairedBeforeASecondDiskIsLost(t *testing.T) {
	t.Parallel()
	const notes = 200
	s := begin(t, withNotes(2, notes))
	s.RunFor(30 * time.Second)
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(30*time.Second, "every note has a backup again", func() bool { return s.Status(backup).Backups == notes })
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.EndTogether()
}
