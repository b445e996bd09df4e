package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/testing/noise"
)

func TestManyRepairsIntoTheLastOfABudgetEndInTheMinute(t *testing.T) {
	const notes, maps = 100, 4
	c := newCrew(t, 1, 4)
	owner, backup, other, full := c.devices[0], c.devices[1], c.devices[2], c.devices[3]
	other.island, full.island = 1, 1
	for n := range notes {
		owner.save(fmt.Sprint("note", n), noise.String(1000))
	}
	for n := range maps {
		other.save(fmt.Sprint("map", n), noise.String(196_000))
	}
	backup.wipe()
	backup.disk.SetFull(true)
	c.run(2 * time.Second)
	backup.kill()
	other.island, full.island = 1, 0
	c.run(time.Minute)
	if made := full.Status().Backups - maps; made != notes {
		t.Errorf("%d of %d have a new backup", made, notes)
	}
}

func TestADeviceThatIsOverALoweredBudgetTakesDeletions(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	for n := range 6 {
		owner.save(fmt.Sprint("photo", n), noise.String(100_000))
	}
	backup.limit = 350_000
	backup.restart()
	owner.expect(writing.NotSaved, writing.Request{Name: "note", Body: []byte("text")})
	for n := range 4 {
		owner.expect(writing.Saved, writing.Request{Name: fmt.Sprint("photo", n), Delete: true})
	}
	owner.save("note", "text")
}

// Bug 1236.
func TestADeviceThatIsJustWithinItsBudgetTakesDeletions(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("photo", noise.String(100_000))
	backup.limit = backup.Store.UsedBytes() + 100
	backup.restart()
	owner.expect(writing.Saved, writing.Request{Name: "photo", Delete: true})
}
