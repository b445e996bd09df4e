package custody

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// meetFormat1 has an owner on an empty disk queue a write, restart, and get back a version of format 1. It returns the write's next try.
func meetFormat1(t *testing.T, r writing.Request) (*member, writing.Request) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(time.Minute)
	savedAt := owner.clock() - 30*time.Second
	try := owner.queue(r)
	c.must(owner.Store.Sync())
	owner.restart()
	const afterHashes = 32 + 32 + 64 + item.SignatureBytes
	bare := (&item.Commit{Owner: owner.id.Device, Name: "note", Version: 7}).Append(nil)
	counts := len(bare) - afterHashes - 1
	named, _, err := item.ParseHead(slices.Concat(bare[:counts], []byte{1, 0xa, 0xb, 0xc, 0xd}, bare[counts+1:])) // one write's hash
	c.must(err)
	head := owner.id.Seal(*named, []byte("empty"))
	owner.Announce(store.ListingOf(head, savedAt), store.Measured)
	c.must(owner.Admit(owner.clock(), 0, head))
	c.run(5 * time.Second)
	return owner, try()
}

func TestANewQueuedWriteIsSavedOverAVersionOfFormat1(t *testing.T) {
	owner, queued := meetFormat1(t, firstTry("2 trapped", "new"))
	owner.expect(writing.Saved, queued)
	owner.crew.run(time.Minute)
	owner.crew.expectOnTop("2 trapped")
	owner.expect(writing.NeedsDate, keyed("empty", "old"))
}

func TestAWriteThatAnEarlierReleaseQueuedIsSavedOverAVersionOfFormat1(t *testing.T) {
	old := firstTry("2 trapped", "new")
	old.Inherited, old.SentWall = true, time.Unix(1_800_000_060, 0)
	owner, queued := meetFormat1(t, old)
	owner.expect(writing.Saved, queued)
	owner.crew.run(time.Minute)
	owner.crew.expectOnTop("2 trapped")
}

func TestAWriteThatAnEarlierReleaseRefusedKeepsItsBase(t *testing.T) {
	for edited, want := range map[bool]writing.Outcome{false: writing.Saved, true: writing.Unconfirmed} {
		old, scratch := firstTry("empty", "old"), newCrew(t, 1, 2).devices[0]
		scratch.expect(writing.Saved, old) // only to learn its mark

		owner := newCrew(t, 1, 2).devices[0]
		stamp := wire.Writer{2, 0, 0, 0, 0} // a first try, at the start of run 1
		holding.WriteVersion(&stamp, owner.save("note", "unsearched"))
		if owner.Store.SetNote("sent/"+strconv.FormatUint(uint64(scratch.head(0).Mark), 36), stamp); edited {
			owner.save("note", "2 trapped")
		}
		owner.expect(want, old)
	}
}

func TestAResentFirstTryErasesNoEditOfAnEarlierRelease(t *testing.T) {
	for _, edit := range []string{"none", "after the loss", "before the loss"} {
		t.Run(edit, func(t *testing.T) {
			old, scratch := firstTry("empty", "old"), newCrew(t, 1, 2).devices[0]
			scratch.expect(writing.Saved, old) // only to learn its mark

			c := newCrew(t, 1, 2)
			owner := c.devices[0]
			head := owner.id.Seal(item.Commit{Name: "note", Version: 8, Parent: 7, Mark: 2}, []byte("2 trapped"))
			owner.Announce(store.ListingOf(head, owner.clock()), store.Measured)
			c.must(owner.Admit(owner.clock(), 0, head))
			if c.run(5 * time.Second); edit == "before the loss" {
				entry := wire.Writer{1, 0} // the first, with no parent
				entry.Fixed(uint64(scratch.head(0).Mark), 8)
				owner.Store.SetNote(holding.NoteName("list/", holding.VersionID{Key: head.Key(), Version: 7}), entry)
				owner.save("note", "2 trapped")
				owner.wipe()
				owner.expectUnconfirmed(writing.Superseded, old)
				return
			}
			if edit != "none" {
				owner.save("note", "2 trapped")
			}
			owner.expect(writing.Saved, old)
			c.run(time.Minute)
			c.expectConflict("2 trapped", true)
		})
	}
}

func TestAResentFirstTryStaysBelowAnEditThatOnlyAnOldListShowsToBeLater(t *testing.T) {
	for _, where := range []string{"beside its backup", "after a new edit", "among strangers", "with no list left"} {
		t.Run(where, func(t *testing.T) {
			old, scratch := firstTry("empty", "old"), newCrew(t, 1, 2).devices[0]
			scratch.expect(writing.Saved, old) // only to learn its mark

			c := newCrew(t, 1, 2)
			owner, backup := c.devices[0], c.devices[1]
			head := owner.id.Seal(item.Commit{Name: "note", Version: 8, Parent: 7, Mark: 2}, []byte("2 trapped"))
			owner.Announce(store.ListingOf(head, owner.clock()), store.Measured)
			c.must(owner.Admit(owner.clock(), 0, head))
			if c.run(time.Minute); where != "with no list left" {
				entry := wire.Writer{1, 0} // the first, with no parent
				entry.Fixed(uint64(scratch.head(0).Mark), 8)
				backup.Store.SetNote(holding.NoteName("list/", holding.VersionID{Key: head.Key(), Version: 7}), entry)
			}
			if where == "among strangers" {
				owner.wipeApart(0)
			} else {
				owner.wipe()
			}
			if c.run(10 * time.Second); where == "after a new edit" {
				owner.save("note", "2 trapped")
			}
			c.await(owner.begin(old))
			backup.island = 0
			if c.run(time.Minute); where != "with no list left" {
				c.expectOnTop("2 trapped")
				owner.restart()
				c.run(time.Minute)
				c.expectOnTop("2 trapped")
				return
			}
			// No byte on any disk tells it from a new write, which must go on top. So readers are told of both.
			c.expectOnTop("empty")
			c.expectConflict("2 trapped", true)
			owner.save("note", "2 trapped")
			c.run(time.Minute)
			if c.expectOnTop("2 trapped"); backup.Notices.Conflict(head.Key()) {
				t.Error("the next write has not settled it")
			}
		})
	}
}

func TestAResentFirstTryFromFarDownAnOldListStaysBelowEditsSinceTheUpgrade(t *testing.T) {
	for n := range 6 {
		edits, amongStrangers := []int{1, 3, 2 * item.MaxPassed}[n/2], n%2 == 1
		const listed = 2 * item.MaxPassed
		old, scratch := firstTry("empty", "old"), newCrew(t, 1, 2).devices[0]
		scratch.expect(writing.Saved, old) // only to learn its mark

		c := newCrew(t, 1, 2)
		owner := c.devices[0]
		head := owner.id.Seal(item.Commit{Name: "note", Version: listed + 1, Parent: listed, Mark: 2}, []byte("1 trapped"))
		owner.Announce(store.ListingOf(head, owner.clock()-2*history.RepeatFor), store.Measured) // it has no receipt here
		c.must(owner.Admit(owner.clock(), 0, head))
		for n := range uint64(listed) {
			entry := wire.Writer{1, byte(min(n, 1))}
			entry.Fixed(uint64(scratch.head(0).Mark)+n, 8)
			for _, d := range c.devices {
				d.Store.SetNote(holding.NoteName("list/", holding.VersionID{Key: head.Key(), Version: item.Version(n + 1)}), entry)
			}
		}
		c.run(time.Minute)
		for n := range edits {
			owner.expect(writing.Saved, owner.overTip(firstTry("2 trapped", strconv.Itoa(n))))
		}
		if c.run(time.Minute); owner.Displaced(head.Key()) != 0 {
			t.Error("an edit is displaced, though no disk was lost")
		}
		if !amongStrangers {
			owner.wipe()
			c.run(10 * time.Second)
			baseless := old
			baseless.NoBase = true
			owner.expect(writing.NeedsBase, baseless)
			if !owner.expect(writing.Saved, old).Conflict {
				t.Error("its writer is told of no conflict")
			}
			c.run(time.Minute)
			c.expectOnTop("2 trapped")
			continue
		}
		owner.wipeApart(0)
		owner.expect(writing.Saved, old)
		c.devices[1].island = 0
		c.run(time.Minute)
		c.expectOnTop("2 trapped")
	}
}
