package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/storage/store"
)

func TestARepeatsDateCorrectsATryThatCameLate(t *testing.T) {
	for _, late := range []string{"the first try", "a repeat", "the first try, before a restart"} {
		t.Run(late, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner, abandoned := c.devices[0], firstTry("two people", "a")
			c.run(time.Second)
			sent := c.now
			if c.run(4 * time.Second); late == "a repeat" {
				abandoned = c.repeatOf(abandoned, sent+3*time.Second)
			}
			owner.expect(writing.Saved, firstTry("evacuated", "b"))
			c.run(10 * time.Second)
			owner.writer().Note(abandoned)
			if c.must(owner.Store.Sync()); late == "the first try, before a restart" {
				owner.restart()
			}
			c.run(8 * time.Second)
			owner.expect(writing.Unconfirmed, c.repeatOf(keyed("two people", "a"), sent))
			c.expectHolders(store.Pinned, "evacuated", 0, 1)
		})
	}
}

func TestARepeatsDateCorrectsALateTryThatWaits(t *testing.T) {
	for _, where := range []string{"in the outbox", "for a neighbour"} {
		t.Run(where, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner, late := c.devices[0], firstTry("two people", "a")
			c.run(time.Second)
			sent := c.now
			c.run(4 * time.Second)
			owner.expect(writing.Saved, firstTry("evacuated", "b"))
			c.run(10 * time.Second)
			try := owner.queue(late)
			var id uint64
			if where == "for a neighbour" {
				id = owner.begin(try())
			}
			if owner.writer().Note(c.repeatOf(late, sent)); id == 0 {
				id = owner.begin(try())
			}
			if got := c.await(id); got.Reason != writing.Superseded {
				t.Errorf("it gets %+v", got)
			}
			c.expectHolders(store.Pinned, "evacuated", 0, 1)
		})
	}
}

func TestAHoldersSetBackClockDoesNotSupersedeAPendingWrite(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("note", "empty")
	backup.kill()
	c.join("stranger")
	owner.skew = -time.Hour
	owner.wipe()
	c.run(time.Minute)
	edit := firstTry("2 trapped", "edit")
	c.lose = losing(holding.OpOffer)
	waiting := owner.begin(edit)
	c.run(time.Second)
	backup.skew = -time.Hour // so what it holds looks a second old
	backup.start()
	if got := c.await(waiting); got.Reason != writing.InProgress {
		t.Errorf("it gets %+v", got)
	}
	c.lose = nil
	owner.expect(writing.Saved, keyed("2 trapped", "edit"))
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
}

func TestAWriteGoesOverTheOneThatItNamesThoughTheDiskHasNoReceipt(t *testing.T) {
	for _, corrected := range []bool{false, true} {
		t.Run(fmt.Sprint("corrected ", corrected), func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner, next, want := c.devices[0], firstTry("2 trapped", "b"), writing.Saved
			if owner.expect(writing.Saved, firstTry("empty", "a")); corrected {
				owner.expect(writing.Saved, firstTry("empty", "another"))
				want = writing.ConditionFailed
			}
			owner.wipe()
			c.run(10 * time.Second)
			next.After = "a"
			owner.expect(want, next)
		})
	}
}

func TestADateThatErrsHighLetsNoOlderWritePass(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c := newCrew(t, 1, 2)
		owner, old := c.devices[0], firstTry("empty", "old")
		c.run(time.Minute)
		sent := owner.refuse(old)
		c.run(17 * time.Second)
		owner.expect(writing.Saved, c.repeatOf(keyed("2 trapped", "new"), c.now-30*time.Second))
		if restarts {
			owner.restart()
			c.run(2 * time.Minute)
		}
		owner.expectUnconfirmed(writing.OrderUnknown, c.repeatOf(old, sent))
		owner.expectUnconfirmed(writing.OrderUnknown, keyed("empty", "old"))
		owner.expectUnconfirmed(writing.OrderUnknown, c.repeatOf(keyed("locked", "never met"), sent))
	}
}

func TestAWriteCanBeMadeOverADeletion(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, next := c.devices[0], firstTry("2 trapped", "b")
	owner.save("note", "empty")
	next.After = "a"
	owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true, IdempotencyKey: "a", First: true})
	owner.expect(writing.Saved, next)
}

func TestAQueuedWriteIsNeverDatedBeforeTheVersionThatItFollows(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.save("note", "empty")
	c.run(10 * time.Second)
	queued := owner.queue(owner.overTip(firstTry("2 trapped", "queued")))()
	queued.Waited, queued.Trust = 13*time.Hour, history.WallClock // as the outbox has it once a clock that was set back has returned
	owner.expect(writing.Saved, queued)
	if age := owner.clock() - owner.Store.Entry(0).SavedAt; age > c.now {
		t.Errorf("it is %v old", age)
	}
}

func TestAPresumedOrderOutlastsTheCorrectionOfOneAge(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("note", "empty")
	owner.island = 1
	owner.wipe()
	c.run(10 * time.Second)
	try := owner.queue(firstTry("2 trapped", "queued"))
	owner.hearNews(backup)
	c.must(owner.Store.Sync())
	owner.restartWithClock(time.Hour) // which ages both alike
	owner.island = 0
	queued := try()
	queued.Trust = history.WallClock
	owner.expect(writing.Saved, queued)
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
}

// A clock that loses time while its device is off makes a right date look early.
func TestARightDateAfterARestartCostsAWriteOnlyWhatTheClockHasLost(t *testing.T) {
	for lost, want := range map[time.Duration]string{5 * time.Second: "", 15 * time.Second: writing.OrderUnknown, time.Hour: ""} {
		c := newCrew(t, 1, 2)
		owner, correction := c.devices[0], firstTry("gas leak", "b")
		c.run(time.Second)
		earlier := owner.queue(firstTry("gate is safe", "a"))
		c.run(10 * time.Second)
		sent, later := c.now, owner.queue(correction)
		owner.kill()
		c.run(20 * time.Second)
		owner.skew = -lost
		owner.start()
		c.run(5 * time.Second)
		owner.writer().Note(c.repeatOf(correction, sent))
		first, second := earlier(), later()
		first.Trust, second.Trust = history.WallClock, history.WallClock // as the outbox has them after a restart
		owner.expect(writing.Saved, first)
		if got := c.await(owner.begin(second)); got.Reason != want {
			t.Errorf("with %v lost it gets %+v", lost, got)
		}
	}
}
