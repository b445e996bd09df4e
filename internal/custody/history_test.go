package custody

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/longtest"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/writing"
)

func TestOnlyACommitThatTheOwnerSignedUndoesAWrite(t *testing.T) {
	for signed, want := range map[bool]string{false: "repeat", true: "edit"} {
		c := newCrew(t, 1, 2)
		owner, holder := c.devices[0], c.devices[1]
		c.run(time.Second)
		owner.expect(writing.Saved, keyed("edit", "edit"))
		owner.expect(writing.Saved, keyed("repeat", "repeat"))

		forgotten := owner.head(0).Commit
		forgotten.Version, forgotten.Line, forgotten.Parent, forgotten.KeepFrom = 1, forgotten.Line+1, 0, 0
		if signed {
			forgotten = *owner.id.Sign(forgotten)
		}
		shown := holding.Message(holding.OpShow, owner.Self, 1)
		holder.WriteTiming(&shown, history.Timing{At: holder.clock() - time.Hour, Trust: history.Measured})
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
	owner.expect(writing.Saved, keyed("one", "a"))
	owner.expect(writing.Saved, keyed("two", "b"))
	c.skip(23 * time.Hour)
	c.expectAnyRole("one", 0, 1)
	if status := owner.Status(); len(status.Displaced)+len(status.Risks) > 0 {
		t.Errorf("it is reported: %+v", status)
	}
	c.skip(2 * time.Hour)
	c.expectAnyRole("one", 0)
	owner.limit = 100 // it has no room to spare
	owner.restart()
	c.skip(2 * time.Hour)
	c.expectAnyRole("one")
}

func TestAWriteThatIsSurelyNewErasesAllThatWasKept(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.expect(writing.Saved, keyed("one", "a"))
	owner.expect(writing.Saved, keyed("two", "b"))
	fresh := keyed("three", "c")
	fresh.First = true
	owner.expect(writing.Saved, fresh)
	c.expectAnyRole("one")
	c.expectAnyRole("two")
}

func TestAnUndatedDeletionKeepsTheBodyUntilItsOwnerHasRunForADay(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	deleteAfter := func(text string) {
		owner.expect(writing.Saved, keyed(text, text))
		owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true, IdempotencyKey: "delete " + text})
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
	c.expectAnyRole("on a new disk", 0) // the deletion may have been a repeat, so only a person may erase it
	found, err := owner.Discard(0, owner.Status().Displaced[0].Version)
	if c.must(err); !found {
		t.Error("it cannot be discarded")
	}
	c.expectAnyRole("on a new disk")
	deleteAfter("a day later")
	c.expectAnyRole("a day later")

	owner.expect(writing.Saved, keyed("from before the restart", "before"))
	c.run(time.Minute)
	owner.restart()
	owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true, IdempotencyKey: "delete before"})
	c.expectAnyRole("from before the restart")
	c.run(time.Minute)
	deleteAfter("on a disk that may be old")
	c.expectAnyRole("on a disk that may be old", 0, 1)
}

func TestADeletionThatCanHideNoEditErases(t *testing.T) {
	for name, say := range map[string]func(*writing.Request, item.Version){
		"a first try":    func(r *writing.Request, _ item.Version) { r.First = true },
		"a dated repeat": func(r *writing.Request, _ item.Version) { r.RepeatAfter = time.Second },
		"a condition":    func(r *writing.Request, held item.Version) { r.IfMatch = held },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner, deletion := c.devices[0], writing.Request{Name: "note", Delete: true, IdempotencyKey: "delete"}
			owner.expect(writing.Saved, keyed("one", "a"))
			say(&deletion, owner.expect(writing.Saved, keyed("two", "b")).Version)
			c.run(2 * time.Second)
			owner.expect(writing.Saved, deletion)
			c.expectAnyRole("one")
			c.expectAnyRole("two")
		})
	}
}

func bulky(n int) writing.Request {
	return keyed(fmt.Sprint(n, strings.Repeat("x", 100_000)), fmt.Sprint(n))
}

// writeUntilRefused returns how many bulky writes were saved.
func (d *member) writeUntilRefused(cause string) (saved int) {
	d.crew.t.Helper()
	for ; saved < 100; saved++ {
		if r := d.crew.await(d.begin(bulky(saved))); r.Outcome != writing.Saved {
			if r.Outcome != writing.NotSaved || r.Reason != writing.NoRoom || r.Cause != cause || len(d.Status().Risks) == 0 {
				d.crew.t.Fatalf("the refusal is %+v, and the risks are %q", r, d.Status().Risks)
			}
			break
		}
	}
	return saved
}

func TestAnUndatedWriteIsRefusedBeforeAReplacedBodyIsDropped(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, holder := c.devices[0], c.devices[1]
	saved := owner.writeUntilRefused(writing.KeptNearby)
	if want := 1 + int(holding.ReplacedShare*float64(holder.limit))/101_000; saved != want {
		t.Fatalf("%d writes were saved, want %d", saved, want)
	}

	// Other writes still fit, and take no replaced body's room.
	for n := 0; c.await(owner.begin(writing.Request{Name: fmt.Sprint("other", n), Body: bulky(100 + n).Body})).Outcome == writing.Saved; n++ {
		c.run(2 * time.Second)
	}
	if backups := holder.Status().Backups; backups < 4 {
		t.Errorf("only %d backups fit beside the replaced bodies", backups)
	}
	for n := range saved {
		c.expectAnyRole(string(bulky(n).Body), 0, 1)
	}

	owner.expect(writing.Saved, writing.Request{Name: "other0", Delete: true})
	fresh := bulky(200)
	fresh.First = true
	owner.expect(writing.Saved, fresh)
	owner.expect(writing.Saved, bulky(201))
}

// The owner gets its last edit back from a mere copy, and its client sends all the earlier ones again.
func TestAnOwnerThatLacksItsListSavesNoUndatedWrite(t *testing.T) {
	const writes = 60
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	for n := range writes {
		first := bulky(n)
		first.First = true
		owner.expect(writing.Saved, first)
	}
	owner.expect(writing.Saved, keyed("latest", "latest"))
	c.join("reader")
	reader := c.devices[2]
	reader.limit = 8_000_000
	reader.restart()
	c.run(time.Second)
	reader.Recover(0)
	c.run(time.Second)
	backup.island = 1
	owner.wipe()
	c.run(2 * time.Second)

	for n := range writes {
		if r := owner.expect(writing.Unconfirmed, bulky(n)); r.Cause != writing.NoList {
			t.Fatalf("repeat %d got %+v", n, r)
		}
	}
	c.expectHolders(store.Pinned, "latest", 0, 1, 2)
	backup.island = 0
	c.run(time.Minute)
	if r := owner.expect(writing.Unconfirmed, bulky(0)); r.Reason != writing.Superseded {
		t.Fatalf("once the list has come, a repeat gets %+v", r)
	}
	c.run(5 * time.Minute) // the holders' next comparison releases the surplus backup
	if holders := c.holders(store.Pinned, "latest"); len(holders) != 2 {
		t.Fatalf("the latest edit is pinned on %v", holders)
	}
	owner.expect(writing.Saved, keyed("next", "next"))
}

func TestAnOwnerAsksAgainForAListThatNeverCame(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	for _, text := range []string{"one", "two", "three"} {
		owner.expect(writing.Saved, keyed(text, text))
	}
	c.devices[1].island = 1
	c.join("stranger")
	owner.wipe()
	owner.expect(writing.Saved, keyed("one", "one"))
	c.lose, c.devices[1].island = losing(holding.OpList, holding.OpRelay), 0
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "three")
	c.lose = nil
	c.run(30 * time.Second)
	if holders := c.holders(store.Pinned, "three"); len(holders) != 2 || holders[0] != 0 {
		t.Errorf("the latest edit is pinned on %v", holders)
	}
}

func TestANewBackupGetsTheWholeListOfWrites(t *testing.T) {
	const writes = 500
	c := newCrew(t, 1, 3)
	owner := c.devices[0]
	for n := range writes {
		owner.expect(writing.Saved, keyed(fmt.Sprint(n), fmt.Sprint(n)))
	}
	c.devices[1].kill()
	owner.expect(writing.Saved, keyed("last", "last"))
	c.devices[2].restart()
	owner.wipe()
	owner.expect(writing.Unconfirmed, keyed("0", "0"))
	c.run(time.Second)
	if listed := len(owner.Lists.Of[item.KeyOf(owner.id.Device, "note")]); listed != writes+1 {
		t.Errorf("the owner has got %d of its %d writes back", listed, writes+1)
	}
	c.expectHolders(store.Pinned, "last", 0, 2)
}

func TestAWriteIsRefusedUnsignedIfTheAirCannotCarryIt(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.airIsFull = true
	if r := owner.expect(writing.NotSaved, keyed("one", "a")); r.Reason != writing.ChannelBusy || owner.Store.Len() != 0 {
		t.Errorf("the reason is %q, and the catalog has %d items", r.Reason, owner.Store.Len())
	}
}

func TestARepeatThatIsRefusedUnsignedIsNotCalledInProgress(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, repeat := c.devices[0], keyed("one", "a")
	owner.airIsFull, repeat.RepeatAfter = true, time.Minute
	if r := owner.expect(writing.Unconfirmed, repeat); r.Reason != writing.ChannelBusy {
		t.Errorf("the reason is %q", r.Reason)
	}
}

func TestACancelledWriteNeverAppearsUnlessItWasSigned(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(time.Second)
	if !owner.Writer.Cancel(owner.begin(keyed("one", "a"))) {
		t.Error("an unsigned write could not be called off")
	}
	c.lose = losing(holding.OpOffer)
	id := owner.begin(keyed("two", "b"))
	if c.run(time.Second); owner.Writer.Cancel(id) {
		t.Error("a signed write was said never to appear")
	}
	c.lose = nil
	c.run(10 * time.Second)
	c.expectAnyRole("one")
	c.expectHolders(store.Pinned, "two", 0, 1)
}

func TestAnOwnerKeepsOnlySoManyReplacedBodies(t *testing.T) {
	longtest.Only(t, "it takes a minute")
	c := newCrew(t, 1, 3)
	for _, d := range c.devices {
		d.limit = 50_000_000
		d.restart()
	}
	owner := c.devices[0]
	for n := range holding.MaxReplaced + 1 {
		owner.expect(writing.Saved, keyed(fmt.Sprint(n), fmt.Sprint(n)))
	}
	if r := owner.expect(writing.NotSaved, keyed("more", "more")); r.Cause != writing.KeptHere || len(owner.Status().Risks) == 0 {
		t.Errorf("the refusal is %+v, and the risks are %q", r, owner.Status().Risks)
	}
}

func TestAWriteThatItsSenderRetriesIsNeverSignedBehindItsBack(t *testing.T) {
	for retried, holders := range map[bool][]int{false: {0, 1}, true: nil} {
		c := newCrew(t, 1, 2)
		owner := c.devices[0]
		owner.expect(writing.Saved, keyed("zero", "z"))
		owner.expect(writing.Saved, firstTry("one", "a")) // so that no kept body fills the list
		c.join("stranger")
		c.run(time.Second)
		c.lose = losing(holding.OpInquiry, holding.OpList, holding.OpRelay)
		owner.wipe()
		next := keyed("two", "b")
		next.Retried = retried
		owner.expect(writing.Unconfirmed, next)
		c.lose = nil
		c.run(time.Minute)
		c.expectAnyRole("two", holders...)
	}
}

func TestAnOwnerThatKnowsOfForgottenWritesKeepsAnEditUnderARepeatForDays(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.expect(writing.Saved, keyed("first", "a"))
	backup.island = 1
	c.join("stranger")
	owner.wipe()
	owner.expect(writing.Saved, keyed("edit", "b"))
	owner.expect(writing.Saved, keyed("first", "a"))
	c.lose, backup.island = losing(holding.OpList, holding.OpShow, holding.OpRelay), 0 // only its claim crosses
	c.run(20 * time.Second)
	c.lose, backup.island = nil, 1
	owner.limit = 100 // with room to spare it would keep the edit anyway
	owner.restart()
	c.skip(50 * time.Hour)
	owner.limit = backup.limit
	owner.restart()
	backup.island = 0
	c.run(time.Minute)
	if holders := c.holders(store.Pinned, "edit"); len(holders) < 2 {
		t.Errorf("the edit is pinned on %v", holders)
	}
}

// Seed 58027 of the search. Waiting for room, it kept the item's last version from getting a backup.
func TestAWriteThatWasPutOffIsGivenUpIfNobodyHasRoomForIt(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.expect(writing.Saved, keyed("one", "a"))
	owner.expect(writing.Saved, keyed("two", "b"))
	c.join("reader")
	reader := c.devices[2]
	reader.limit = 50_000
	reader.restart()
	c.run(time.Second)
	reader.Recover(0)
	c.run(time.Second)
	c.lose = losing(holding.OpInquiry, holding.OpAsk, holding.OpList, holding.OpRelay)
	owner.wipe()
	owner.expect(writing.Unconfirmed, bulky(1))
	c.lose = losing(holding.OpAsk)
	c.run(2 * time.Second) // the list comes
	c.devices[1].kill()
	c.lose = nil
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "two", 0, 2)
	if r := owner.expect(writing.Unconfirmed, bulky(1)); r.Reason != writing.NoRoom {
		t.Errorf("its repeat is unconfirmed as %q", r.Reason)
	}
}

// Seed 115251 of the search: a queue of them was still being saved minutes after its clients had gone.
func TestAWriteThatWasPutOffHoldsUpLaterOnesForAMinuteAtMost(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.expect(writing.Saved, keyed("one", "a"))
	c.join("stranger")
	c.run(time.Second)
	c.devices[1].kill()
	c.lose = losing(holding.OpInquiry)
	owner.wipe()
	owner.expect(writing.Unconfirmed, keyed("two", "b"))
	c.run(time.Minute)
	owner.save("note", "three")
	c.lose = nil
	if r := owner.expect(writing.Unconfirmed, keyed("two", "b")); r.Reason != writing.Superseded {
		t.Errorf("its repeat is unconfirmed as %q", r.Reason)
	}
}
