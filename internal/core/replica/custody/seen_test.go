package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
)

func overSeen(r writing.Request, version item.Version, keys ...string) writing.Request {
	r.Seen = &writing.Seen{Versions: []item.Version{version}, Keys: keys}
	return r
}

func TestAWriteGoesOnlyOverWhatItsUserHasSeenOrWritten(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	read := owner.save("note", "not searched")
	mine, theirs := owner.begin(overSeen(firstTry("empty", "a"), read)), owner.begin(overSeen(firstTry("locked", "b"), read))
	if first, second := c.await(mine), c.await(theirs); first.Outcome != writing.Saved || second.Outcome != writing.ConditionFailed {
		t.Fatalf("two writes at once got %+v and %+v", first, second)
	}
	owner.expect(writing.Saved, overSeen(firstTry("2 trapped", "c"), read, "a"))
	owner.wipe() // so that only the version's commit names its write
	c.run(time.Minute)
	owner.expect(writing.ConditionFailed, overSeen(firstTry("locked", "d"), read, "a"))
	owner.expect(writing.Saved, overSeen(firstTry("3 trapped", "e"), read, "a", "c"))
}

func TestAWipedOwnerTakesAWriteOverWhatItHasForgotten(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	read := owner.save("note", "not searched")
	c.run(time.Minute)
	owner.wipeApart(0)
	owner.expect(writing.Saved, overSeen(firstTry("2 trapped", "a"), read))
}

func TestAQueuedWriteIsRefusedForAnEditThatTurnsUpLater(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	read := owner.save("note", "not searched")
	owner.save("note", "2 trapped")
	owner.island = 1
	owner.wipe()
	c.run(10 * time.Second)
	try := owner.queue(overSeen(firstTry("empty", "a"), read))
	owner.island = 0
	c.run(10 * time.Second)
	owner.expect(writing.ConditionFailed, try())
}

func TestAWriteWaitsForTheCommitThatCanShowTheTipToBeItsUsers(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	read := owner.save("note", "not searched")
	owner.expect(writing.Saved, firstTry("empty", "a"))
	owner.wipeApart(0)
	owner.hearNews(backup)
	owner.expect(writing.NotSaved, overSeen(firstTry("2 trapped", "b"), read, "a"))
	backup.island = 0
	c.run(10 * time.Second)
	owner.expect(writing.Saved, overSeen(firstTry("2 trapped", "c"), read, "a"))
}

func TestAWriteWhoseBodyWasSlowIsNotQueuedAheadOfOneThatItHasNotSeen(t *testing.T) { // bug 1501
	for name, guard := range map[string]func(*writing.Request){
		"seen now": func(r *writing.Request) { r.Seen = &writing.Seen{Versions: []item.Version{0}, OnlyNow: true} },
		"taken":    func(r *writing.Request) { r.IfAbsent, r.RefuseTaken = true, true },
	} {
		c := newCrew(t, 1, 2)
		owner := c.devices[0]
		owner.island = 1
		c.run(time.Minute)
		slow, quick := firstTry("gas leak", "slow"), firstTry("door is open", "quick")
		guard(&slow)
		guard(&quick)
		slow.Arrived = owner.clock()
		c.run(time.Second)
		if _, result := owner.writer().Accept(quick); result.Outcome != 0 {
			t.Fatalf("%s: the quick one gave %+v", name, result)
		}
		if _, result := owner.writer().Accept(slow); result.Outcome != writing.ConditionFailed {
			t.Errorf("%s: the slow one gave %+v", name, result)
		}
	}
}

func TestASlowWriteIsRefusedOnlyForAQueuedOneThatWouldGoOverItUnseen(t *testing.T) { // bug 1501
	for _, how := range []string{"after it", "wrote it", "wrote it, now", "no condition", "unseen"} {
		c := newCrew(t, 1, 2)
		owner := c.devices[0]
		base := owner.save("note", "not searched")
		owner.island = 1
		c.run(time.Minute)
		slow, quick, want := overSeen(firstTry("gas leak", "slow"), base), firstTry("door is open", "quick"), writing.Outcome(0)
		switch how {
		case "after it":
			quick.After = "slow"
		case "wrote it", "wrote it, now":
			quick = overSeen(quick, base, "slow")
			quick.Seen.OnlyNow = how != "wrote it"
		case "unseen":
			slow.Seen, slow.IfMatch, quick, want = nil, base, overSeen(quick, base), writing.ConditionFailed
			quick.Seen.OnlyNow = true
		}
		slow.Arrived = owner.clock()
		c.run(time.Second)
		if _, result := owner.writer().Accept(quick); result.Outcome != 0 {
			t.Fatalf("%s: the quick one gave %+v", how, result)
		}
		if _, result := owner.writer().Accept(slow); result.Outcome != want {
			t.Errorf("%s: the slow one gave %+v", how, result)
		}
	}
}

func TestAGuardedWriteErasesNoEditThatOnlyHasALowerNumber(t *testing.T) { // bug 1601
	for _, cause := range []string{"a repeat", "a slow clock"} {
		t.Run(cause, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner, theirs := c.devices[0], firstTry("2 trapped", "theirs")
			c.run(time.Minute)
			read := owner.save("note", "not searched")
			if cause == "a repeat" {
				owner.wipeApart(0)
				theirs = c.repeatOf(theirs, time.Minute)
			} else {
				owner.wipeApart(-time.Hour)
			}
			if lower := owner.expect(writing.Saved, theirs).Version; lower >= read {
				t.Fatalf("version %d is not below %d", lower, read)
			}
			owner.expect(writing.Saved, owner.overTip(overSeen(firstTry("empty", "mine"), read)))
			c.devices[1].island = 0
			c.run(time.Minute)
			c.expectOnTop("empty")
			c.expectConflict("2 trapped", true)
		})
	}
}
