package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
)

// The key that the device has made is dated by the connection's last bytes, which came long after the write.
func TestTheRepeatOfAWriteThatWasLostInAPauseIsNotTooYoung(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, lost, repeat := c.devices[0], firstTry("empty", "a"), keyed("empty", "a")
	c.run(20 * time.Second)
	lost.Arrived, lost.Unseen = owner.clock(), 10*time.Second
	owner.writer().Note(lost)
	c.run(3 * time.Second)
	repeat.RepeatAfter, repeat.Guessed = 3*time.Second, true
	owner.expect(writing.Saved, repeat)
	if late := owner.Store.Entry(0).SavedAt - (lost.Arrived - lost.Unseen); late > 2*time.Second && !owner.Store.Guess(0).AtLeast() {
		t.Errorf("its age is %v too young", late)
	}
}

func TestADateNarrowsThePlaceOfAWriteThatWasLostInAPause(t *testing.T) {
	for sentAgo, want := range map[time.Duration]writing.Outcome{4 * time.Second: writing.Saved, 9 * time.Second: writing.Unconfirmed} {
		c := newCrew(t, 1, 2)
		owner, other, lost := c.devices[0], firstTry("gate is safe", "a"), firstTry("gas leak", "b")
		c.run(20 * time.Second)
		sent := c.now - sentAgo
		other.Arrived = owner.clock() - 7*time.Second
		lost.Arrived, lost.Unseen = owner.clock(), 10*time.Second
		owner.writer().Note(lost)
		owner.expect(writing.Saved, other)
		c.run(2 * time.Second)
		owner.expect(want, c.repeatOf(keyed("gas leak", "b"), sent))
	}
}

// Both came in several segments on idle connections, so either may have begun at any time in the pause.
func TestTheLaterOfTwoEditsThatWaitedOutAPauseIsSaved(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, edits := c.devices[0], []writing.Request{firstTry("gate is safe", "a"), firstTry("gas leak", "b")}
	c.run(20 * time.Second)
	paused := owner.clock() - 10*time.Second
	for n, edit := range edits {
		edit.Unseen = time.Duration(3+4*n) * time.Second
		edit.Arrived = paused + edit.Unseen
		owner.expect(writing.Saved, edit)
	}
	c.run(time.Minute)
	c.expectOnTop("gas leak")
	c.expectConflict("gate is safe", true)
}

func TestAQueuedRepeatKeepsItsMeasuredAgeAfterAStartWithAnotherClock(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, write := c.devices[0], firstTry("gas leak", "a")
	sent := owner.refuse(write)
	owner.restartWithClock(time.Hour)
	c.run(5 * time.Second)
	owner.expect(writing.Saved, owner.queue(c.repeatOf(write, sent))())
	if at := owner.Store.Entry(0).SavedAt - owner.offset; (at - sent).Abs() > time.Second {
		t.Errorf("it was first sent at %v, and is dated %v", sent, at)
	}
}

func TestAnUndatedRepeatWhoseFirstTryWasLostIsNotTooYoung(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, repeat := c.devices[0], keyed("gas leak", "a")
	repeat.IfMatch = owner.save("note", "gate is safe")
	sent := owner.clock()
	c.run(20 * time.Second)
	owner.expect(writing.Saved, repeat)
	if late := owner.Store.Entry(0).SavedAt - sent; late > 2*time.Second && !owner.Store.Guess(0).AtLeast() {
		t.Errorf("its age is %v too young", late)
	}
}

func TestAnAgeIsALowerBoundOnlyIfAFirstTryMayHaveBeenLost(t *testing.T) {
	for story, bound := range map[string]bool{
		"direct": true, "queued": true, "refused before": true, "a creation": true,
		"a first try": false, "its first try was met": false, "dated in the end": false, "over a version just saved": false,
	} {
		t.Run(story, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner, write := c.devices[0], keyed("gas leak", "a")
			if write.IfAbsent = story == "a creation"; !write.IfAbsent {
				write.IfMatch = owner.save("note", "gate is safe")
			}
			if story != "over a version just saved" {
				c.run(20 * time.Second)
			}
			switch story {
			case "queued":
				write.Ticket, _ = owner.writer().Accept(write)
				write.Trust = owner.Writer.Withdraw("a", false).Timing.Trust // as the outbox stores it
			case "refused before":
				owner.refuse(write)
			case "a first try":
				write.First = true
			case "its first try was met":
				owner.refuse(firstTry("gas leak", "a"))
			case "dated in the end":
				write = c.repeatOf(write, owner.refuse(write))
			}
			owner.expect(writing.Saved, write)
			c.run(time.Minute)
			for n, d := range c.devices {
				if got := d.Store.Guess(0).AtLeast(); got != bound {
					t.Errorf("a lower bound on device %d: %v", n, got)
				}
			}
		})
	}
}
