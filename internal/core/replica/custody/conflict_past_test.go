package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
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
