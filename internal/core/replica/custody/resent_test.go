package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

func TestAResentTryStaysBelowAnEditThatWasFirstSentDuringARestart(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(time.Second)
	base := owner.expect(writing.Saved, firstTry("unsearched", "base")).Version
	old := firstTry("empty", "old")
	owner.refuse(old)
	owner.kill()
	c.run(5 * time.Second)
	sent := c.now
	c.run(5 * time.Second)
	owner.start()
	c.run(3 * time.Second)
	newer := c.repeatOf(keyed("2 trapped", "new"), sent)
	newer.SentOver = base
	owner.expect(writing.Saved, newer)
	c.run(3 * time.Second)
	if result := c.await(owner.begin(old)); result.Outcome == writing.Saved {
		t.Errorf("the repeat is saved over the newer edit: %+v", result)
	}
}

func TestAWriteThatWaitedWhenItsOwnerCrashedKeepsItsPlace(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(time.Second)
	owner.expect(writing.Saved, firstTry("unsearched", "base"))
	c.run(15 * time.Second)
	old := firstTry("empty", "old")
	c.lose = func(sent) bool { return true }
	id := owner.begin(old)
	c.run(1500 * time.Millisecond)
	if result, answered := c.results[id]; answered {
		t.Fatalf("the write did not wait: %+v", result)
	}
	owner.restart()
	c.lose = nil
	c.run(3 * time.Second)
	owner.expect(writing.Saved, firstTry("2 trapped", "new"))
	c.run(3 * time.Second)
	if result := c.await(owner.begin(old)); result.Outcome == writing.Saved {
		t.Errorf("the repeat is saved over the newer edit: %+v", result)
	}
}

func TestAWriteWhoseBodyNeverCameKeepsItsPlace(t *testing.T) {
	for _, corrected := range []bool{true, false} {
		c := newCrew(t, 1, 2)
		owner, head := c.devices[0], firstTry("", "old")
		c.run(time.Second)
		owner.expect(writing.Saved, firstTry("unsearched", "base"))
		c.run(time.Second)
		head.Arrived = owner.clock()
		c.run(time.Second)
		if corrected {
			owner.expect(writing.Saved, firstTry("2 trapped", "new"))
		}
		owner.writer().Note(head)
		c.must(owner.Store.Sync())
		owner.restart()
		if corrected {
			owner.expectUnconfirmed(writing.Superseded, keyed("empty", "old"))
		} else {
			owner.expect(writing.Saved, firstTry("empty", "old"))
		}
	}
}

func TestADatedFirstTryThatWaitedWhenItsOwnerCrashedKeepsItsPlace(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(time.Second)
	owner.expect(writing.Saved, firstTry("unsearched", "base"))
	c.run(15 * time.Second)
	c.lose = func(sent) bool { return true }
	owner.begin(firstTry("empty", "old"))
	c.run(1500 * time.Millisecond)
	owner.restart()
	c.lose = nil
	c.run(3 * time.Second)
	owner.expect(writing.Saved, firstTry("2 trapped", "new"))
	c.run(3 * time.Second)
	if result := c.await(owner.begin(keyed("empty", "old"))); result.Outcome == writing.Saved {
		t.Errorf("the repeat is saved over the newer edit: %+v", result)
	}
}

// After a pause, requests are read in any order. Their sockets tell when each came.
func TestAResentTryThatIsReadBeforeItsFirstTryStaysBelowACorrection(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, abandoned, correction, repeat := c.devices[0], firstTry("empty", "old"), firstTry("2 trapped", "new"), firstTry("empty", "old")
	owner.expect(writing.Saved, firstTry("unsearched", "base"))
	c.run(20 * time.Second)
	abandoned.Arrived, correction.Arrived, repeat.Arrived = owner.clock()-9*time.Second, owner.clock()-5*time.Second, owner.clock()-2*time.Second
	repeated := owner.begin(repeat)
	owner.writer().Note(abandoned)
	corrected := owner.begin(correction)
	if old, newer := c.await(repeated), c.await(corrected); old.Outcome == writing.Saved && old.Version > newer.Version {
		t.Errorf("the repeat is on top: %+v, and the correction got %+v", old, newer)
	}
}

func TestAFirstTryFromAPauseMovesItsRepeatBackHoweverItIsRead(t *testing.T) {
	for _, queued := range []bool{false, true} {
		c := newCrew(t, 1, 2)
		owner, old, correction, again := c.devices[0], firstTry("empty", "old"), firstTry("2 trapped", "new"), firstTry("empty", "old")
		owner.expect(writing.Saved, firstTry("unsearched", "base"))
		c.run(20 * time.Second)
		old.Arrived, correction.Arrived, again.Arrived = owner.clock()-9*time.Second, owner.clock()-5*time.Second, owner.clock()-2*time.Second
		if owner.expect(writing.Saved, correction); queued {
			again = owner.queue(again)()
		}
		id := owner.begin(again)
		if owner.writer().Note(old); c.await(id).Reason != writing.Superseded {
			t.Errorf("the repeat gets %+v", c.await(id))
		}
	}
}

func TestAHeadKeepsItsPlaceThroughACrashInMidUpload(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, head := c.devices[0], firstTry("", "old")
	owner.expect(writing.Saved, firstTry("unsearched", "base"))
	c.run(15 * time.Second)
	owner.writer().Note(head)
	c.run(time.Second)
	owner.restart()
	c.run(3 * time.Second)
	owner.expect(writing.Saved, firstTry("2 trapped", "new"))
	owner.expectUnconfirmed(writing.Superseded, keyed("empty", "old"))
}

// A socket tells the time only to some milliseconds, so a write can seem to have come before the one that it followed.
func TestAWritesOwnHeadDoesNotPutItBelowTheOneBefore(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, next := c.devices[0], firstTry("2 trapped", "new")
	c.run(time.Second)
	next.Arrived = owner.clock() - time.Millisecond
	owner.expect(writing.Saved, firstTry("empty", "old"))
	head := next
	head.Body = nil
	owner.writer().Note(head)
	owner.expect(writing.Saved, next)
}

func TestTheRepeatOfARefusedWriteStaysBelowAnEditAfterALostDisk(t *testing.T) {
	for name, edit := range map[string]writing.Request{"an edit": firstTry("2 trapped", "new"), "a deletion": {Name: "note", Delete: true}} {
		t.Run(name, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner, sent := c.devices[0], map[string]time.Duration{}
			base := owner.save("note", "unsearched")
			for n := range item.MaxPassed + 1 {
				sent[fmt.Sprint(n)] = owner.refuse(firstTry("empty", fmt.Sprint(n)))
			}
			top := owner.expect(writing.Saved, edit).Version
			owner.wipe()
			c.run(time.Minute)
			for n := range len(sent) {
				old := keyed("empty", fmt.Sprint(n))
				owner.expect(writing.NeedsDate, old)
				old.SentOver = base
				owner.expectUnconfirmed(writing.Superseded, c.repeatOf(old, sent[fmt.Sprint(n)]))
			}
			if got := owner.Highest(owner.KeyOf(0)); got != top {
				t.Errorf("version %d is on top of %d", got, top)
			}
		})
	}
}

func TestAFirstTryThatIsResentAfterManyEditsAndALostDiskStaysBelowThem(t *testing.T) {
	for _, where := range []string{"after a new edit", "among strangers"} {
		t.Run(where, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner, old := c.devices[0], firstTry("empty", "old")
			owner.expect(writing.Saved, old)
			for n := range 4 * item.MaxPassed {
				owner.save("note", fmt.Sprint(n))
			}
			owner.save("note", "2 trapped")
			if c.run(10 * time.Second); where == "among strangers" {
				owner.wipeApart(0)
				owner.expect(writing.Saved, old)
				c.devices[1].island = 0
			} else {
				owner.wipe()
				owner.save("note", "2 trapped")
				owner.expectUnconfirmed(writing.Superseded, old)
			}
			c.run(time.Minute)
			c.expectOnTop("2 trapped")
			if c.expectHolders(store.Displaced, "empty"); owner.Displaced(owner.KeyOf(0)) != 0 {
				t.Error("readers are told of a displaced version")
			}
		})
	}
}

func TestAnOwnerOnANewDiskKnowsAResentFirstTryAtOnceBesideItsBackup(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, old := c.devices[0], firstTry("empty", "old")
	owner.expect(writing.Saved, old)
	for n := range 4 * item.MaxPassed {
		owner.save("note", fmt.Sprint(n))
	}
	owner.save("note", "2 trapped")
	c.run(10 * time.Second)
	owner.wipe()
	owner.expectUnconfirmed(writing.Superseded, old)
	c.expectOnTop("2 trapped")
	if owner.wipe(); !owner.expect(writing.Saved, firstTry("3 trapped", "new")).Conflict {
		t.Error("a new write with no base is told of no conflict")
	}
}

func TestAResentFirstTryErasesNothingAfterTheBackupHasChanged(t *testing.T) {
	for _, change := range []string{"moved", "repaired", "away"} {
		t.Run(change, func(t *testing.T) {
			c := newCrew(t, 1, 3)
			owner, backup, other, old := c.devices[0], c.devices[1], c.devices[2], firstTry("empty", "old")
			other.island = 1
			owner.expect(writing.Saved, old)
			for n := range 4 * item.MaxPassed {
				owner.save("note", fmt.Sprint(n))
			}
			if change == "moved" {
				backup.island, other.island = 1, 0
			}
			owner.save("note", "2 trapped")
			switch change {
			case "repaired":
				backup.wipe()
			case "away": // only a copy is left in reach
				other.hearNews(owner)
				c.must(other.Admit(other.clock(), 0, owner.head(0)))
				owner.kill()
				backup.island, other.island = 1, 0
			}
			c.run(time.Minute)
			owner.wipe()
			if c.run(10 * time.Second); change != "away" {
				owner.expectUnconfirmed(writing.Superseded, old)
				owner.expect(writing.Saved, owner.overTip(firstTry("2 rescued", "new")))
				c.expectHolders(store.Displaced, "2 trapped")
				return
			}
			owner.expect(writing.Saved, old)
			c.run(time.Minute)
			c.expectConflict("2 trapped", true)
		})
	}
}

func TestAResentFirstTryOfADisplacedVersionStaysBelowTheEdit(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, old := c.devices[0], firstTry("empty", "old")
	owner.expect(writing.Saved, old)
	owner.wipeApart(0)
	owner.save("note", "2 trapped")
	c.devices[1].island = 0
	c.run(time.Minute)
	owner.expectUnconfirmed(writing.Superseded, old)
}
