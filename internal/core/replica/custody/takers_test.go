package custody

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

func TestARestartDoesNotTurnAMateIntoADeviceThatStays(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, mate := c.devices[0], c.devices[1]
	owner.save("note", "own")
	c.run(holding.GroupsFormIn)
	mate.group = 1
	owner.restart()
	if owner.handOver(2 * time.Minute) {
		t.Error("safe, though only the crew has the note")
	}
	c.run(holding.MatesFor)
	owner.mustHandOver()
}

func TestAHandoverFindsTheOneDeviceWithRoomAmongMany(t *testing.T) {
	c := newCrew(t, 1, holding.Volunteers+4)
	owner, leaves, roomy := c.devices[0], c.devices[2], len(c.devices)-1
	for n, d := range c.devices[2:] {
		if d.island = 1; n > 0 && n+2 != roomy {
			d.limit = 50_000
			d.restart()
		}
	}
	body := noise.String(50_000)
	owner.save("map", body)
	leaves.takeCopy(owner, "map")
	leaves.mustHandOver(c.devices[3:]...)
	if !slices.Contains(c.holders(store.Pinned, body), roomy) {
		t.Error("safe, though the device that stays lacks the map")
	}
}
