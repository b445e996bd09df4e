package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/storage/store"
)

// restoreAfterALostDisk has an owner write "empty", lose its disk, and write, delete and restore "2 trapped" by a slow clock.
func restoreAfterALostDisk(t *testing.T, trust history.Trust) *crew {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.save("note", "empty")
	c.run(time.Minute)
	owner.wipeApart(-10 * time.Minute)
	exported := owner.save("note", "2 trapped")
	c.run(5 * time.Second)
	owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true})
	restore := restoring("2 trapped", exported, exported)
	restore.Waited, restore.Trust = 5*time.Second, trust
	owner.expect(writing.Saved, restore)
	c.run(10 * time.Second)
	return c
}

func TestAWriteFromBeforeALostDiskStaysBelowALaterRestoredOne(t *testing.T) {
	c := restoreAfterALostDisk(t, history.WallClock)
	owner, backup := c.devices[0], c.devices[1]
	backup.island = 0
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
	for range 2 {
		owner.restart()
		c.run(time.Minute)
		c.expectOnTop("2 trapped")
	}
}

func TestAnEditThatAnOldDiskHasForgottenGoesAboveItsRestore(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	exported := owner.save("note", "empty")
	c.run(time.Minute)
	owner.kill()
	owner.disk.Snapshot()
	owner.start()
	c.run(5 * time.Second)
	owner.save("note", "2 trapped")
	c.run(time.Minute)
	owner.kill()
	owner.disk.Rollback()
	c.devices[1].island = 1
	c.join("stranger")
	owner.start()
	c.run(5 * time.Second)
	restore := restoring("empty", exported, exported)
	restore.Waited = time.Second // by a clock that has gone back since the export
	owner.expect(writing.Saved, restore)
	c.devices[1].island = 0
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
}

// restoreBetweenTwoLostDisks ends when the holder of "empty", which is from before both, has come back.
func restoreBetweenTwoLostDisks(t *testing.T, trust history.Trust) *crew {
	c := restoreAfterALostDisk(t, trust)
	owner, backup := c.devices[0], c.devices[1]
	owner.wipe()
	c.run(time.Minute)
	backup.island = 0
	c.run(time.Minute)
	return c
}

func TestAWriteFromBeforeTwoLostDisksStaysBelowALaterRestoredOne(t *testing.T) {
	restoreBetweenTwoLostDisks(t, history.WallClock).expectOnTop("2 trapped")
}

func TestAWriteFromBeforeTwoLostDisksStaysBelowARestoreWhoseAgeIsALowerBound(t *testing.T) {
	c := restoreBetweenTwoLostDisks(t, history.SetBack)
	if string(c.devices[0].head(0).Body()) == "empty" && len(c.holders(store.Displaced, "2 trapped")) > 1 {
		c.expectConflict("2 trapped", true) // no device can know the order
	} else {
		c.expectOnTop("2 trapped")
	}
}
