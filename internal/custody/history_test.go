package custody

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

func TestOnlyACommitThatTheOwnerSignedUndoesAWrite(t *testing.T) {
	for signed, want := range map[bool]string{false: "repeat", true: "edit"} {
		c := newCrew(t, 1, 2)
		owner, holder := c.devices[0], c.devices[1]
		c.run(time.Second)
		owner.expect(Saved, keyed("edit", "edit"))
		owner.expect(Saved, keyed("repeat", "repeat"))

		forgotten := owner.head(0).Commit
		forgotten.Version, forgotten.Line, forgotten.Parent, forgotten.KeepFrom = 1, forgotten.Line+1, 0, 0
		if signed {
			forgotten = *owner.id.Sign(forgotten)
		}
		shown := message(opShow, owner.self, 1)
		holder.writeTiming(&shown, history.Timing{At: holder.clock() - time.Hour, Trust: history.Measured})
		holder.Send(forgotten.Append(shown))
		c.run(10 * time.Second)
		c.expectHolders(store.Pinned, want, 0, 1)
	}
}

// skip lets hours pass, in steps too long for any exchange.
func (c *crew) skip(d time.Duration) {
	for end := c.now + d; c.now < end; c.run(time.Second) {
		c.now += 10 * time.Minute
	}
}

func TestWhatAnUndatedWriteReplacesStaysOnTwoDisksForADay(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.expect(Saved, keyed("one", "a"))
	owner.expect(Saved, keyed("two", "b"))
	c.skip(23 * time.Hour)
	c.expectAnyRole("one", 0, 1)
	if status := owner.Status(); len(status.Displaced)+len(status.Risks) > 0 {
		t.Errorf("it is reported: %+v", status)
	}
	c.skip(2 * time.Hour)
	c.expectAnyRole("one")
}

func TestAWriteThatIsSurelyNewErasesAllThatWasKept(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.expect(Saved, keyed("one", "a"))
	owner.expect(Saved, keyed("two", "b"))
	fresh := keyed("three", "c")
	fresh.First = true
	owner.expect(Saved, fresh)
	c.expectAnyRole("one")
	c.expectAnyRole("two")
}

func TestAnUndatedDeletionKeepsTheBodyOnlyWhileItsOwnerMayHaveForgotten(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	deleteAfter := func(text string) {
		owner.expect(Saved, keyed(text, text))
		owner.expect(Saved, Request{Name: "note", Delete: true, IdempotencyKey: "delete " + text})
		c.run(time.Second)
	}
	deleteAfter("on a new disk")
	c.expectAnyRole("on a new disk", 0, 1)
	for _, d := range c.devices {
		if listed := d.Status().Displaced; len(listed) != 1 {
			t.Errorf("%v are listed for people to discard", listed)
		}
	}
	c.skip(25 * time.Hour)
	c.expectAnyRole("on a new disk")
	deleteAfter("a day later")
	c.expectAnyRole("a day later")

	c.devices[1].island = 1
	c.join("third")
	owner.restart()
	deleteAfter("before it has met its partner")
	c.expectAnyRole("before it has met its partner", 0, 2)
}

func TestReplacedBodiesGiveWayToWritesAndTheDeepestGoFirst(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, holder := c.devices[0], c.devices[1]
	owner.expect(Saved, Request{Name: "other", Body: []byte("rare"), IdempotencyKey: "rare"})
	owner.expect(Saved, Request{Name: "other", Body: []byte("edited"), IdempotencyKey: "edited"})
	for n := range 100 {
		owner.expect(Saved, keyed(fmt.Sprint(n, strings.Repeat("x", 100_000)), fmt.Sprint(n)))
	}
	c.run(time.Second)
	if used := holder.store.UsedBytes(); used > holder.limit/replacedPart+101_000 {
		t.Errorf("the holder uses %d bytes", used)
	}
	c.expectAnyRole("rare", 0, 1)
	c.expectAnyRole(fmt.Sprint(98, strings.Repeat("x", 100_000)), 0, 1)
	c.expectAnyRole(fmt.Sprint(0, strings.Repeat("x", 100_000)))
}

// The owner gets its last edit back from a mere copy, and its client sends all the earlier ones again.
func TestAnOwnerThatLacksItsListRefusesWritesBeforeItDropsAnEdit(t *testing.T) {
	const writes = 60
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	edit := func(n int) Request { return keyed(fmt.Sprint(n, strings.Repeat("x", 100_000)), fmt.Sprint(n)) }
	for n := range writes {
		owner.expect(Saved, edit(n))
	}
	owner.expect(Saved, keyed("latest", "latest"))
	c.join("reader")
	reader := c.devices[2]
	c.run(time.Second)
	reader.Recover(0)
	c.run(time.Second)
	backup.island = 1
	owner.wipe()
	c.run(2 * time.Second)

	refused := 0
	for n := range writes {
		if c.await(owner.begin(edit(n))).Reason == NoRoom {
			refused++
		}
	}
	if refused == 0 || refused > writes/2 {
		t.Errorf("%d of %d repeats were refused", refused, writes)
	}
	c.run(2 * time.Second)
	c.expectAnyRole("latest", 0, 1)
	backup.island = 0
	c.run(time.Minute)
	if holders := c.holders(store.Pinned, "latest"); len(holders) != 2 {
		t.Fatalf("the latest edit is pinned on %v", holders)
	}
	owner.expect(Saved, keyed("next", "next"))
}

func TestAnOwnerAsksAgainForAListThatNeverCame(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	for _, text := range []string{"one", "two", "three"} {
		owner.expect(Saved, keyed(text, text))
	}
	c.lose = losing(opList, opRelay)
	owner.wipe()
	c.run(5 * time.Second)
	owner.expect(Saved, keyed("one", "one"))
	c.run(time.Minute)
	c.lose = nil
	c.run(30 * time.Second)
	c.expectHolders(store.Pinned, "three", 0, 1)
}

func TestANewBackupGetsTheWholeListOfWrites(t *testing.T) {
	const writes = 500
	c := newCrew(t, 1, 3)
	owner := c.devices[0]
	for n := range writes {
		owner.expect(Saved, keyed(fmt.Sprint(n), fmt.Sprint(n)))
	}
	c.devices[1].kill()
	owner.expect(Saved, keyed("last", "last"))
	c.devices[2].restart()
	owner.wipe()
	owner.expect(Unconfirmed, keyed("0", "0"))
	if listed := len(owner.lists.of[item.KeyOf(owner.id.Device, "note")]); listed != writes+1 {
		t.Errorf("the owner has got %d of its %d writes back", listed, writes+1)
	}
	c.expectHolders(store.Pinned, "last", 0, 2)
}

func TestAWriteIsRefusedUnsignedIfTheAirCannotCarryIt(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.airIsFull = true
	if r := owner.expect(NotSaved, keyed("one", "a")); r.Reason != ChannelBusy || owner.store.Len() != 0 {
		t.Errorf("the reason is %q, and the catalog has %d items", r.Reason, owner.store.Len())
	}
}

func TestARepeatThatIsRefusedUnsignedIsNotCalledInProgress(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, repeat := c.devices[0], keyed("one", "a")
	owner.airIsFull, repeat.RepeatAfter = true, time.Minute
	if r := owner.expect(Unconfirmed, repeat); r.Reason != ChannelBusy {
		t.Errorf("the reason is %q", r.Reason)
	}
}

func TestACancelledWriteNeverAppearsUnlessItWasSigned(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(time.Second)
	if !owner.Cancel(owner.begin(keyed("one", "a"))) {
		t.Error("an unsigned write could not be called off")
	}
	c.lose = losing(opOffer)
	id := owner.begin(keyed("two", "b"))
	if c.run(time.Second); owner.Cancel(id) {
		t.Error("a signed write was said never to appear")
	}
	c.lose = nil
	c.run(10 * time.Second)
	c.expectAnyRole("one")
	c.expectHolders(store.Pinned, "two", 0, 1)
}
