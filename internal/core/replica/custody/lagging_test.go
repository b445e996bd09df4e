package custody

import (
	"testing"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/storage/store"
)

func TestALastCopyIsRepairedThoughItsHolderCannotGetLevel(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("map", "north quay")
	owner.lagging = true
	owner.restart()
	backup.wipe()
	c.run(holding.RepairWithin / 2)
	if holders := c.holders(store.Pinned, "north quay"); len(holders) < 2 {
		t.Errorf("it is on %d devices", len(holders))
	}
}
