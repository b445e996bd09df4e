package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/writing"
)

func TestAnUndatedRepeatStaysBelowAnEditThatWasFirstSentDuringARestart(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(time.Second)
	base := owner.expect(writing.Saved, firstTry("unsearched", "base")).Version
	old := keyed("empty", "old")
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
	owner.expect(writing.Saved, keyed("unsearched", "base"))
	c.run(15 * time.Second)
	old := keyed("empty", "old")
	c.lose = func(sent) bool { return true }
	id := owner.begin(old)
	c.run(1500 * time.Millisecond)
	if result, answered := c.results[id]; answered {
		t.Fatalf("the write did not wait: %+v", result)
	}
	owner.restart()
	c.lose = nil
	c.run(3 * time.Second)
	owner.expect(writing.Saved, keyed("2 trapped", "new"))
	c.run(3 * time.Second)
	if result := c.await(owner.begin(old)); result.Outcome == writing.Saved {
		t.Errorf("the repeat is saved over the newer edit: %+v", result)
	}
}

func TestAWriteWhoseBodyNeverCameKeepsItsPlace(t *testing.T) {
	for _, corrected := range []bool{true, false} {
		c := newCrew(t, 1, 2)
		owner, head := c.devices[0], keyed("", "old")
		c.run(time.Second)
		owner.expect(writing.Saved, keyed("unsearched", "base"))
		c.run(time.Second)
		head.Unread, head.Arrived = true, owner.clock()
		c.run(time.Second)
		if corrected {
			owner.expect(writing.Saved, keyed("2 trapped", "new"))
		}
		owner.Writer.Meet(owner.clock(), head)
		c.must(owner.Store.Sync())
		owner.restart()
		if corrected {
			owner.expectUnconfirmed(writing.Superseded, keyed("empty", "old"))
		} else {
			owner.expect(writing.Saved, keyed("empty", "old"))
		}
	}
}

func TestADatedFirstTryThatWaitedWhenItsOwnerCrashedKeepsItsPlace(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(time.Second)
	owner.expect(writing.Saved, keyed("unsearched", "base"))
	c.run(15 * time.Second)
	c.lose = func(sent) bool { return true }
	owner.begin(firstTry("empty", "old"))
	c.run(1500 * time.Millisecond)
	owner.restart()
	c.lose = nil
	c.run(3 * time.Second)
	owner.expect(writing.Saved, keyed("2 trapped", "new"))
	c.run(3 * time.Second)
	if result := c.await(owner.begin(keyed("empty", "old"))); result.Outcome == writing.Saved {
		t.Errorf("the repeat is saved over the newer edit: %+v", result)
	}
}

// After a pause, requests are read in any order. Their sockets tell when each came.
func TestAnUndatedRepeatThatIsReadBeforeItsFirstTryStaysBelowACorrection(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, abandoned, correction, repeat := c.devices[0], keyed("empty", "old"), firstTry("2 trapped", "new"), keyed("empty", "old")
	owner.expect(writing.Saved, keyed("unsearched", "base"))
	c.run(20 * time.Second)
	abandoned.Abandoned = true
	abandoned.Arrived, correction.Arrived, repeat.Arrived = owner.clock()-9*time.Second, owner.clock()-5*time.Second, owner.clock()-2*time.Second
	repeated := owner.begin(repeat)
	owner.Writer.Meet(owner.clock(), abandoned)
	corrected := owner.begin(correction)
	if old, newer := c.await(repeated), c.await(corrected); old.Outcome == writing.Saved && old.Version > newer.Version {
		t.Errorf("the repeat is on top: %+v, and the correction got %+v", old, newer)
	}
}

func TestAFirstTryFromAPauseMovesItsRepeatBackHoweverItIsRead(t *testing.T) {
	for _, first := range []string{"abandoned", "cut", "waiting", "dated"} {
		for _, repeat := range []string{"direct", "queued"} {
			t.Run(first+" "+repeat, func(t *testing.T) {
				c := newCrew(t, 1, 2)
				owner, old, correction, again := c.devices[0], keyed("empty", "old"), firstTry("2 trapped", "new"), keyed("empty", "old")
				owner.expect(writing.Saved, keyed("unsearched", "base"))
				c.run(20 * time.Second)
				old.Arrived, correction.Arrived, again.Arrived = owner.clock()-9*time.Second, owner.clock()-5*time.Second, owner.clock()-2*time.Second
				old.Abandoned, old.Unread, old.First, again.Paused = first != "waiting", first == "cut", first == "dated", 8*time.Second
				owner.expect(writing.Saved, correction)
				var id uint64
				if again.Stamp = owner.Writer.Meet(owner.clock(), again).Stamp; repeat == "direct" {
					again.Stamp = history.Stamp{}
					id = owner.begin(again)
				}
				c.run(writing.BacklogReadIn / 2)
				if owner.Writer.Meet(owner.clock(), old); repeat == "queued" {
					again.Retried, again.Arrived = true, 0
					id = owner.begin(again)
				}
				if got := c.await(id); got.Reason != writing.Superseded {
					t.Errorf("the repeat gets %+v", got)
				}
			})
		}
	}
}

func TestAHeadKeepsItsPlaceThroughACrashInMidUpload(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, head := c.devices[0], keyed("", "old")
	owner.expect(writing.Saved, keyed("unsearched", "base"))
	c.run(15 * time.Second)
	head.Unread = true
	owner.Writer.Meet(owner.clock(), head)
	c.run(time.Second)
	owner.restart()
	c.run(3 * time.Second)
	owner.expect(writing.Saved, keyed("2 trapped", "new"))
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
	head.Body, head.Unread = nil, true
	owner.Writer.Meet(owner.clock(), head)
	owner.expect(writing.Saved, next)
	if notes := len(owner.Writer.Sendings.Names); notes != 1 {
		t.Errorf("%d notes are left", notes)
	}
}
