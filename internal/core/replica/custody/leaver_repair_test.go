package custody

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

func TestARepairMovesNoBackupOntoADeviceThatWasCalledSafe(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, backup, leaves := c.devices[0], c.devices[1], c.devices[2]
	leaves.island = 1
	owner.save("map", "text")
	leaves.takeCopy(owner, "map")
	c.run(10 * time.Second) // or its copy would be pinned as the third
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
	c.run(10 * time.Second) // or its copy would be pinned as the third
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

func TestALaterRepairAvoidsADeviceThatWasCalledSafeToo(t *testing.T) {
	for name, meanwhile := range map[string]func(*member){"running on": func(*member) {}, "restarted": (*member).restart} {
		t.Run(name, func(t *testing.T) {
			c := newCrew(t, 1, 3)
			owner, leaves, backup := c.devices[0], c.devices[1], c.devices[2]
			leaves.island = 1
			owner.save("map", "text")
			leaves.island = 0
			c.run(time.Minute)
			leaves.mustHandOver(backup)
			for range 3 {
				backup.wipe()
				c.run(40 * time.Second)
				c.expectHolders(store.Pinned, "text", 0, 2)
				meanwhile(owner)
				c.run(10 * time.Second)
			}
		})
	}
}

// Either twin may be the one that is switched off. The writes that it refuses must not keep the repair away.
func TestATwinTakesARepairOnlyIfNoOtherDeviceWill(t *testing.T) {
	for name, others := range map[string]int{"alone": 0, "beside another": 1} {
		t.Run(name, func(t *testing.T) {
			c := newCrew(t, 1, 2+others)
			owner, twin := c.devices[0], c.devices[1]
			owner.save("map", noise.String(4000))
			c.run(10 * time.Second)
			twin.wipe()
			twin.twin = true
			for range 5 {
				owner.begin(writing.Request{Name: "note", Body: []byte("new")})
				c.run(10 * time.Second)
			}
			c.expectHolders(store.Pinned, noise.String(4000), 0, 1+others)
			if slices.Contains(c.holders(store.Pinned, "new"), 1) {
				t.Error("the twin has taken a write")
			}
		})
	}
}

func TestATwinThatIsPastItsShareMakesARepairWaitOnlyOnce(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, twin, text := c.devices[0], c.devices[1], noise.String(80_000)
	owner.save("map", text)
	c.run(10 * time.Second)
	twin.limit = 100_000
	twin.wipe()
	twin.twin = true
	c.run(50 * time.Second)
	c.expectHolders(store.Pinned, text, 0, 1)
}
