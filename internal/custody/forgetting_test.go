package custody

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/writing"
)

func TestAWholeDiskMakesNoConflictHoweverMuchItHasForgotten(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	for n := range 2 * item.MaxPassed {
		owner.expect(writing.Saved, firstTry(fmt.Sprint("state ", n), fmt.Sprint("edit ", n)))
	}
	for n := range 16_500 {
		owner.writer().Note(writing.Request{Name: "gas", IdempotencyKey: fmt.Sprint(n), First: true})
	}
	for _, d := range c.devices { // as later items' witnesses would push them out
		for name := range maps.Collect(d.Store.Notes("witness/")) {
			d.Store.SetNote(name, nil)
		}
		c.must(d.Store.Sync())
		d.restart()
	}
	c.run(time.Minute)
	owner.expect(writing.Saved, firstTry("cleared", "last"))
	c.run(time.Minute)
	c.expectAnyRole(fmt.Sprint("state ", 2*item.MaxPassed-1))
}

func TestAWriteThatWaitsOverARestartSettlesOnlyTheConflictsFromBeforeIt(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.save("note", "empty")
	before, meanwhile := holding.VersionID{Key: owner.KeyOf(0), Version: 1}, holding.VersionID{Key: owner.KeyOf(0), Version: 2}
	owner.Notices.Set(before, holding.Kept)
	try := owner.queue(firstTry("2 trapped", "key"))
	c.run(time.Minute)
	owner.Notices.Set(meanwhile, holding.Kept)
	c.must(owner.Store.Sync())
	owner.restart()
	owner.expect(writing.Saved, try())
	if states := owner.Notices.States; states[before] != holding.Settled || states[meanwhile] != holding.Kept {
		t.Errorf("the notices are %v", states)
	}
}

func TestAQueuedWriteGoesOverNoUnconfirmedOneThatItsUserHasNotSeen(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	read := owner.save("note", "not searched")
	owner.begin(firstTry("2 trapped", "theirs"))
	for _, signed := owner.Writer.UnderWay(owner.KeyOf(0)); !signed; _, signed = owner.Writer.UnderWay(owner.KeyOf(0)) {
		c.step()
	}
	if _, got := owner.writer().Accept(overSeen(firstTry("empty", "mine"), read)); got.Outcome != writing.ConditionFailed {
		t.Errorf("it gets %+v", got)
	}
}

func TestAVersionThatNoWitnessFollowsAnyMoreIsNotToldOf(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, away := c.devices[0], c.devices[1]
	owner.save("note", "empty")
	away.island = 1
	for n := range 4 * item.MaxAncestors {
		owner.restart()
		owner.save("note", fmt.Sprint(n))
	}
	for _, d := range c.devices {
		for name := range maps.Collect(d.Store.Notes("witness/")) {
			d.Store.SetNote(name, nil)
		}
		c.must(d.Store.Sync())
		d.restart()
	}
	away.island = 0
	c.run(time.Minute)
	judge := knownbug.Always(t, 1314, "^readers are told of a displaced version$")
	if owner.Notices.Conflict(owner.KeyOf(0)) {
		t.Error("readers are told of a conflict")
	}
	if owner.Displaced(owner.KeyOf(0)) != 0 {
		judge.Error("readers are told of a displaced version")
	}
}
