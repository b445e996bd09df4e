package custody

import (
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/store"
	"example.com/cairn/internal/writing"
)

func TestAReplacedBodyGetsANewHolderAfterEachLostDisk(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.expect(writing.Saved, keyed("one", "a"))
	owner.expect(writing.Saved, keyed("two", "b"))
	owner.expect(writing.Saved, keyed("three", "c"))
	for _, lost := range []*member{backup, owner, backup} {
		lost.wipe()
		c.run(time.Minute)
		c.expectHolders(store.Pinned, "three", 0, 1)
		c.expectHolders(store.Replaced, "one", 0, 1)
		c.expectHolders(store.Replaced, "two", 0, 1)
	}
	pulled := owner.pulled + backup.pulled
	if c.run(time.Minute); owner.pulled+backup.pulled > pulled || owner.Displaced(owner.KeyOf(0)) != 0 {
		t.Error("they go on sending bodies, or readers are told of one")
	}
	c.skip(25 * time.Hour)
	c.expectAnyRole("one", 0)
	owner.expect(writing.Saved, firstTry("surely new", "d"))
	c.expectAnyRole("one")
}

func TestAnEditUnderARepeatOutlastsTheDisksOfBothItsHolders(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, old := c.devices[0], keyed("empty", "old")
	owner.expect(writing.Saved, old)
	owner.wipeApart(0)
	owner.expect(writing.Saved, keyed("2 trapped", "edit"))
	owner.expect(writing.Saved, old)
	for _, lost := range []*member{c.devices[2], owner} {
		lost.wipe()
		c.run(time.Minute)
	}
	c.devices[1].island = 0
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
}

func TestRepairedReplacedBodiesStayWithinTheirShare(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		owner.expect(writing.Saved, keyed(strings.Repeat(key, 5000), key))
	}
	backup.limit = 30_000
	backup.wipe()
	c.run(2 * time.Minute)
	if bodies, bytes := backup.Shelf.ReplacedOf(false, 0); len(bodies) == 0 || bytes > backup.limit/2 {
		t.Errorf("it keeps %d bodies, of %d bytes", len(bodies), bytes)
	}
}
