package custody

import (
	"math"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/storage/store"
)

// leavePending gives a third device, which is then out of reach, a saved write that its card has yet to pin.
func leavePending(t *testing.T) (c *crew, owner, slow *member) {
	c = newCrew(t, 1, 3)
	owner, slow = c.devices[0], c.devices[2]
	slow.island = 1
	version := owner.save("note", "empty")
	slow.hearNews(owner)
	c.must(slow.Shelf.Move(store.Body{Version: version, Partner: owner.Self}, life.Receive, owner.head(0)))
	c.must(slow.Store.Sync())
	return c, owner, slow
}

func (c *crew) expectNoNoticeForAMinute(d *member) {
	c.t.Helper()
	for end := c.now + time.Minute; c.now < end; c.step() {
		if batch := d.Store.Work(); batch != nil {
			batch.Run(&d.hiccups)
			d.Store.Finish(batch)
		}
		if d.Displaced(d.KeyOf(0)) != 0 {
			c.t.Fatal("readers are told of a displaced version")
		}
	}
}

func TestAPendingWriteWhoseSuccessorHasPassedIsNotTakenForDisplaced(t *testing.T) {
	c, owner, slow := leavePending(t)
	keeper := slow.Keeper
	slow.Keeper = nil // so that it stays pending
	owner.save("note", "2 trapped")
	slow.Keeper = keeper
	slow.hearNews(owner)
	slow.Arrived(0, owner.head(0))
	c.expectNoNoticeForAMinute(slow)
	c.expectHolders(store.Displaced, "empty")
}

func TestAWriteThatACardLeavesPendingIsNotTakenForDisplaced(t *testing.T) {
	for name, lose := range map[string]func(sent) bool{"with its owner's verdict": nil, "with only a witness": losing(holding.OpVerdict)} {
		t.Run(name, func(t *testing.T) {
			c, owner, slow := leavePending(t)
			slow.kill()
			owner.save("note", "2 trapped")
			slow.start()
			slow.hiccups.renames, slow.island, c.lose = math.MaxInt, 0, lose
			slow.Store.Drive(true)
			slow.hearNews(owner)
			c.expectNoNoticeForAMinute(slow)
		})
	}
}

// loseLogUnder has an owner lose its log while "all clear" is unconfirmed.
func loseLogUnder(t *testing.T, meanwhile func(owner *member)) *crew {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.save("note", "empty")
	c.lose = losing(holding.OpOffer)
	owner.expect(writing.Unconfirmed, firstTry("all clear", "a"))
	meanwhile(owner)
	owner.kill()
	owner.disk.Lose("log")
	c.lose = nil
	owner.start()
	c.run(time.Minute)
	return c
}

func TestASignedWriteOutlastsTheLossOfTheLog(t *testing.T) { // bug 1379
	if len(loseLogUnder(t, func(*member) {}).holders(store.Pinned, "all clear")) < 2 {
		t.Error("it is never saved")
	}
}

func TestTheQueuedCorrectionOfASignedWriteOutlastsTheLossOfTheLog(t *testing.T) {
	var try func() writing.Request
	c := loseLogUnder(t, func(owner *member) {
		correction := firstTry("gas leak", "b")
		correction.SentOver = owner.Writer.Tip("note")
		try = owner.queue(correction)
	})
	c.devices[0].expect(writing.Saved, try())
	c.expectOnTop("gas leak")
}

func TestACorrectionThatIsQueuedAfterTheLossOfTheLogOutlastsARestart(t *testing.T) {
	for _, skew := range []time.Duration{0, -time.Hour} {
		for _, seen := range []*writing.Seen{nil, {Keys: []string{"a"}}} {
			c := newCrew(t, 1, 2)
			owner, correction := c.devices[0], firstTry("gas leak", "b")
			owner.save("note", "empty")
			c.lose = losing(holding.OpOffer)
			owner.expect(writing.Unconfirmed, owner.overTip(firstTry("all clear", "a")))
			owner.kill()
			owner.disk.Lose("log")
			owner.skew, correction.Seen = skew, seen
			owner.start()
			c.run(10 * time.Second)
			try := owner.queue(owner.overTip(correction))
			if c.run(10 * time.Second); try().Ticket.Seq == 0 {
				t.Fatal("it is refused over its user's own write")
			}
			owner.restart()
			c.lose = nil
			owner.expect(writing.Saved, try())
			c.run(time.Minute)
			c.expectOnTop("gas leak")
			c.expectAnyRole("all clear")
		}
	}
}

// Bug 1504. Its card fails to pin a write, so it refuses that. Another saves it, and this one gets only the news of the next edit.
func TestAWriteThatWasRefusedIsNotToldOfOnNewsAlone(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, failing, keeper := c.devices[0], c.devices[1], c.devices[2]
	keeper.island, failing.hiccups.refusesPins = 1, true
	owner.expect(writing.Unconfirmed, firstTry("empty", "a"))
	c.expectHolders(store.Pending, "empty", 0, 1)
	failing.island, keeper.island = 1, 0
	owner.expect(writing.Saved, keyed("empty", "a"))
	owner.save("note", "2 trapped")
	failing.hearNews(owner)
	failing.hiccups.refusesPins = false
	c.expectNoNoticeForAMinute(failing)
	c.expectHolders(store.Displaced, "empty", 1)
	failing.island = 0
	c.run(time.Minute)
	c.expectAnyRole("empty")
}
