package custody

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// In these the client names its write's base and gives no date, so that it can send the same request again.

// crewWithARefusal returns a crew whose first device has refused such a write.
func crewWithARefusal(t *testing.T) (c *crew, owner *member, old writing.Request) {
	c, old = newCrew(t, 1, 2), keyed("empty", "old")
	owner = c.devices[0]
	old.SentOver = owner.save("note", "unsearched")
	owner.refuse(old)
	return c, owner, old
}

func TestARefusedWriteThatIsSentAgainStaysBelowAnEditAfterALostDisk(t *testing.T) {
	edit := func(d *member) { d.expect(writing.Saved, firstTry("2 trapped", "new")) }
	loseDisk := func(d *member) { d.wipe(); d.crew.run(time.Minute) }
	for name, steps := range map[string][]func(*member){
		"an edit": {edit},
		"an undated edit": {func(d *member) {
			undated := keyed("2 trapped", "new")
			undated.SentOver = d.head(0).Version
			d.expect(writing.Saved, undated)
		}},
		"an edit with no key":          {func(d *member) { d.save("note", "2 trapped") }},
		"a deletion":                   {func(d *member) { d.expect(writing.Saved, writing.Request{Name: "note", Delete: true}) }},
		"a restart and an edit":        {(*member).restart, edit},
		"an edit on each of two disks": {edit, loseDisk, func(d *member) { d.save("note", "3 trapped") }},
		"more edits than a commit names": {func(d *member) {
			for n := range item.MaxPassed + 1 {
				d.save("note", fmt.Sprint(n))
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			_, owner, old := crewWithARefusal(t)
			for _, step := range steps {
				step(owner)
			}
			loseDisk(owner)
			want := writing.Superseded
			if name == "an undated edit" { // that may itself have been sent first
				want = writing.OrderUnknown
			}
			owner.expectUnconfirmed(want, old)
			owner.expect(writing.Saved, firstTry("all out", "newest"))
			owner.expectUnconfirmed(writing.Superseded, old)
		})
	}
}

func TestARefusedWriteThatIsTheLatestIsSavedAfterALostDisk(t *testing.T) {
	c, owner, old := crewWithARefusal(t)
	owner.save("other", "2 trapped")
	owner.wipe()
	c.run(time.Minute)
	owner.expect(writing.Saved, old)
}

func TestARefusedWriteIsSavedOnceIfItNamesTheEdit(t *testing.T) {
	c, owner, old := crewWithARefusal(t)
	old.IfMatch = owner.save("note", "2 trapped")
	var versions [2]item.Version
	for n := range versions {
		owner.wipe()
		c.run(time.Minute)
		versions[n] = owner.expect(writing.Saved, old).Version
	}
	if versions[0] != versions[1] {
		t.Errorf("it is saved as %v", versions)
	}
}

func TestARefusedWriteThatIsSavedAmongStrangersEndsBelowAnEdit(t *testing.T) {
	c, owner, old := crewWithARefusal(t)
	owner.save("note", "2 trapped")
	owner.wipeApart(0)
	c.run(time.Minute)
	owner.expect(writing.Saved, old)
	c.devices[1].island = 0
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
	c.expectConflict("empty", false)
}

func TestAnEditOutlastsARepeatAndTheDisksOfBothItsHolders(t *testing.T) {
	c, owner, old := crewWithARefusal(t)
	owner.expect(writing.Saved, old)
	owner.wipeApart(0)
	owner.expect(writing.Saved, firstTry("2 trapped", "edit"))
	owner.expect(writing.Unconfirmed, old)
	for _, lost := range []*member{c.devices[2], owner} {
		lost.wipe()
		c.run(time.Minute)
	}
	c.devices[1].island = 0
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
}

func TestAnOwnerLearnsOfAForgottenEditThoughTheFirstMessagesAreLost(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	for _, text := range []string{"one", "two", "three"} {
		owner.expect(writing.Saved, owner.overTip(firstTry(text, text)))
	}
	owner.wipeApart(0)
	owner.expect(writing.Saved, firstTry("one", "one"))
	c.lose, c.devices[1].island = losing(holding.OpShow, holding.OpRelay), 0
	c.run(time.Minute)
	c.lose = nil
	c.run(30 * time.Second)
	c.expectOnTop("three")
}

func TestARefusedWriteWithNoBaseStaysBelowWhatOvertookIt(t *testing.T) {
	create := keyed("empty", "old")
	create.IfAbsent = true
	for kind, old := range map[string]writing.Request{"a creation": create, "a first try": firstTry("empty", "old")} {
		begin := func(t *testing.T) (*crew, *member) {
			c := newCrew(t, 1, 2)
			owner := c.devices[0]
			if owner.island = 1; c.await(owner.begin(old)).Reason != writing.Alone {
				t.Fatal("it was not refused")
			}
			owner.island = 0
			c.run(time.Second)
			for n := range item.MaxPassed + 1 {
				owner.save("note", fmt.Sprint(n))
			}
			owner.save("note", "2 trapped")
			return c, owner
		}
		t.Run(kind+", beside the backup", func(t *testing.T) {
			c, owner := begin(t)
			owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true})
			owner.wipe()
			c.run(time.Minute)
			owner.expectUnconfirmed(writing.Superseded, old)
		})
		t.Run(kind+", among strangers", func(t *testing.T) {
			c, owner := begin(t)
			owner.wipeApart(0)
			c.run(time.Minute)
			owner.expect(writing.Saved, old)
			c.devices[1].island = 0
			for range 2 {
				c.run(time.Minute)
				c.expectOnTop("2 trapped")
				c.expectConflict("empty", false)
				owner.wipe()
			}
		})
	}
}

func TestAFullCatalogIsNamedAsTheCauseOfARefusal(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(time.Second)
	for n := range store.MaxOwners {
		_, err := owner.Store.Learn(store.Listing{Owner: fmt.Sprint(n), Name: "x"})
		c.must(err)
	}
	if result := c.await(owner.begin(firstTry("2 trapped", "a"))); result.Outcome != writing.NotSaved || !strings.Contains(result.Cause, "catalog is full") {
		t.Errorf("a new item gets %+v", result)
	}
}

func TestAnUndatedCreationPassesNoDeletionAboveItsBase(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, old, fresh := c.devices[0], keyed("empty", "old"), keyed("2 trapped", "new")
	for _, create := range []*writing.Request{&old, &fresh} {
		owner.save("note", "unsearched")
		create.IfAbsent, create.SentOver = true, owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true}).Version
	}
	owner.expect(writing.Unconfirmed, old)
	owner.expect(writing.Saved, fresh)
}

// The edit may repeat a try that never arrived, and be the earlier of the two. So "superseded" could be false.
func TestARefusedWriteHasNoKnownOrderToAnUndatedEditOnOneDisk(t *testing.T) {
	c, old, edit := newCrew(t, 1, 2), firstTry("empty", "old"), keyed("2 trapped", "edit")
	owner := c.devices[0]
	edit.IfMatch = owner.save("note", "unsearched")
	owner.refuse(old)
	owner.expect(writing.Saved, edit)
	owner.expectUnconfirmed(writing.OrderUnknown, keyed("empty", "old"))
	c.run(time.Minute)
	c.expectOnTop("2 trapped")
	owner.expect(writing.Saved, firstTry("all out", "newest"))
	owner.expectUnconfirmed(writing.Superseded, keyed("empty", "old"))
}
