package custody

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/store"
)

func TestNoRepairTakesTheRoomOfAReplacedBody(t *testing.T) {
	c := newCrew(t, 1, 4)
	owner, backup, other, lost := c.devices[0], c.devices[1], c.devices[2], c.devices[3]
	other.island, lost.island = 1, 1
	edit := strings.Repeat("e", 190_000)
	owner.save("note", edit)
	owner.expect(Saved, Request{Name: "note", Body: []byte("what may be a repeat"), IdempotencyKey: "undated"})
	lost.limit *= 2
	lost.restart()
	for n := range 5 { // which fit the backup's budget only without the replaced body
		other.save(fmt.Sprint("map", n), strings.Repeat(fmt.Sprint(n), 200_000))
	}
	lost.wipe()
	lost.disk.SetFull(true)
	c.run(5 * time.Second)
	owner.island, lost.island, backup.island = 2, 2, 1
	c.run(3 * time.Minute)
	if holders := c.holders(store.Replaced, edit); len(holders) != 2 {
		t.Errorf("the replaced body is on %v", holders)
	}
	if backups := backup.Status().Backups; backups != 1+4 {
		t.Errorf("it has %d backups, and room for its note and four maps", backups)
	}
}
