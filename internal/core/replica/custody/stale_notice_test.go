package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/model/history"
)

func TestReadersAreToldOfNoVersionThatOnlyAnOldImageHeld(t *testing.T) {
	for lasts := 20 * time.Millisecond; lasts < 3*time.Second; lasts *= 2 {
		c := newCrew(t, 1, 2)
		owner, backup := c.devices[0], c.devices[1]
		owner.save("note", "unsearched")
		owner.kill()
		owner.disk.Snapshot()
		owner.start()
		displaced := owner.save("note", "empty")
		c.run(10 * time.Second)
		owner.wipeApart(0)
		owner.save("note", "2 trapped")
		backup.island = 0
		c.run(time.Minute)

		owner.kill()
		owner.disk.Rollback()
		owner.start()
		c.run(lasts)
		owner.wipe()
		c.run(time.Minute)
		c.expectOnTop("2 trapped")
		if told := backup.Displaced(backup.KeyOf(0)); told != displaced {
			t.Errorf("after %v on the image, readers are told of %d, and %d is kept", lasts, told, displaced)
		}
	}
}

// A restart ends the wait for a successor's commit, and a failing card brings back a body that was erased.
func TestABodyThatAStartFindsSetAsideAndUntoldIsNoConflictYet(t *testing.T) {
	for _, forked := range []bool{false, true} {
		c := newCrew(t, 1, 2)
		owner, backup := c.devices[0], c.devices[1]
		owner.save("note", "unsearched")
		if backup.island = 1; forked {
			owner.wipeApart(0)
		} else {
			c.join("colleague")
			c.run(5 * time.Second)
		}
		owner.save("note", "empty")

		key := backup.KeyOf(0)
		backup.hearNews(owner)
		c.must(backup.Shelf.Apply(backup.HeldOf(key), history.Displaced))
		c.must(backup.Store.Sync())
		backup.restart()
		if c.run(3 * time.Second); !forked && backup.Displaced(key) != 0 {
			t.Error("readers are told before anybody has been asked")
		}
		backup.island = 0
		if c.run(20 * time.Second); (owner.Displaced(key) != 0) != forked {
			t.Errorf("forked %t: readers are told of version %d", forked, owner.Displaced(key))
		}
	}
}
