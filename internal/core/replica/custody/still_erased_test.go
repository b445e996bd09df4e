package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
)

func TestAHeldUpFirstTryThatLandsRightBehindItsCorrectionKeepsIt(t *testing.T) { // bug 1214
	c := newCrew(t, 1, 2)
	owner, held := c.devices[0], firstTry("empty", "held up")
	c.run(time.Second)
	held.SentOver = owner.save("note", "not searched")
	owner.save("note", "2 trapped")
	owner.expect(writing.Saved, held)
	c.run(time.Minute)
	c.expectConflict("2 trapped", true)
}

func TestATryErasesNoCorrectionThatItsBaseLacks(t *testing.T) { // bug 1214
	for _, how := range []string{"plain", "with no base", "as a repeat", "as a repeat after a restart", "beside a waiting correction", "after a lost disk", "only racing"} {
		t.Run(how, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner, held := c.devices[0], firstTry("empty", "held up")
			if c.run(time.Minute); how != "with no base" {
				held.SentOver = owner.save("note", "not searched")
			}
			if how != "only racing" {
				c.run(5 * time.Second)
			}
			correction := owner.begin(writing.Request{Name: "note", Body: []byte("2 trapped")})
			if how != "beside a waiting correction" {
				c.await(correction)
			}
			switch c.step(); how {
			case "as a repeat after a restart":
				owner.restart()
				c.run(5 * time.Second)
				fallthrough
			case "as a repeat":
				held.RepeatAfter = time.Millisecond
			case "after a lost disk":
				owner.wipe()
				c.run(10 * time.Second)
			}
			owner.expect(writing.Saved, held)
			c.run(time.Minute)
			c.expectConflict("2 trapped", true)
		})
	}
}

func TestAHeldUpCreationUndoesNoLaterDeletionUnflagged(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, held := c.devices[0], firstTry("empty", "held up")
	c.run(time.Minute)
	held.IfAbsent = true
	c.run(5 * time.Second)
	owner.save("note", "2 trapped")
	owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true})
	owner.expect(writing.Saved, held)
	if c.run(time.Minute); !owner.Notices.Conflict(owner.KeyOf(0)) {
		t.Error("readers are told of no conflict")
	}
}

func TestACreationWithAnOldBaseUndoesNoLaterDeletionUnflagged(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, held, deletion := c.devices[0], firstTry("empty", "held up"), writing.Request{Name: "note", Delete: true}
	owner.save("note", "not searched")
	held.IfAbsent, held.SentOver = true, owner.expect(writing.Saved, deletion).Version
	owner.save("note", "2 trapped")
	owner.expect(writing.Saved, deletion)
	c.run(5 * time.Second)
	owner.expect(writing.Saved, held)
	if c.run(time.Minute); !owner.Notices.Conflict(owner.KeyOf(0)) {
		t.Error("readers are told of no conflict")
	}
}

func TestAHeldUpWriteConflictsWithACorrectionWhoseHoldersAreAway(t *testing.T) { // bug 1410
	for _, how := range []string{"first try", "repeat"} {
		held := firstTry("empty", "held up")
		if how == "repeat" {
			held.RepeatAfter = time.Second
		}
		t.Run(how, func(t *testing.T) { holdWhileHoldersAreAway(t, held) })
	}
}

func TestALookFromBeforeARestartHidesNoOrderFromAWholeDisk(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, refused, edit := c.devices[0], firstTry("empty", "refused"), firstTry("2 trapped", "edit")
	edit.SentOver = owner.save("note", "not searched")
	sent := owner.refuse(refused)
	c.run(time.Second)
	owner.restart()
	c.run(2 * time.Minute)
	owner.expect(writing.Saved, edit)
	owner.expectUnconfirmed(writing.Superseded, c.repeatOf(refused, sent))
}

func holdWhileHoldersAreAway(t *testing.T, held writing.Request) {
	c := newCrew(t, 1, 3)
	owner := c.devices[0]
	c.devices[2].island = 1
	c.run(5 * time.Minute)
	held.SentOver = owner.save("note", "not searched")
	c.run(5 * time.Second)
	owner.save("note", "2 trapped")
	owner.island = 1
	owner.wipe()
	c.run(20 * time.Second)
	owner.expect(writing.Saved, held)
	owner.island, c.devices[2].island = 0, 0
	if c.run(2 * time.Minute); !owner.Notices.Conflict(owner.KeyOf(0)) {
		t.Error("readers are told of no conflict")
	}
}

func TestAClockThatJumpsMakesNoConflictOfATimelyRepeat(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, repeat := c.devices[0], keyed("empty", "timely")
	c.run(time.Minute)
	repeat.SentOver = owner.save("note", "not searched")
	c.run(5 * time.Second)
	sent := c.now
	owner.restartWithClock(time.Hour)
	c.run(3 * time.Second)
	owner.begin(writing.Request{Name: "note", IfAbsent: true}) // which waits ahead of it, and then fails
	owner.expect(writing.Saved, c.repeatOf(repeat, sent))
	if c.run(time.Minute); owner.Displaced(owner.KeyOf(0)) != 0 {
		t.Error("readers are told of a displaced version")
	}
}

// forgetRefusals has an owner refuse two writes, and so many more that no commit names those. It then loses its disk.
func forgetRefusals(t *testing.T) (c *crew, first, second writing.Request) {
	return forgetManyRefusals(t, item.MaxOvertaken)
}

func forgetManyRefusals(t *testing.T, more int) (c *crew, first, second writing.Request) {
	c, first, second = newCrew(t, 1, 2), firstTry("empty", "first"), firstTry("clear", "second")
	owner := c.devices[0]
	owner.refuse(first)
	owner.refuse(second)
	for n := range more {
		owner.refuse(firstTry("locked", fmt.Sprint(n)))
	}
	owner.save("note", "1 trapped")
	owner.wipe()
	c.run(time.Minute)
	return c, first, second
}

func TestASecondResentFirstTryThatNoCommitNamesErasesNothing(t *testing.T) {
	for _, firstIsResent := range []bool{true, false} {
		c, first, second := forgetRefusals(t)
		owner := c.devices[0]
		if firstIsResent {
			owner.expect(writing.Saved, first)
		}
		c.run(time.Minute)
		owner.save("note", "2 trapped")
		owner.restart()
		owner.expect(writing.Saved, second)
		c.run(time.Minute)
		c.expectConflict("2 trapped", true)
	}
}

func TestWritesAfterForgottenRefusalsPileUpNoConflicts(t *testing.T) {
	for _, plain := range []bool{false, true} {
		c, _, _ := forgetRefusals(t)
		owner := c.devices[0]
		for n := range 3 {
			reading := firstTry(fmt.Sprint(n, " ppm"), fmt.Sprint("reading ", n))
			if reading.Keyless = plain; !plain {
				reading = owner.overTip(reading)
			}
			owner.expect(writing.Saved, reading)
		}
		c.run(time.Minute)
		c.expectAnyRole("0 ppm")
		c.expectAnyRole("1 ppm")
	}
}

func TestAResentFirstTryThatNoCommitNamesErasesNoEditWithoutABase(t *testing.T) {
	resendOverAnEditWithoutABase(t, item.MaxOvertaken)
}

func TestAResentFirstTryThatFollowsAHundredRefusalsErasesNoEditWithoutABase(t *testing.T) { // bug 1215
	resendOverAnEditWithoutABase(t, 100)
}

func resendOverAnEditWithoutABase(t *testing.T, refusals int) {
	c, first, _ := forgetManyRefusals(t, refusals)
	owner := c.devices[0]
	latest := owner.expect(writing.Saved, firstTry("2 trapped", "latest")).Version
	owner.expect(writing.Saved, first)
	c.run(time.Minute)
	if _, kept := owner.Store.Body(0, latest); !kept {
		t.Error("the latest edit is erased")
	}
}
