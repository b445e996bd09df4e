package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/storage/store"
)

func TestWhatIsCalledSavedOutlivesSwitchingOffEveryDeviceInMemory(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	switchOff := func() {
		for _, d := range c.devices[:2] {
			d.inMemory, d.overhears = true, true
			d.wipe()
		}
		c.run(time.Minute)
	}
	switchOff()
	if got := owner.expect(writing.NotSaved, writing.Request{Name: "note", Body: []byte("empty")}); got.Reason != writing.NoRoom {
		t.Errorf("with no disk in reach it gets %+v", got)
	}

	c.join("on a card")
	c.run(time.Minute)
	owner.save("note", "2 trapped")
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "2 trapped", 0, 2)
	switchOff()
	c.expectHolders(store.Pinned, "2 trapped", 0, 2)

	// The repair of a lost card waits for another card.
	c.devices[2].wipe()
	c.devices[2].inMemory = true
	c.devices[2].restart()
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "2 trapped", 0)
	c.join("on a new card")
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "2 trapped", 0, 3)
}
