package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/knownbug"
)

func (d *member) snapshot() {
	d.crew.must(d.Store.Sync())
	d.disk.Snapshot()
}

func (d *member) rollBack() {
	d.kill()
	d.disk.Rollback()
	d.start()
}

func TestAWriteThatAnOldDiskStillQueuesMayHaveBeenSaved(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		c := newCrew(t, 1, 2)
		owner, edit := c.devices[0], firstTry("2 trapped", "key")
		edit.Ticket, _ = owner.writer().Accept(edit)
		if owner.snapshot(); forgotten {
			owner.writer().Queue(1000, edit)
			if c.run(10 * time.Second); c.results[1000].Outcome != writing.Saved {
				t.Fatal(c.results[1000])
			}
		}
		owner.rollBack()
		c.run(10 * time.Second)
		if got := owner.writer().Withdraw("key", true); got.MayBeSaved != forgotten {
			t.Errorf("saved by a forgotten run: %v, and discarded as %+v", forgotten, got)
		}
	}
}

func TestTextThatOverrulesFalseNewsIsFlaggedWhileItsBackupIsUnheard(t *testing.T) {
	for _, away := range []bool{false, true} {
		c := newCrew(t, 1, 2)
		owner, backup := c.devices[0], c.devices[1]
		owner.save("note", "empty")
		c.run(10 * time.Second)
		if owner.snapshot(); away {
			owner.save("note", "2 trapped")
			backup.island = 1
		}
		c.join("stranger")
		owner.rollBack()
		c.run(time.Minute)
		lie := store.ListingOf(owner.head(0), owner.clock())
		lie.Version, lie.Hallmark = lie.Version+1<<30, 0
		owner.Announce(lie, store.Measured)
		c.run(time.Minute)
		if key := owner.KeyOf(0); owner.Highest(key) <= lie.Version || c.devices[2].Notices.Conflict(key) != away {
			t.Errorf("backup away: %v. Version %d is on top of %d, with the notices %v", away, owner.Highest(key), lie.Version, owner.Notices.States)
		}
	}
}

// An image that is put back looks like a restart, and no news has come to show more.
func TestAWriteThatAnImageStillQueuesMayHaveBeenSavedBeforeAnyNewsComes(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, edit := c.devices[0], firstTry("2 trapped", "key")
	edit.Ticket, _ = owner.writer().Accept(edit)
	owner.snapshot()
	owner.writer().Queue(1000, edit)
	if c.run(10 * time.Second); c.results[1000].Outcome != writing.Saved {
		t.Fatal(c.results[1000])
	}
	owner.island = 1
	owner.rollBack()
	c.run(10 * time.Second)
	if judge := knownbug.Always(t, 1310, "^it has never left$"); !owner.writer().Withdraw("key", true).MayBeSaved {
		judge.Error("it has never left")
	}
}

// The backup that the image knows of is there, and has missed the edit too.
func TestTextThatOverrulesFalseNewsIsFlaggedThoughAnEditHasGoneToAnotherBackup(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("note", "empty")
	c.run(10 * time.Second)
	owner.snapshot()
	c.join("other")
	backup.island = 1
	c.run(10 * time.Second)
	owner.save("note", "2 trapped")
	owner.island = 1
	owner.rollBack()
	c.run(time.Minute)
	lie := store.ListingOf(owner.head(0), owner.clock())
	lie.Version, lie.Hallmark = lie.Version+1<<30, 0
	owner.Announce(lie, store.Measured)
	if c.run(time.Minute); owner.Highest(owner.KeyOf(0)) <= lie.Version {
		t.Fatal("the false news stands")
	}
	if judge := knownbug.Always(t, 1308, "^the older text is on top with no flag$"); !backup.Notices.Conflict(owner.KeyOf(0)) {
		judge.Error("the older text is on top with no flag")
	}
	c.devices[2].island = 1
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
}
