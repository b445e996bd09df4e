package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// Bugs 1201 and 2420. The third has no other room, and its partners' last beacons may be only a moment old.
func TestAThirdWhosePartnersHaveJustDiedDoesNotGiveWay(t *testing.T) {
	t.Parallel()
	const writer, itsBackup, notes, bytes = 3, 4, 4, 100_000
	for name, needRoom := range map[string]func(s story, reports []int){
		"to repairs": func(s story, _ []int) {
			s.Play(itsBackup, scenario.Kill, scenario.Wipe, scenario.Start)
			s.Disk(itsBackup).SetFull(true)
			s.RunFor(time.Minute)
		},
		"to writes": func(s story, reports []int) {
			s.Play(itsBackup, scenario.Kill)
			for _, n := range reports {
				s.Expect(s.Write(writer, writer, n, bytes), record.Saved, record.NotSaved, record.Unconfirmed)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			sc := crew(3)
			sc.CopyBudgetBytes = 1_000_000
			addCrew(sc, 2, hill)
			addItems(sc, owner, "notes/", notes, bytes)
			reports := addItems(sc, writer, "reports/", 7, bytes)
			s := begin(t, sc)
			t.Cleanup(s.Close)
			s.Within(3*time.Minute, "the colleague is the third holder", func() bool { return s.Status(colleague).Backups == notes })
			s.RunFor(10 * time.Second)
			s.Play(owner, scenario.Kill)
			s.Play(backup, scenario.Kill)
			s.Place(writer, beside(camp, writer))
			s.Place(itsBackup, beside(camp, itsBackup))
			needRoom(s, reports)
			if s.Status(colleague).Backups == notes {
				t.Error("nothing has asked for its room")
			}
			for n := range notes {
				if len(s.Holds(colleague, n)) == 0 {
					t.Errorf("the last copy of note %d is gone", n)
				}
			}
		})
	}
}
