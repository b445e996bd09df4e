package custody

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

func TestOnlyACommitThatTheOwnerSignedUndoesAWrite(t *testing.T) {
	for signed, want := range map[bool]string{false: "repeat", true: ""} {
		c := newCrew(t, 1, 2)
		owner, holder := c.devices[0], c.devices[1]
		c.run(time.Second)
		owner.expect(writing.Saved, owner.overTip(firstTry("edit", "edit")))
		owner.expect(writing.Saved, owner.overTip(firstTry("repeat", "repeat")))

		forgotten := owner.head(0).Commit
		forgotten.Pass(forgotten.Mark)
		forgotten.Version, forgotten.Line, forgotten.Parent, forgotten.Mark = 1, forgotten.Line+1, 0, forgotten.Mark+1
		forgotten.Deleted, forgotten.Size, forgotten.Digest = true, 0, sha256.Sum256(nil)
		if signed {
			forgotten = *owner.id.Sign(forgotten)
		}
		shown := holding.Message(holding.OpShow, owner.Self, 1)
		holder.WriteTiming(&shown, history.Timing{At: holder.clock() - time.Hour, Trust: history.Measured})
		shown.Age(time.Hour, time.Millisecond)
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

func TestAWriteThatIsNewErasesWhatItReplaces(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.expect(writing.Saved, owner.overTip(firstTry("one", "a")))
	owner.expect(writing.Saved, owner.overTip(firstTry("two", "b")))
	fresh := keyed("three", "c")
	fresh.First = true
	owner.expect(writing.Saved, owner.overTip(fresh))
	c.expectAnyRole("one")
	c.expectAnyRole("two")
}

func TestADeletionThatCanHideNoEditErases(t *testing.T) {
	for name, say := range map[string]func(*writing.Request, item.Version){
		"a first try":    func(r *writing.Request, held item.Version) { r.First, r.SentOver = true, held },
		"a dated repeat": func(r *writing.Request, held item.Version) { r.RepeatAfter, r.SentOver = time.Second, held },
		"a condition":    func(r *writing.Request, held item.Version) { r.IfMatch = held },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner, deletion := c.devices[0], writing.Request{Name: "note", Delete: true, IdempotencyKey: "delete"}
			owner.expect(writing.Saved, owner.overTip(firstTry("one", "a")))
			say(&deletion, owner.expect(writing.Saved, owner.overTip(firstTry("two", "b"))).Version)
			c.run(2 * time.Second)
			owner.expect(writing.Saved, deletion)
			c.expectAnyRole("one")
			c.expectAnyRole("two")
		})
	}
}

func bulky(n int) writing.Request {
	return keyed(fmt.Sprint(n, noise.String(100_000)), fmt.Sprint(n))
}

// The owner gets its last edit back from a mere copy, and its client sends all the earlier ones again.
func TestAWipedOwnerSavesNoUndatedWrite(t *testing.T) {
	const writes = 60
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	for n := range writes {
		first := bulky(n)
		first.First = true
		owner.expect(writing.Saved, owner.overTip(first))
	}
	owner.expect(writing.Saved, owner.overTip(firstTry("latest", "latest")))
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
		if r := c.await(owner.begin(bulky(n))); (r.Reason == writing.Superseded) != (n >= writes-item.MaxPassed) || r.Reason == "" && r.Outcome != writing.NeedsDate {
			t.Fatalf("repeat %d got %+v", n, r)
		}
	}
	c.expectHolders(store.Pinned, "latest", 0, 1, 2)
	backup.island = 0
	c.run(time.Minute)
	c.run(5 * time.Minute) // the holders' next comparison leaves a third holder
	if holders := c.holders(store.Pinned, "latest"); len(holders) != 3 {
		t.Fatalf("the latest edit is pinned on %v", holders)
	}
	owner.expect(writing.Saved, owner.overTip(firstTry("next", "next")))
}

func TestAFirstTryThatIsSentAgainAfterALostDiskEndsBelowTheEdits(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	for _, text := range []string{"one", "two", "three"} {
		owner.expect(writing.Saved, owner.overTip(firstTry(text, text)))
	}
	c.devices[1].island = 1
	c.join("stranger")
	owner.wipe()
	owner.expect(writing.Saved, firstTry("one", "one"))
	c.devices[1].island = 0
	c.run(30 * time.Second)
	if holders := c.holders(store.Pinned, "three"); len(holders) != 2 || holders[0] != 0 {
		t.Errorf("the latest edit is pinned on %v", holders)
	}
}

func TestAWriteIsRefusedUnsignedIfTheAirCannotCarryIt(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.airIsFull = true
	if r := owner.expect(writing.NotSaved, firstTry("one", "a")); r.Reason != writing.ChannelBusy || owner.Store.Len() != 0 {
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
	if !owner.Writer.Cancel(owner.begin(firstTry("one", "a"))) {
		t.Error("an unsigned write could not be called off")
	}
	c.lose = losing(holding.OpOffer)
	id := owner.begin(firstTry("two", "b"))
	if c.run(time.Second); owner.Writer.Cancel(id) {
		t.Error("a signed write was said never to appear")
	}
	c.lose = nil
	c.run(10 * time.Second)
	c.expectAnyRole("one")
	c.expectHolders(store.Pinned, "two", 0, 1)
}
