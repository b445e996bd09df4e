package custody

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/store"
)

func TestARepairMovesNoBackupOntoADeviceThatWasCalledSafe(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, backup, leaves := c.devices[0], c.devices[1], c.devices[2]
	leaves.island = 1
	owner.save("map", "text")
	leaves.takeCopy(owner, "map")
	leaves.island = 0
	c.run(time.Minute)
	leaves.mustHandOver(owner, backup)
	c.expectHolders(store.Pinned, "text", 0, 1)
	owner.wipe()
	c.lose = func(m sent) bool { return m.from == backup } // so the device that leaves answers first
	c.run(5 * time.Second)
	c.lose = nil
	c.run(40 * time.Second)
	if got := c.holders(store.Pinned, "text"); !slices.Contains(got, 0) || !slices.Contains(got, 1) {
		t.Errorf("the map is pinned on devices %v, want both that stay", got)
	}
}

func TestADeviceThatWasCalledSafeTakesARepairOnlyUntilAnotherCan(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, backup, leaves := c.devices[0], c.devices[1], c.devices[2]
	leaves.island = 1
	owner.save("map", "text")
	leaves.takeCopy(owner, "map")
	leaves.island = 0
	c.run(time.Minute)
	leaves.mustHandOver(owner, backup)
	backup.island = 1
	owner.wipe()
	c.run(15 * time.Second)
	c.expectHolders(store.Pinned, "text", 0, 1)
	c.run(30 * time.Second)
	c.expectHolders(store.Pinned, "text", 0, 1, 2)
	backup.island = 0
	c.run(15 * time.Minute)
	c.expectHolders(store.Pinned, "text", 0, 1)
}
