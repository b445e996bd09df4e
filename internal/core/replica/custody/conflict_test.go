package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// forkBySlowClock has a wiped owner write among strangers, with a number below that of its earlier write.
func forkBySlowClock(t *testing.T) (c *crew, owner, backup *member) {
	c = newCrew(t, 1, 2)
	owner, backup = c.devices[0], c.devices[1]
	owner.save("note", "empty")
	c.run(time.Minute)
	owner.wipeApart(-time.Hour)
	owner.save("note", "2 trapped")
	return c, owner, backup
}

func TestAForkWhoseOrderIsProvenIsNoConflict(t *testing.T) {
	c, _, backup := forkBySlowClock(t)
	backup.restart()
	backup.island = 0
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
	c.expectConflict("empty", false)
}

// It may as well be a twin's, from just before its holder was switched off.
func TestAForkIsAConflictIfOnlyItsHoldersTimeOffPutsItEarlier(t *testing.T) {
	c, _, backup := forkBySlowClock(t)
	backup.kill()
	c.run(5 * time.Minute)
	backup.start()
	backup.island = 0
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
	c.expectConflict("empty", true)
}

func TestAQueuedWriteSettlesOnlyTheConflictsFromBeforeIt(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.save("note", "empty")
	before, meanwhile := holding.VersionID{Key: owner.KeyOf(0), Version: 1}, holding.VersionID{Key: owner.KeyOf(0), Version: 2}
	owner.Notices.Set(before, holding.Kept)
	try := owner.queue(owner.overTip(firstTry("2 trapped", "key")))
	c.run(time.Minute)
	owner.Notices.Set(meanwhile, holding.Kept)
	owner.expect(writing.Saved, try())
	if states := owner.Notices.States; states[before] != holding.Settled || states[meanwhile] != holding.Kept {
		t.Errorf("the notices are %v", states)
	}
}

func TestAForkThatOnlyWallClocksOrderIsAConflictUntilANewWrite(t *testing.T) {
	c, owner, backup := forkBySlowClock(t)
	restartAll := func() {
		for _, d := range c.devices {
			c.must(d.Store.Sync())
			d.restart()
		}
		backup.island = 0
		c.run(time.Minute)
	}
	for range 2 {
		restartAll()
		c.expectOnTop("2 trapped")
		c.expectConflict("empty", true)
	}
	owner.save("note", "2 rescued")
	restartAll()
	c.expectConflict("empty", false)
}

func TestTwoBodiesUnderOneNumberAreAFork(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	number := owner.save("note", "empty")
	owner.wipeApart(0)
	tied := owner.id.Seal(item.Commit{Name: "note", Version: number, Line: 1, Mark: 1}, []byte("2 trapped"))
	owner.Announce(store.ListingOf(tied, owner.clock()), store.Measured)
	c.must(owner.Admit(owner.clock(), 0, tied))
	c.run(10 * time.Second)
	backup.island = 0
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
	c.expectConflict("empty", false)
}

func TestAWitnessShowsDescentBeyondACommitsAncestors(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, away, backup := c.devices[0], c.devices[1], c.devices[2]
	owner.save("note", "empty")
	away.island = 1
	for n := range 4 * item.MaxAncestors {
		owner.restart()
		owner.save("note", fmt.Sprint(n))
	}
	key := owner.KeyOf(0)
	owner.kill()
	backup.restart()
	away.island = 0
	c.run(time.Second)
	away.Recover(0)
	c.run(time.Minute)
	if c.expectAnyRole("empty"); backup.Displaced(key) != 0 {
		t.Error("readers are told of a displaced version")
	}
}

func TestAReaderIsSentToTheVersionThatIsInConflict(t *testing.T) {
	owner := newCrew(t, 1, 2).devices[0]
	owner.save("note", "2 trapped")
	key := owner.KeyOf(0)
	owner.Notices.Set(holding.VersionID{Key: key, Version: 1}, holding.Kept)
	owner.Notices.Set(holding.VersionID{Key: key, Version: 2}, holding.Settled)
	if got := owner.Displaced(key); got != 1 {
		t.Errorf("it is told of version %d", got)
	}
}
