package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/lab/record"
)

// Two devices back each other up, until the reader's budget has less left than the map takes.
func TestAReadThatLacksRoomIsToldSo(t *testing.T) { // bug 1048
	t.Parallel()
	const bigMap, fillers = 0, 60
	sc := crew(2, append([]int{250_000}, notes(fillers, 10_000)...)...)
	sc.CopyBudgetBytes = 400_000
	for n := range fillers {
		sc.Items[1+n].Exists = false
	}
	far := addCrew(sc, 2, hill)
	sc.Items[bigMap].Owner = far[0]
	s := begin(t, sc)
	for n := 1; s.Await(s.Edit(owner, n)).Outcome == record.Saved; n++ {
	}
	s.Place(far[0], beside(camp, 3))
	s.RunFor(20 * time.Second)
	for range 3 {
		if read := s.Expect(s.Read(backup, backup, bigMap), record.OK, record.NoRoom); !read.Served() {
			knownbug.Expect(t, 1048, "^a device full of backups").Errorf("a device full of backups does not read a larger item")
		}
	}
	s.Close()
}
