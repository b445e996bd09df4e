package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/knownbug"
)

func TestAnUndatedRepeatStaysBelowAnEditThatWasFirstSentDuringARestart(t *testing.T) {
	known := knownbug.Expect(t, 320, "saved over the newer edit")
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(time.Second)
	base := owner.expect(Saved, firstTry("unsearched", "base")).Version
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
	owner.expect(Saved, newer)
	c.run(3 * time.Second)
	if result := c.await(owner.begin(old)); result.Outcome == Saved {
		known.Errorf("the repeat is saved over the newer edit: %+v", result)
	}
}

func TestAWriteThatWaitedWhenItsOwnerCrashedKeepsItsPlace(t *testing.T) {
	known := knownbug.Expect(t, 333, "saved over the newer edit")
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(time.Second)
	owner.expect(Saved, keyed("unsearched", "base"))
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
	owner.expect(Saved, keyed("2 trapped", "new"))
	c.run(3 * time.Second)
	if result := c.await(owner.begin(old)); result.Outcome == Saved {
		known.Errorf("the repeat is saved over the newer edit: %+v", result)
	}
}
