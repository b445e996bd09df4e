package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/storage/store"
)

// restoreOnAThirdDisk has an owner write one text, lose its disk, and write another. It loses that disk too,
// and restores "exported" by a slow clock, which makes that 10 minutes too young unless it was written by such a clock too.
func restoreOnAThirdDisk(t *testing.T, exportedIsLater bool) *crew {
	c := newCrew(t, 1, 2)
	owner, otherHolder := c.devices[0], 1
	var restore writing.Request
	if exportedIsLater {
		owner.save("note", "other")
		c.run(time.Minute)
		owner.wipeApart(-10 * time.Minute)
		exported := owner.save("note", "exported")
		restore = restoring("exported", exported, exported)
	} else {
		exported := owner.save("note", "exported")
		c.run(9 * time.Minute)
		owner.wipeApart(0)
		owner.save("note", "other")
		c.run(time.Minute)
		restore, otherHolder = restoring("exported", exported, exported), 2
	}
	owner.wipeApart(-10 * time.Minute)
	restore.Waited = 5 * time.Second
	owner.expect(writing.Saved, restore)
	c.devices[otherHolder].island = 0
	c.run(time.Minute)
	return c
}

func TestALaterEditGoesAboveWhatASlowClockRestoresOnAnotherDisk(t *testing.T) {
	restoreOnAThirdDisk(t, false).expectOnTop("other")
}

func TestAnEarlierWriteStaysBelowWhatASlowClockWroteAndAnotherDiskRestores(t *testing.T) {
	c := restoreOnAThirdDisk(t, true)
	if string(c.devices[0].head(0).Body()) == "other" && len(c.holders(store.Displaced, "exported")) > 1 {
		c.expectConflict("exported", true) // no device can tell it from the story above
	} else {
		c.expectOnTop("exported")
	}
}
