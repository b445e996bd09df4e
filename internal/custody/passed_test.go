package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/writing"
)

// crewWithARefusal returns a crew whose first device has refused an undated write.
func crewWithARefusal(t *testing.T) (c *crew, owner *member, old writing.Request) {
	c, old = newCrew(t, 1, 2), keyed("empty", "old")
	owner = c.devices[0]
	owner.expect(writing.Saved, firstTry("unsearched", "base"))
	owner.refuse(old)
	return c, owner, old
}

func TestTheUndatedRepeatOfARefusedWriteStaysBelowAnEditAfterALostDisk(t *testing.T) {
	edit := func(d *member) { d.expect(writing.Saved, firstTry("2 trapped", "new")) }
	loseDisk := func(d *member) { d.wipe(); d.crew.run(time.Minute) }
	for name, steps := range map[string][]func(*member){
		"an edit":                      {edit},
		"an undated edit":              {func(d *member) { d.expect(writing.Saved, keyed("2 trapped", "new")) }},
		"an edit with no key":          {func(d *member) { d.save("note", "2 trapped") }},
		"a deletion":                   {func(d *member) { d.expect(writing.Saved, writing.Request{Name: "note", Delete: true}) }},
		"a restart and an edit":        {(*member).restart, edit},
		"an edit on each of two disks": {edit, loseDisk, func(d *member) { d.save("note", "3 trapped") }},
	} {
		t.Run(name, func(t *testing.T) {
			_, owner, old := crewWithARefusal(t)
			for _, step := range steps {
				step(owner)
			}
			loseDisk(owner)
			owner.expectUnconfirmed(writing.Superseded, old)
			owner.expect(writing.Saved, keyed("all out", "newest"))
			owner.expectUnconfirmed(writing.Superseded, old)
		})
	}
}

func TestAWriteWhoseBodyNeverCameStaysBelowAnEditAfterALostDisk(t *testing.T) {
	c, owner, _ := crewWithARefusal(t)
	head := keyed("", "cut")
	head.Unread = true
	owner.Writer.Meet(owner.clock(), head)
	c.run(time.Second)
	owner.save("note", "2 trapped")
	owner.wipe()
	owner.expectUnconfirmed(writing.Superseded, keyed("empty", "cut"))
}

func TestARefusedWriteThatIsTheLatestIsSavedAfterALostDisk(t *testing.T) {
	c, owner, old := crewWithARefusal(t)
	owner.save("other", "2 trapped")
	owner.wipe()
	c.run(time.Minute)
	owner.expect(writing.Saved, old)
}

func TestAWriteThatWaitsBehindAnEditIsNotPassedByIt(t *testing.T) {
	c, owner, _ := crewWithARefusal(t)
	first, second := owner.begin(keyed("2 trapped", "first")), owner.begin(keyed("3 trapped", "second"))
	if a, b := c.await(first), c.await(second); a.Outcome != writing.Saved || b.Outcome != writing.Saved {
		t.Errorf("they get %+v and %+v", a, b)
	}
	if passed := owner.headOf(item.KeyOf(owner.id.Device, "note")).Passed; len(passed) != 1 {
		t.Errorf("one write was refused, and the commit passes %v", passed)
	}
}

func TestAPassedWriteIsSavedOnceIfItNamesTheEdit(t *testing.T) {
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

func TestAnEditThatARefusedWritePassesOutOfItsReachIsDisplaced(t *testing.T) {
	c, owner, old := crewWithARefusal(t)
	owner.save("note", "2 trapped")
	c.devices[1].island = 1
	c.join("stranger")
	owner.wipe()
	c.run(time.Minute)
	owner.expect(writing.Saved, old)
	c.devices[1].island = 0
	c.run(time.Minute)
	if holders := c.holders(store.Displaced, "2 trapped"); len(holders) < 2 {
		t.Errorf("the edit is displaced on %v", holders)
	}
}

func TestTheEarliestOfManyRefusedWritesStaysBelowAnEditAfterALostDisk(t *testing.T) {
	c, owner, old := crewWithARefusal(t)
	for n := range item.MaxPassed {
		owner.refuse(keyed("empty", fmt.Sprint(n)))
	}
	owner.save("note", "2 trapped")
	owner.wipe()
	c.run(time.Minute)
	for n := range item.MaxPassed {
		owner.expectUnconfirmed(writing.Superseded, keyed("empty", fmt.Sprint(n)))
	}
	if result := c.await(owner.begin(old)); result.Outcome == writing.Saved {
		knownbug.Expect(t, 381, "saved over the newer edit").Errorf("the repeat is saved over the newer edit: %+v", result)
	}
}

func TestTheHeadsOfSavedWritesCrowdOutNoRefusedOne(t *testing.T) {
	c, owner, old := crewWithARefusal(t)
	for n := range item.MaxPassed + 1 {
		edit := keyed("2 trapped", fmt.Sprint(n))
		cutOff := edit
		cutOff.Unread = true
		owner.Writer.Meet(owner.clock(), cutOff)
		c.run(3 * time.Second)
		owner.expect(writing.Saved, edit)
	}
	owner.wipe()
	c.run(time.Minute)
	owner.expectUnconfirmed(writing.Superseded, old)
}
