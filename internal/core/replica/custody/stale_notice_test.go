package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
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

// Bug 1990. The wiped owner's only neighbour has news of a version that has long been replaced, and that nobody holds.
func TestAVersionThatNobodyHoldsHidesNoDisplacedOne(t *testing.T) {
	const manyRuns = 3 * item.MaxAncestors // of one edit each, which are more than a commit names
	for _, edits := range []int{0, 1, 3, 40, manyRuns} {
		for _, restarts := range []bool{false, true} {
			for _, lastIsLate := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d edits, restart %t, late %t", edits, restarts, lastIsLate), func(t *testing.T) {
					c := newCrew(t, 1, 2)
					owner, backup := c.devices[0], c.devices[1]
					c.join("mate")
					mate := c.devices[2]
					mate.island = 1
					c.run(time.Second)
					owner.save("note", "unsearched")
					mate.hearNews(owner)
					c.run(10 * time.Second)
					last, sent := owner.overTip(firstTry("2 trapped", "last")), c.now
					c.run(10 * time.Second)
					for n := range edits {
						if owner.save("note", fmt.Sprint(n)); edits == manyRuns {
							c.run(2 * time.Second)
							owner.restart()
						}
					}
					if restarts {
						owner.restart()
					}
					c.run(10 * time.Second)
					forgotten := owner.save("note", "empty")
					c.run(10 * time.Second)
					owner.island = 1
					owner.wipe()
					c.run(10 * time.Second)

					displaced := forgotten
					if lastIsLate {
						displaced = owner.expect(writing.Saved, c.repeatOf(last, sent)).Version
					} else {
						last.SentOver = forgotten
						owner.expect(writing.Saved, last)
					}
					c.run(10 * time.Second)
					owner.island, mate.island = backup.island, backup.island
					c.run(time.Minute)
					for n, d := range c.devices {
						if key := d.KeyOf(0); d.Displaced(key) != displaced || d.Notices.Conflict(key) {
							t.Errorf("device %d tells of %d, not of %d, and of a conflict: %t", n, d.Displaced(key), displaced, d.Notices.Conflict(key))
						}
					}
				})
			}
		}
	}
}
