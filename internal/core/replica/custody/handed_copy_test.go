package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/storage/store"
)

func TestAnOwnerDoesNotCountOnTheCopyThatWasHandedOverToIt(t *testing.T) {
	c := newCrew(t, 1, 4)
	owner, backup, leaves, stays := c.devices[0], c.devices[1], c.devices[2], c.devices[3]
	leaves.island, stays.island = 1, 2
	owner.save("map", "text")
	leaves.takeCopy(owner, "map")
	backup.kill()
	owner.island = 1
	owner.wipe()
	for end := c.now + time.Minute; leaves.Handover(leaves.clock(), owner.Self).Left > 0 && c.now < end; c.step() {
		owner.wanted = nil // the handover is quicker than its own fetch
	}
	leaves.kill()
	stays.island = 1
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "text", 0, 3)
}
