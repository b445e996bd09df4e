package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/knownbug"
)

func TestAWriteFromBeforeALostDiskStaysBelowALaterRestoredOne(t *testing.T) {
	known := knownbug.Expect(t, 323, "the older write is on top")
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("note", "empty")
	c.run(time.Minute)
	owner.wipeApart(-10 * time.Minute)
	exported := owner.save("note", "2 trapped")
	c.run(5 * time.Second)
	owner.expect(Saved, Request{Name: "note", Delete: true})
	restore := restoring("2 trapped", exported, exported)
	restore.Waited = 5 * time.Second
	owner.expect(Saved, restore)
	c.run(10 * time.Second)
	backup.island = 0
	c.run(time.Minute)
	if head := owner.head(0); head != nil && string(head.Body) == "empty" {
		known.Errorf("the older write is on top")
		return
	}
	c.expectOnTop("2 trapped")
}
