package custody

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
)

func TestAFirstTryThatWasHeldUpErasesNoCorrection(t *testing.T) {
	for _, deletes := range []bool{false, true} {
		for _, after := range []time.Duration{0, 5 * time.Second} {
			c := newCrew(t, 1, 2)
			owner, held := c.devices[0], firstTry("empty", "held up")
			c.run(time.Second)
			held.SentOver, held.Delete = owner.save("note", "not searched"), deletes
			owner.save("note", "2 trapped")
			c.run(after)
			owner.expect(writing.Saved, held)
			c.run(time.Minute)
			c.expectConflict("2 trapped", true)
		}
	}
}

func TestAResentFirstTryThatNoCommitHadRoomToNameErasesNothing(t *testing.T) {
	for name, history := range map[string]func(owner *member, old writing.Request){
		"saved": func(owner *member, old writing.Request) {
			owner.expect(writing.Saved, old)
			for n := range 1200 {
				owner.save("note", fmt.Sprint(n))
			}
		},
		"refused": func(owner *member, old writing.Request) {
			owner.refuse(old)
			for n := range item.MaxOvertaken {
				owner.refuse(firstTry("locked", fmt.Sprint(n)))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner, old := c.devices[0], firstTry("empty", "old")
			history(owner, old)
			owner.save("note", "2 trapped")
			owner.wipe()
			c.run(time.Minute)
			owner.expect(writing.Saved, old)
			if c.run(time.Minute); name == "saved" { // the backup's older witnesses then settle it
				c.expectOnTop("2 trapped")
			} else {
				c.expectConflict("2 trapped", true)
			}
		})
	}
}

func TestAnUndatedCreationOverADeletionWhoseReceiptAnEarlierReleaseDroppedIsNoConflict(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, creation := c.devices[0], keyed("2 trapped", "again")
	creation.IfAbsent = true
	c.run(time.Minute)
	owner.save("note", "not searched")
	owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true})
	for name := range maps.Collect(owner.Store.Notes("write/")) {
		owner.Store.SetNote(name, nil)
	}
	c.must(owner.Store.Sync())
	owner.restart()
	c.run(time.Minute)
	if owner.expect(writing.Saved, owner.overTip(creation)); owner.Displaced(owner.KeyOf(0)) != 0 {
		t.Error("readers are told of a displaced version")
	}
}

func TestAnUndatedCreationOverADeletionThatItDoesNotNameIsAConflict(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		c := newCrew(t, 1, 2)
		owner, creation := c.devices[0], keyed("2 trapped", "old")
		creation.IfAbsent = true
		owner.save("note", "not searched")
		deletion := owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true}).Version
		if wiped {
			owner.wipe()
		}
		c.run(time.Minute)
		owner.expect(writing.Saved, creation)
		c.run(time.Minute)
		if told := owner.Notices.States[holding.VersionID{Key: owner.KeyOf(0), Version: deletion}]; told != holding.Kept {
			t.Errorf("wiped %t: the deletion's notice is %v", wiped, told)
		}
	}
}

func TestAnEarlierReleasesQueuedWriteGoesOverItsUnconfirmedOne(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, correction := c.devices[0], firstTry("bridge is out", "b")
	owner.save("note", "not looked at")
	owner.begin(firstTry("bridge is safe", "a"))
	for _, signed := owner.Writer.UnderWay(owner.KeyOf(0)); !signed; _, signed = owner.Writer.UnderWay(owner.KeyOf(0)) {
		c.step()
	}
	owner.island = 1
	c.run(20 * time.Second)
	for name := range maps.Collect(owner.Store.Notes("write/")) { // such a release gave no tickets
		owner.Store.SetNote(name, nil)
	}
	c.must(owner.Store.Sync())
	owner.restart()
	correction.Inherited, correction.Waited, correction.SentWall = true, 5*time.Second, owner.wall().Add(-5*time.Second)
	correction.Ticket, _ = owner.writer().Accept(correction)
	correction.Inherited = false
	owner.writer().Queue(1000, correction)
	owner.island = 0
	c.run(time.Minute)
	c.expectOnTop("bridge is out")
	c.expectAnyRole("bridge is safe")
}

// Its client's look at the tip has timed out in that pause, so it has sent its floor.
func TestAnOldBaseErasesNothingOnAWriteThatWaitedOutAPause(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, edit := c.devices[0], firstTry("3 trapped", "last")
	edit.SentOver = owner.save("note", "not searched")
	owner.save("note", "2 trapped")
	c.run(10 * time.Second)
	edit.Arrived = owner.clock() - time.Second
	owner.expect(writing.Saved, edit)
	c.run(time.Minute)
	c.expectConflict("2 trapped", true)
}

func TestAFirstTryThatWasHeldUpPastTwoCorrectionsErasesNeither(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, held := c.devices[0], firstTry("empty", "held up")
	held.SentOver, held.IfPresent = owner.save("note", "not searched"), true
	owner.save("note", "1 trapped")
	c.run(5 * time.Second)
	owner.save("note", "2 trapped")
	held.Arrived = owner.clock()
	c.run(time.Second) // behind another request on its connection
	owner.expect(writing.Saved, held)
	c.run(time.Minute)
	c.expectConflict("2 trapped", true)
}
