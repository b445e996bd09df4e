package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/storage/store"
)

func TestADeletionOverAQueuedRepeatErasesOnlyWhatThatCouldReplace(t *testing.T) {
	for _, dated := range []bool{true, false} {
		for _, corrected := range []bool{true, false} {
			t.Run(fmt.Sprint("dated ", dated, ", corrected ", corrected), func(t *testing.T) {
				c := newCrew(t, 1, 2)
				c.run(time.Second)
				owner, sent, repeat, want := c.devices[0], c.now, keyed("nobody here", "a"), writing.Saved
				owner.expect(writing.Saved, firstTry("nobody here", "a"))
				if c.run(5 * time.Second); corrected {
					owner.expect(writing.Saved, firstTry("two people", "b"))
					want = writing.ConditionFailed
				}
				c.run(5 * time.Second)
				owner.island = 1
				owner.wipe()
				if c.run(5 * time.Second); dated {
					repeat = c.repeatOf(repeat, sent)
				} else {
					repeat.IfAbsent = true
				}
				deletion := firstTry("", "c")
				deletion.Delete, deletion.After = true, "a"
				undone, try := owner.queue(repeat), owner.queue(deletion)
				owner.island = 0
				deletion = try()
				owner.begin(undone())
				if owner.expect(want, deletion); corrected {
					c.run(time.Minute)
					c.expectHolders(store.Pinned, "two people", 0, 1)
				}
			})
		}
	}
}

func TestADeletionGoesOverAnyQueuedWriteUnderItThatALostDiskHasSaved(t *testing.T) {
	for top, want := range map[string]writing.Outcome{"note": writing.Saved, "edit": writing.Saved, "correction": writing.ConditionFailed} {
		c := newCrew(t, 1, 2)
		owner, deletion := c.devices[0], firstTry("", "deletion")
		owner.expect(writing.Saved, firstTry("nobody here", "note"))
		owner.expect(writing.Saved, firstTry("nobody here", top))
		owner.wipe()
		c.run(10 * time.Second)
		note, edit := firstTry("nobody here", "note"), firstTry("nobody here", "edit")
		note.IfAbsent, edit.After, deletion.Delete, deletion.After = true, "note", true, "edit"
		owner.begin(owner.queue(note)())
		owner.begin(owner.queue(edit)())
		owner.expect(want, owner.queue(deletion)())
	}
}

func TestAFollowUpIsSavedIfALostDiskHasSavedItsQueuedRecord(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, record, followUp := c.devices[0], firstTry("2 trapped", "record"), firstTry("evacuated", "follow-up")
	followUp.Name, followUp.Subject = "note/@device0/state", "note"
	owner.expect(writing.Saved, record)
	owner.wipe()
	owner.begin(owner.queue(c.repeatOf(record, 0))())
	owner.expect(writing.Saved, owner.queue(followUp)())
}

func TestAnUndatedWriteGoesOverTheQueuedOneThatItWasSentOver(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, edit := c.devices[0], keyed("2 trapped", "b")
	owner.begin(owner.queue(firstTry("empty", "a"))())
	edit.SentOver = owner.Writer.Tip("note")
	owner.expect(writing.Saved, owner.queue(edit)())
}

func TestAWriteOverWaitingOnesThatAreDiscardedTakesTheirPlace(t *testing.T) {
	for _, story := range []string{"in one run", "over an earlier run's version", "after a restart", "behind two", "below a later edit"} {
		t.Run(story, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner := c.devices[0]
			if owner.save("note", "unsearched"); story == "over an earlier run's version" {
				owner.restart()
			}
			c.run(10 * time.Second)
			waiting := []writing.Request{firstTry("empty", "a")}
			if story == "behind two" {
				waiting = append(waiting, keyed("1 trapped", "b"))
			}
			for n, r := range waiting {
				r.SentOver = owner.Writer.Tip("note")
				r.Ticket, _ = owner.writer().Accept(r)
				owner.Writer.Queue(uint64(1000+n), r)
			}
			edit := keyed("2 trapped", "c")
			edit.SentOver = owner.Writer.Tip("note")
			try := owner.queue(edit)
			for _, r := range waiting {
				owner.Writer.Withdraw(r.IdempotencyKey, true)
			}
			switch c.run(time.Second); story {
			case "after a restart":
				owner.restart()
			case "below a later edit":
				owner.save("note", "all out")
				owner.expect(writing.Unconfirmed, try())
				return
			}
			owner.expect(writing.Saved, try())
			c.run(time.Minute)
			c.expectOnTop("2 trapped")
			c.expectHolders(store.Displaced, "unsearched")
		})
	}
}

func TestAWaitingRepeatsNumberIsABaseForThatWriteAlone(t *testing.T) {
	for _, discarded := range []bool{false, true} {
		c := newCrew(t, 1, 2)
		owner, waiting, other, edit := c.devices[0], keyed("1 trapped", "a"), keyed("all out", "b"), keyed("2 trapped", "c")
		waiting.SentOver = owner.save("note", "unsearched")
		other.SentOver = waiting.SentOver
		try := owner.queue(waiting)
		edit.SentOver = try().Ticket.Ceiling()
		if owner.restart(); discarded {
			owner.expect(writing.Saved, other)
			owner.expect(writing.Unconfirmed, edit)
			continue
		}
		owner.expect(writing.Saved, try())
		owner.expect(writing.Saved, edit)
		c.run(time.Minute)
		c.expectOnTop("2 trapped")
		c.expectHolders(store.Displaced, "1 trapped")
	}
}
