package custody

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

func firstTry(body, key string) writing.Request {
	r := keyed(body, key)
	r.First = true
	return r
}

// overTip gives a request the base that Cairn's clients look up.
func (d *member) overTip(r writing.Request) writing.Request {
	r.SentOver = d.Writer.Tip(r.Name)
	return r
}

// repeatOf dates a request that was first sent at a time of the crew's.
func (c *crew) repeatOf(r writing.Request, sent time.Duration) writing.Request {
	r.First, r.RepeatAfter = false, c.now-sent
	return r
}

// refuse has a lone owner turn a first try down, and returns when.
func (d *member) refuse(r writing.Request) (sent time.Duration) {
	d.crew.t.Helper()
	d.island, sent = 1, d.crew.now
	d.expect(writing.NotSaved, r)
	d.island = 0
	d.crew.run(time.Second)
	return sent
}

func (d *member) expectUnconfirmed(reason string, r writing.Request) {
	d.crew.t.Helper()
	if got := d.expect(writing.Unconfirmed, r); got.Reason != reason {
		d.crew.t.Fatalf("writing %.20q gave %+v, want %q", r.Body, got, reason)
	}
}

// restartWithClock restarts a device whose wall clock changes while it is off.
func (d *member) restartWithClock(skew time.Duration) {
	d.kill()
	d.skew = skew
	d.start()
}

// queue gives a write its ticket as the outbox does, and returns what makes the request that hands it on.
func (d *member) queue(r writing.Request) func() writing.Request {
	sent := cmp.Or(r.Arrived, d.clock()) - r.RepeatAfter
	r.Ticket, _ = d.writer().Accept(r)
	d.Writer.Withdraw(r.IdempotencyKey, false)
	return func() writing.Request {
		r.First, r.RepeatAfter, r.Arrived, r.Unseen, r.Waited = false, 0, 0, 0, d.clock()-sent
		return r
	}
}

func onEveryClock(t *testing.T, tell func(c *crew, owner *member, skew time.Duration)) {
	for _, skew := range []time.Duration{0, time.Hour, -time.Hour, -1_790_000_000 * time.Second} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			c := newCrew(t, 1, 2)
			c.run(time.Second)
			c.devices[0].expect(writing.Saved, firstTry("not searched", "base"))
			c.run(10 * time.Second)
			tell(c, c.devices[0], skew)
		})
	}
}

func TestARefusedWriteKeepsItsPlaceInTheOrderWhateverTheClockSays(t *testing.T) {
	onEveryClock(t, func(c *crew, owner *member, skew time.Duration) {
		old, between, last := firstTry("empty", "old"), firstTry("locked", "between"), firstTry("2 trapped", "last")
		sent := []time.Duration{owner.refuse(old), owner.refuse(between), owner.refuse(last)}
		owner.restartWithClock(skew)
		owner.expect(writing.Saved, c.repeatOf(between, sent[1]))
		owner.restartWithClock(2 * max(skew, 0))
		owner.expectUnconfirmed(writing.Superseded, c.repeatOf(old, sent[0]))
		owner.expectUnconfirmed(writing.Superseded, keyed("empty", "old"))
		owner.expect(writing.Saved, c.repeatOf(last, sent[2]))
		c.expectHolders(store.Pinned, "2 trapped", 0, 1)
	})
}

func TestAGuessedAgeNeitherLetsARepeatThroughNorCallsItSuperseded(t *testing.T) {
	onEveryClock(t, func(c *crew, owner *member, skew time.Duration) {
		before := c.now // neither first try arrives
		c.run(5 * time.Second)
		over := owner.expect(writing.Saved, firstTry("2 trapped", "edit")).Version
		c.run(5 * time.Second)
		after := c.now
		owner.kill()
		c.run(20 * time.Second)
		owner.skew = skew
		owner.start()
		old, last := keyed("empty", "old"), keyed("3 trapped", "last")
		for _, r := range []writing.Request{c.repeatOf(old, before), c.repeatOf(last, after)} {
			owner.expectUnconfirmed(writing.CatchingUp, r) // a neighbour may have measured the age
		}
		c.run(time.Minute)
		owner.expectUnconfirmed(writing.OrderUnknown, c.repeatOf(old, before))
		owner.expectUnconfirmed(writing.OrderUnknown, c.repeatOf(last, after))
		last.SentOver = over
		owner.expect(writing.Saved, c.repeatOf(last, after))
	})
}

func TestAGuessedDateProvesNothingAndAStampGivesTheAge(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.expect(writing.Saved, firstTry("2 trapped", "edit"))
	c.run(time.Minute)
	deletion := writing.Request{Name: "note", Delete: true, IdempotencyKey: "old", RepeatAfter: time.Second, Guessed: true}
	owner.expectUnconfirmed(writing.OrderUnknown, deletion)

	refused := firstTry("3 trapped", "last")
	sent := owner.refuse(refused)
	refused.First, refused.RepeatAfter, refused.Guessed = false, 1000*time.Hour, true
	owner.expect(writing.Saved, refused)
	if at := owner.Store.Entry(0).SavedAt - owner.offset; (at - sent).Abs() > time.Second {
		t.Errorf("it was first sent at %v, and is dated %v", sent, at)
	}
}

func TestEveryWaitCountsAgainstAWrite(t *testing.T) {
	for name, c := range map[string]struct {
		change func(r *writing.Request, arrived time.Duration)
		reason string
	}{
		"a repeat's upload": {func(r *writing.Request, arrived time.Duration) {
			r.Arrived, r.RepeatAfter = arrived+6*time.Second, 6*time.Second
		}, writing.Superseded},
		"a first try's upload": {func(r *writing.Request, arrived time.Duration) { r.Arrived, r.First = arrived, true }, writing.Superseded},
		"a pause":              {func(r *writing.Request, _ time.Duration) { r.RepeatAfter, r.Unseen = 6*time.Second, 20*time.Second }, writing.OrderUnknown},
		"a kept age":           {func(r *writing.Request, _ time.Duration) { r.RepeatAfter, r.Waited = 26*time.Second, time.Hour }, writing.Superseded},
	} {
		t.Run(name, func(t *testing.T) {
			crew := newCrew(t, 1, 2)
			owner, old := crew.devices[0], keyed("empty", "old")
			crew.run(time.Second)
			sent := owner.clock()
			crew.run(5 * time.Second)
			owner.expect(writing.Saved, firstTry("2 trapped", "edit"))
			crew.run(20 * time.Second)
			c.change(&old, sent)
			owner.expectUnconfirmed(c.reason, old)
		})
	}
}

func TestARestoredVersionIsLaterThanItsAge(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, restored := c.devices[0], firstTry("2 trapped", "restore")
	c.run(time.Minute)
	sent := c.now
	c.run(time.Second)
	restored.Type = item.MarkSame("", item.SameAs{Version: 1, Restored: true})
	restored.Waited, restored.Trust = time.Hour, history.WallClock
	owner.expect(writing.Saved, restored)
	owner.expectUnconfirmed(writing.Superseded, c.repeatOf(keyed("empty", "old"), sent))
}

func TestQueuedWritesKeepTheOrderOfTheirFirstSendings(t *testing.T) {
	onEveryClock(t, func(c *crew, owner *member, skew time.Duration) {
		sent := c.now
		c.run(5 * time.Second)
		owner.expect(writing.Saved, firstTry("2 trapped", "edit"))
		old := []func() writing.Request{owner.queue(c.repeatOf(keyed("locked", "a"), sent)), owner.queue(c.repeatOf(keyed("empty", "b"), sent+time.Second))}
		fresh := []func() writing.Request{owner.queue(firstTry("3 trapped", "c")), owner.queue(firstTry("4 trapped", "d"))}
		owner.restartWithClock(skew)
		for _, try := range old {
			owner.expectUnconfirmed(writing.Superseded, try())
		}
		for _, try := range fresh {
			owner.expect(writing.Saved, try())
			owner.restart()
		}
	})
}

func TestAQueuedWriteFromAnEarlierRunPassesNoVersionThatItsDiskHasNotSigned(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.expect(writing.Saved, firstTry("empty", "base"))
	deletion := owner.queue(writing.Request{Name: "note", Delete: true, IdempotencyKey: "old", First: true})
	c.run(10 * time.Second)
	owner.kill()
	owner.disk.Snapshot()
	owner.start()
	owner.save("note", "3 people")
	owner.kill()
	owner.disk.Rollback()
	owner.restartWithClock(time.Hour)
	owner.expectUnconfirmed(writing.Superseded, deletion())
}

func TestAnOvertakenWriteKeepsItsCondition(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	c.run(time.Second)
	owner.save("note", "2 trapped")
	backup.island = 1
	c.join("stranger")
	owner.skew = -time.Hour
	owner.wipe()
	c.run(5 * time.Second)
	blank := firstTry("blank form", "blank")
	blank.IfAbsent, c.lose = true, losing(holding.OpOffer)
	owner.expect(writing.Unconfirmed, blank)
	c.devices[2].island, backup.island = 1, 0
	c.run(time.Second)
	c.lose = nil
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "2 trapped", 0, 1)
}

func TestAWriteWaitsForItsHistoryFromWhenItsOwnerIsLevel(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("note", "a name")
	owner.wipe()
	c.lastID++
	owner.writer().Write(c.lastID, writing.Request{Name: "note", Delete: true, Wait: 30 * time.Second})
	for range 250 { // the catalog takes five seconds
		c.now += tick
		owner.Step(owner.clock(), owner.wall())
	}
	owner.hearNews(backup)
	owner.Step(owner.clock(), owner.wall())
	for range owner.Writer.Placings {
		t.Error("it goes ahead without the version that it replaces")
	}
	c.await(c.lastID)
	c.run(time.Second)
	c.expectAnyRole("a name")
}

func TestALoneOwnerOnANewDiskDoesNotDisownAnUndatedWrite(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.expect(writing.Saved, firstTry("two people", "a"))
	owner.island = 1
	owner.wipe()
	repeat := keyed("two people", "a")
	owner.expect(writing.NeedsDate, repeat)
	repeat.IfAbsent = true
	owner.expectUnconfirmed(writing.Alone, repeat)
}

func TestARepeatThatWasUnconfirmedCanBeTakenBackOnceItIsQueued(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, write := c.devices[0], keyed("wrong", "a")
	owner.island, write.RepeatAfter = 1, time.Minute
	owner.expect(writing.Unconfirmed, write)
	owner.begin(owner.queue(write)())
	if !owner.Writer.Withdraw("a", true).MayBeSaved {
		t.Error("it is said never to leave the device")
	}
	owner.island = 0
	c.run(time.Minute)
	c.expectAnyRole("wrong")
}

func TestAPendingWriteOutlastsAFailedReadAtTheStart(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.lose = losing(holding.OpOffer)
	owner.expect(writing.Unconfirmed, firstTry("2 trapped", "a"))
	owner.restart()
	c.lose, owner.hiccups.reads = nil, 1
	owner.Keeper = New(holding.Config{Store: owner.Store, Chunks: chunks.New(chunks.Config{Store: owner.Store}), Identity: owner.id, Host: owner, Rand: rand.New(rand.NewPCG(1, 0)), Budget: owner.limit, Session: 1}, owner.clock())
	c.run(30 * time.Second)
	c.expectHolders(store.Pinned, "2 trapped", 0, 1)
}

func TestARepeatPassesNoEditHoweverOftenItsOwnerIsWiped(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.expect(writing.Saved, owner.overTip(firstTry("empty", "old")))
	owner.expect(writing.Saved, owner.overTip(firstTry("2 trapped", "edit")))
	c.join("reader")
	c.run(time.Second)
	c.devices[2].Recover(0)
	c.run(time.Second)
	backup.island = 1
	for range 2 {
		owner.wipe()
		c.run(5 * time.Second)
		owner.expectUnconfirmed(writing.Superseded, keyed("empty", "old"))
	}
	backup.restart()
	backup.island = 0
	c.run(time.Minute)
	owner.expectUnconfirmed(writing.Superseded, keyed("empty", "old"))
	c.expectHolders(store.Pinned, "empty")
}

// repeatOverAnEditForDays has a wiped owner, which nothing tells of its loss, save an edit and then get the undated repeat of an older write.
func repeatOverAnEditForDays(t *testing.T, old writing.Request) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("note", "not searched")
	first := old
	first.First = true
	owner.expect(writing.Saved, first)
	backup.island = 1
	c.join("stranger")
	owner.wipe()
	owner.expect(writing.Saved, firstTry("2 trapped", "edit"))
	owner.expect(writing.NeedsDate, old)
	c.skip(50 * time.Hour)
	backup.island = 0
	c.run(time.Minute)
	if holders := c.holders(store.Pinned, "2 trapped"); len(holders) < 2 {
		t.Errorf("the edit is pinned on %v", holders)
	}
}

func TestAnEditUnderARepeatOutlastsDaysWithNoSignOfTheLoss(t *testing.T) {
	repeatOverAnEditForDays(t, keyed("empty", "old"))
}

func TestAnEditUnderARepeatedDeletionOutlastsDaysWithNoSignOfTheLoss(t *testing.T) {
	repeatOverAnEditForDays(t, writing.Request{Name: "note", Delete: true, IdempotencyKey: "old"})
}

func TestAnOutboxThatOutlivesTheLogHoldsUpNoLaterWrite(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.restartWithClock(time.Hour)
	c.run(time.Minute)
	try := owner.queue(firstTry("2 trapped", "queued"))
	owner.wipe()
	owner.expect(writing.Saved, try())
	owner.expect(writing.Saved, firstTry("3 trapped", "next"))
}

func TestAVersionThatWasSignedAgainIsNotDisplacedByItsOwnSuccessor(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, first := c.devices[0], c.devices[1]
	owner.expect(writing.Saved, owner.overTip(firstTry("one", "a")))
	owner.expect(writing.Saved, owner.overTip(firstTry("two", "b")))
	first.island = 1
	c.join("second")
	second := c.devices[2]
	c.run(time.Second)
	owner.expect(writing.Saved, owner.overTip(firstTry("three", "c")))
	c.run(5 * time.Second)
	second.island = 2
	c.join("stranger")
	owner.wipe()
	owner.expect(writing.Saved, firstTry("one", "a"))
	for _, holder := range []*member{first, second} {
		holder.island = 0
		c.run(time.Minute)
	}
	if holders := c.holders(store.Pinned, "three"); len(holders) < 2 {
		t.Errorf("the latest edit is pinned on %v", holders)
	}
	c.expectHolders(store.Displaced, "two")
}

func TestAWriteQueuedOnANewDiskIsSavedAfterARestart(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.save("note", "empty")
	owner.island = 1
	owner.wipe()
	c.run(10 * time.Second)
	try := owner.queue(firstTry("2 trapped", "queued"))
	c.must(owner.Store.Sync())
	owner.restart()
	owner.island = 0
	owner.expect(writing.Saved, try())
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "2 trapped", 0, 1)
	c.expectHolders(store.Displaced, "empty", 0, 1) // only wall clocks have shown the order
	for n, d := range c.devices {
		if d.Displaced(owner.KeyOf(0)) == 0 {
			t.Errorf("the readers of device %d are not told", n)
		}
	}
}

func TestTheTimeThatClocksRanOrdersWritesAcrossRestarts(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(time.Second)
	first := owner.queue(firstTry("empty", "a"))
	c.run(8 * time.Second)
	c.must(owner.Store.Close())
	owner.kill()
	sent := c.now
	c.run(time.Second)
	owner.start()
	second := owner.queue(c.repeatOf(keyed("2 trapped", "b"), sent))
	c.must(owner.Store.Sync())
	owner.restart()
	owner.expect(writing.Saved, first())
	owner.expect(writing.Saved, second())
}

func TestAFirstTryThatIsReadAfterItsRepeatStillDatesIt(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, correction := c.devices[0], firstTry("2 trapped", "b")
	c.run(time.Second)
	owner.expect(writing.Saved, firstTry("empty", "a"))
	c.run(3 * time.Second)
	sent := c.now
	correction.Arrived = owner.clock()
	c.run(5 * time.Second)
	repeat := c.repeatOf(keyed("2 trapped", "b"), sent)
	repeat.Unseen = 6 * time.Second
	id := owner.begin(repeat)
	if owner.writer().Note(correction); c.await(id).Outcome != writing.Saved {
		t.Errorf("the repeat got %+v", c.await(id))
	}
}

func TestAnAbandonedWriteIsStampedByItsArrivalAlone(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, abandoned := c.devices[0], firstTry("empty", "a")
	c.run(time.Second)
	abandoned.Arrived = owner.clock()
	c.run(time.Second)
	owner.expect(writing.Saved, firstTry("2 trapped", "b"))
	owner.writer().Note(abandoned)
	owner.expectUnconfirmed(writing.Superseded, keyed("empty", "a"))
}

func TestAFirstTryPassesNoRepeatThatMayBeLater(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, edit := c.devices[0], firstTry("wrong person", "edit")
	c.run(time.Second)
	edit.Arrived = owner.clock()
	c.run(8 * time.Second)
	correction := keyed("right person", "correction")
	correction.RepeatAfter, correction.Unseen = 4*time.Second, 8*time.Second
	owner.expect(writing.Saved, correction)
	owner.expectUnconfirmed(writing.OrderUnknown, edit)
}

func TestAWriteAbandonedOnASharedConnectionMayBeAsOldAsThePause(t *testing.T) {
	dated := keyed("empty", "a")
	dated.RepeatAfter = 8 * time.Second
	for name, tries := range map[string][2]writing.Request{"dated": {firstTry("empty", "a"), dated}, "bare": {firstTry("empty", "a"), keyed("empty", "a")}} {
		for _, corrected := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " corrected ", corrected), func(t *testing.T) {
				c := newCrew(t, 1, 2)
				owner, abandoned, correction := c.devices[0], tries[0], firstTry("2 trapped", "b")
				owner.expect(writing.Saved, firstTry("unsearched", "z"))
				c.run(10 * time.Second)
				correction.Arrived = owner.clock()
				c.run(3 * time.Second)
				abandoned.Arrived, abandoned.Unseen = owner.clock(), 8*time.Second
				if corrected {
					owner.expect(writing.Saved, correction)
				}
				if owner.writer().Note(abandoned); corrected {
					owner.expectUnconfirmed(writing.OrderUnknown, tries[1])
				} else {
					owner.expect(writing.Saved, tries[1])
				}
			})
		}
	}
}

func TestAQueuedWriteWhoseWaitNoClockCanTellPassesNoUnknownVersion(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.save("note", "2 trapped")
	owner.island = 1
	owner.wipe()
	c.run(10 * time.Second)
	try := owner.queue(firstTry("empty", "queued"))
	c.must(owner.Store.Sync())
	owner.restart()
	owner.island = 0
	queued := try()
	queued.Trust = history.SetBack // so it may have come with an old disk, from any time before
	owner.expectUnconfirmed(writing.OrderUnknown, queued)
}

func TestAQueuedWriteOnAnOldDiskStaysBelowACorrectionThoughTheClockIsSlow(t *testing.T) {
	for name, how := range map[string]struct {
		isNew       bool
		onSpareDisk time.Duration // the clock's error
	}{"an edit": {}, "a new item": {isNew: true}, "an edit, and the spare disk's clock is slow too": {onSpareDisk: -time.Hour}} {
		t.Run(name, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner := c.devices[0]
			if !how.isNew {
				owner.save("note", "not searched")
			}
			c.run(10 * time.Second)
			try := owner.queue(firstTry("empty", "queued"))
			c.must(owner.Store.Sync())
			owner.kill()
			owner.disk.Snapshot()
			owner.disk.Wipe()
			owner.skew = how.onSpareDisk
			owner.start()
			c.run(time.Minute)
			owner.save("note", "2 trapped")
			c.run(time.Minute)
			owner.kill()
			owner.disk.Rollback()
			owner.skew = -110 * time.Second // it has lost time, but has not gone back
			owner.start()
			c.run(10 * time.Second)
			queued := try()
			queued.Trust = history.WallClock
			owner.expectUnconfirmed(writing.OrderUnknown, queued)
		})
	}
}
