package custody

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/knownbug"
)

func TestAWholeDiskMakesNoConflictHoweverMuchItHasForgotten(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	for n := range 2 * item.MaxPassed {
		owner.expect(writing.Saved, owner.overTip(firstTry(fmt.Sprint("state ", n), fmt.Sprint("edit ", n))))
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
	owner.expect(writing.Saved, owner.overTip(firstTry("cleared", "last")))
	c.run(time.Minute)
	c.expectAnyRole(fmt.Sprint("state ", 2*item.MaxPassed-1))
}

func TestAWriteThatWaitsOverARestartSettlesOnlyTheConflictsFromBeforeIt(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.save("note", "empty")
	before, meanwhile := holding.VersionID{Key: owner.KeyOf(0), Version: 1}, holding.VersionID{Key: owner.KeyOf(0), Version: 2}
	owner.Notices.Set(before, holding.Kept)
	try := owner.queue(owner.overTip(firstTry("2 trapped", "key")))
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

func TestADeletionDropsNoCorrectionOfAnUnconfirmedWriteThatItsUserHasNotSeen(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	read := owner.save("note", "gas leak")
	c.lose = losing(holding.OpOffer)
	owner.expect(writing.Unconfirmed, firstTry("all clear", "theirs"))
	owner.begin(owner.queue(firstTry("still leaking", "mine"))())
	deletion := overSeen(writing.Request{Name: "note", Delete: true, IdempotencyKey: "rm", First: true}, read)
	deletion.Seen.Keys = []string{"mine"}
	id := owner.begin(owner.queue(deletion)())
	c.lose = nil
	if c.run(time.Minute); c.results[id].Outcome != writing.Saved {
		t.Errorf("the deletion gets %+v, and %q is on top", c.results[id], owner.head(0).Body())
	}
}

// returnAfterManyRuns brings a backup back once every device has dropped some kinds of note, as later ones would push them out.
func returnAfterManyRuns(t *testing.T, dropped ...string) (owner *member) {
	c := newCrew(t, 1, 3)
	owner, away := c.devices[0], c.devices[1]
	owner.save("note", "empty")
	away.island = 1
	for n := range 4 * item.MaxAncestors {
		owner.restart()
		owner.save("note", fmt.Sprint(n))
	}
	for _, d := range c.devices {
		for _, kind := range dropped {
			for name := range maps.Collect(d.Store.Notes(kind)) {
				d.Store.SetNote(name, nil)
			}
		}
		c.must(d.Store.Sync())
		d.restart()
	}
	away.island = 0
	c.run(time.Minute)
	return owner
}

func TestAVersionThatNoWitnessFollowsAnyMoreIsNotToldOf(t *testing.T) { // bug 1314
	owner := returnAfterManyRuns(t, "witness/")
	if owner.Notices.Conflict(owner.KeyOf(0)) {
		t.Error("readers are told of a conflict")
	}
	if owner.crew.expectHolders(store.Displaced, "empty"); owner.Displaced(owner.KeyOf(0)) != 0 {
		t.Error("readers are told of a displaced version")
	}
}

func TestAVersionOfWhichEveryProofIsGoneIsNotToldOf(t *testing.T) {
	judge, owner := knownbug.Always(t, 1314, "^readers are told of a (conflict|displaced version)$"), returnAfterManyRuns(t, "witness/", "write/")
	if owner.Notices.Conflict(owner.KeyOf(0)) {
		judge.Error("readers are told of a conflict")
	}
	if owner.Displaced(owner.KeyOf(0)) != 0 {
		judge.Error("readers are told of a displaced version")
	}
}
