package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

func madeOver(base item.Version, body string) writing.Request {
	r := firstTry(body, body)
	r.SentOver = base
	return r
}

func (d *member) discard(version item.Version) {
	d.crew.t.Helper()
	if found, err := d.Discard(0, version); !found || err != nil {
		d.crew.t.Fatalf("discarding gave %v, %v", found, err)
	}
}

func TestAConflictMakesNoOwnerForgetItsEarlierWrites(t *testing.T) { // bug 3025
	for resent, name := range []string{"not searched", "2 trapped", "one out", "medic called"} {
		t.Run(name, func(t *testing.T) {
			c := newCrew(t, 1, 3)
			owner := c.devices[0]
			c.run(time.Second)
			var writes []writing.Request
			write := func(base item.Version, body string) item.Version {
				writes = append(writes, madeOver(base, body))
				return owner.expect(writing.Saved, madeOver(base, body)).Version
			}
			second := write(write(0, "not searched"), "2 trapped")
			beaten := write(second, "one out")
			write(write(second, "medic called"), "both out")
			c.run(time.Minute)
			owner.discard(beaten)
			c.run(time.Minute)
			owner.wipe()
			c.run(time.Minute)
			if result := c.await(owner.begin(writes[resent])); result.Reason != writing.Superseded {
				t.Errorf("the repeat got %+v", result)
			}
			c.run(time.Minute)
			c.expectOnTop("both out")
		})
	}
}

func TestAReplacedVersionStaysGoneHoweverManyConflictsFollow(t *testing.T) { // bug 3025
	for edits := 2; edits <= 4; edits++ {
		c := newCrew(t, 1, 2)
		owner, away := c.devices[0], c.devices[1]
		first := owner.save("note", "2 trapped")
		away.kill()
		c.join("third")
		c.join("fourth")
		c.run(time.Minute)
		var top item.Version
		for n := range edits {
			beaten := top
			if top = owner.expect(writing.Saved, madeOver(first, fmt.Sprint("both out, says team ", n))).Version; n > 0 {
				c.run(time.Minute)
				owner.discard(beaten)
			}
		}
		c.run(time.Minute)
		owner.kill()
		away.start()
		c.run(10 * time.Second)
		away.Recover(0)
		c.run(time.Minute)
		c.expectAnyRole("2 trapped")
	}
}

func TestAnEditThatNamesTheTopAsSeenForNowIsNoConflict(t *testing.T) { // bug 3030
	c := newCrew(t, 1, 2)
	owner, edit := c.devices[0], firstTry("both out", "edit")
	edit.NoBase, edit.Seen = true, &writing.Seen{Versions: []item.Version{owner.save("note", "2 trapped")}, OnlyNow: true}
	edit = owner.queue(edit)()
	edit.Seen = edit.Seen.OnceAccepted()
	owner.expect(writing.Saved, edit)
	c.run(time.Minute)
	c.expectAnyRole("2 trapped")
}

func TestAConflictOutlastsItsOwnersDisk(t *testing.T) { // bug 3206
	c := newCrew(t, 1, 3)
	owner := c.devices[0]
	base := owner.save("note", "not searched")
	owner.expect(writing.Saved, madeOver(base, "2 trapped"))
	c.run(10 * time.Second)
	owner.expect(writing.Saved, madeOver(base, "all clear"))
	c.run(time.Minute)
	owner.wipe()
	c.run(3 * time.Minute)
	c.expectConflict("2 trapped", true)
}

func TestAQueuedDeletionErasesNothingThatTheWriteBeforeItHadToKeep(t *testing.T) { // bugs 3203, 3207
	for _, ahead := range []string{"waits", "is signed"} {
		t.Run(ahead, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner, backup := c.devices[0], c.devices[1]
			base := owner.save("note", "not searched")
			owner.expect(writing.Saved, madeOver(base, "2 trapped"))
			if backup.stalled = true; ahead == "waits" {
				backup.kill()
			}
			owner.begin(owner.queue(madeOver(base, "searched"))())
			c.run(20 * time.Second)
			if signed := c.holders(store.Pending, "searched") != nil; signed != (ahead == "is signed") {
				t.Fatalf("signed: %v", signed)
			}
			backup.kill()
			c.run(time.Minute)
			deletion := owner.overTip(firstTry("", "take it back"))
			deletion.Delete = true
			owner.begin(owner.queue(deletion)())
			c.run(time.Second)
			backup.start()
			backup.stalled = false
			if c.run(2 * time.Minute); !owner.Store.Entry(0).Deleted {
				t.Error("the note is not deleted")
			}
			c.expectConflict("2 trapped", true)
		})
	}
}

func TestTheTipOfAWriteThatIsRefusedNamesNoLaterSave(t *testing.T) { // bug 3208
	for _, restarts := range []bool{false, true} {
		c := newCrew(t, 1, 2)
		owner, backup := c.devices[0], c.devices[1]
		trapped := madeOver(owner.save("note", "not searched"), "2 trapped")
		backup.kill()
		sent := owner.clock()
		owner.expect(writing.NotSaved, trapped)
		owner.begin(owner.queue(madeOver(trapped.SentOver, "never saved"))())
		c.run(time.Second)
		clear := owner.overTip(firstTry("all clear", "clear"))
		if owner.Writer.Withdraw("never saved", true); clear.SentOver == trapped.SentOver {
			t.Fatal("the tip is not that of the waiting write")
		}
		backup.start()
		c.run(5 * time.Second)
		trapped.First, trapped.RepeatAfter = false, owner.clock()-sent
		if owner.expect(writing.Saved, trapped); restarts {
			c.must(owner.Store.Sync())
			owner.restart()
			c.run(5 * time.Second)
		}
		owner.expect(writing.Saved, clear)
		c.run(time.Minute)
		c.expectConflict("2 trapped", true)
	}
}

func TestARepeatGoesAboveTheVersionThatItHasSeen(t *testing.T) { // bug 3204
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.save("note", "not searched")
	c.run(time.Minute)
	seen := item.Version(owner.wall().Unix()-30) << item.VersionRandomBits // of a run that this disk has forgotten
	repeat := keyed("both rescued", "rescue")
	repeat.NoBase, repeat.RepeatAfter, repeat.Seen = true, 10*time.Second, &writing.Seen{Versions: []item.Version{seen}}
	owner.restart()
	c.run(5 * time.Second)
	if saved := owner.expect(writing.Saved, repeat).Version; saved <= seen {
		t.Errorf("it is saved as %d, below %d", saved, seen)
	}
}

func TestEditsThatWereQueuedBehindAConflictDoNotEndIt(t *testing.T) { // bug 3209
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	base := owner.save("note", "not searched")
	owner.expect(writing.Saved, madeOver(base, "2 trapped"))
	backup.kill()
	c.run(time.Minute)
	owner.begin(owner.queue(madeOver(base, "al clear"))())
	for _, text := range []string{"all claer", "all clear"} {
		c.run(5 * time.Second)
		owner.begin(owner.queue(owner.overTip(firstTry(text, text)))())
	}
	backup.start()
	c.run(2 * time.Minute)
	c.expectOnTop("all clear")
	c.expectConflict("2 trapped", true)
	owner.expect(writing.Saved, owner.overTip(firstTry("both out", "both out")))
	c.run(time.Minute)
	c.expectConflict("2 trapped", false)
}
