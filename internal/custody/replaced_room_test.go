package custody

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/store"
	"example.com/cairn/internal/writing"
)

func TestNoRepairTakesTheRoomOfAReplacedBody(t *testing.T) {
	c := newCrew(t, 1, 4)
	owner, backup, other, lost := c.devices[0], c.devices[1], c.devices[2], c.devices[3]
	other.island, lost.island = 1, 1
	edit := strings.Repeat("e", 190_000)
	owner.save("note", edit)
	owner.expect(writing.Saved, writing.Request{Name: "note", Body: []byte("what may be a repeat"), IdempotencyKey: "undated"})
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

func TestAnUndatedWriteIsNotSavedPastABackupThatCannotKeepWhatItReplaces(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, backup, other := c.devices[0], c.devices[1], c.devices[2]
	other.island = 1
	for n := range 3 {
		owner.save(fmt.Sprint("map", n), strings.Repeat(fmt.Sprint(n), 200_000))
	}
	other.island = 0
	c.run(5 * time.Second)
	for n, outcome := range []writing.Outcome{writing.Saved, writing.Saved, writing.NotSaved} {
		name := fmt.Sprint("map", n)
		owner.expect(outcome, writing.Request{Name: name, Body: []byte("what may be a repeat"), IdempotencyKey: name})
	}
	c.run(time.Minute)
	if _, bytes := backup.Shelf.ReplacedOf(false, 0); bytes > backup.limit/2 {
		t.Errorf("it keeps %d bytes, with a budget of %d", bytes, backup.limit)
	}
	owner.save("map2", "a dated write keeps nothing")
}
