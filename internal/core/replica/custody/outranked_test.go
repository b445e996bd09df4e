package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
)

// The forgotten version has the higher number, and is the tip until the owner has signed its edit again.
func TestARepeatPassesNoEditThatAForgottenVersionOutranks(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("note", "empty")
	c.run(10 * time.Second)
	sent := c.now
	backup.island, owner.skew = 1, -time.Hour
	c.join("stranger")
	owner.wipe()
	c.run(time.Minute)
	owner.save("note", "2 trapped")
	backup.island = 0
	owner.hearNews(backup)
	owner.expectUnconfirmed(writing.Superseded, c.repeatOf(keyed("locked", "never met"), sent))
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
}

func TestAnImagesVersionStaysBelowAConflictAmongItsSuccessors(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, held := c.devices[0], firstTry("clear", "held up")
	c.run(time.Minute)
	owner.save("note", "not searched")
	c.must(owner.Store.Sync())
	owner.kill()
	owner.disk.Snapshot()
	owner.start()
	for n := range item.MaxPassed / 2 {
		held.SentOver = owner.save("note", fmt.Sprint(n))
	}
	owner.save("note", "2 trapped")
	c.run(5 * time.Second)
	owner.expect(writing.Saved, held)
	c.run(2 * time.Minute)
	c.join("reader")
	c.run(time.Second)
	c.devices[2].Recover(0)
	c.run(time.Second)
	c.devices[1].kill()
	owner.kill()
	owner.disk.Rollback()
	owner.skew = -time.Hour // so the image's version looks new
	owner.start()
	c.run(time.Minute)
	if top := string(owner.head(0).Body()); top != "clear" {
		t.Errorf("%q is on top", top)
	}
}

func TestAForkIsShownAgainToAWipedOwnerThatHadYetToHearOfItsItem(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("note", "empty")
	backup.island, owner.skew = 1, -time.Hour
	c.join("stranger")
	owner.wipe()
	c.run(time.Minute)
	owner.save("note", "2 trapped")
	owner.kill()
	backup.island = 0
	c.run(time.Second)
	c.devices[2].Recover(0)
	c.run(time.Minute)
	owner.wipe()
	owner.newsless, owner.stalled = true, true
	c.run(15 * time.Second)
	owner.newsless, owner.stalled = false, false
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
}

func TestARepeatThatOnlyAWallClockDatesEarlierEndsBelowANewWrite(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup, old := c.devices[0], c.devices[1], keyed("locked", "never met")
	old.SentOver = owner.save("note", "empty")
	sent := c.now
	backup.island, owner.skew = 1, -time.Hour
	c.join("stranger")
	owner.wipe()
	c.run(time.Minute)
	owner.save("note", "2 trapped")
	backup.island = 0
	owner.hearNews(backup)
	old = c.repeatOf(old, sent)
	old.Guessed = true
	c.await(owner.begin(old))
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
}

func TestNoGuessBringsASettledVersionBack(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("note", "empty")
	backup.island = 1
	c.join("stranger")
	stranger := c.devices[2]
	owner.wipe()
	c.run(time.Minute)
	owner.save("note", "2 trapped")
	backup.island = 0
	c.run(time.Minute)
	owner.kill()
	for _, d := range []*member{backup, stranger} {
		c.must(d.Store.Sync())
	}
	backup.kill()
	stranger.restartWithClock(6 * time.Hour) // which ages the later version, and not the earlier
	owner.wipe()
	c.run(time.Minute)
	backup.start()
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
}

func TestAWipedOwnerSettlesARepeatOfItsTipThoughALaterWriteIsQueued(t *testing.T) {
	for _, dated := range []bool{false, true} {
		c := newCrew(t, 1, 2)
		owner, repeat, sent := c.devices[0], keyed("empty", "a"), c.now
		version := owner.expect(writing.Saved, firstTry("empty", "a")).Version
		owner.wipe()
		c.run(time.Minute)
		owner.writer().Accept(firstTry("2 trapped", "b"))
		if dated {
			repeat = c.repeatOf(repeat, sent)
		}
		if got := owner.expect(writing.Saved, repeat); got.Version != version {
			t.Errorf("it gets %+v", got)
		}
	}
}
