package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// restoring returns the write that brings back an exported version, which only repeated the first.
func restoring(body string, first, exported item.Version) writing.Request {
	r := firstTry(body, "restore "+body)
	r.Type, r.SentOver = item.MarkSame("", item.SameAs{Version: first, Restored: true}), exported
	r.Waited, r.Trust = time.Hour, history.WallClock
	return r
}

// wipeApart has an owner lose its disk, and meet a stranger while the others are each far away.
func (d *member) wipeApart(skew time.Duration) {
	for n, other := range d.crew.devices {
		if other != d {
			other.island = n
		}
	}
	d.crew.join("stranger " + d.crew.now.String())
	d.skew = skew
	d.wipe()
	d.crew.run(5 * time.Second)
}

func (c *crew) expectOnTop(text string) {
	c.t.Helper()
	if head := c.devices[0].head(0); head == nil || string(head.Body()) != text || len(c.holders(store.Pinned, text)) < 2 {
		c.t.Errorf("%q is pinned on %v, and displaced on %v", text, c.holders(store.Pinned, text), c.holders(store.Displaced, text))
	}
}

// expectConflict checks that a text is displaced on two devices, and what the readers beside its owner are told.
func (c *crew) expectConflict(displaced string, conflict bool) {
	c.t.Helper()
	if holders := c.holders(store.Displaced, displaced); len(holders) < 2 {
		c.t.Errorf("%q is displaced on %v", displaced, holders)
	}
	key := c.devices[0].KeyOf(0)
	for n, d := range c.devices {
		if d.Keeper != nil && d.island == c.devices[0].island && (d.Displaced(key) == 0 || d.Notices.Conflict(key) != conflict) {
			c.t.Errorf("device %d tells of version %d, and of a conflict: %t", n, d.Displaced(key), d.Notices.Conflict(key))
		}
	}
}

func TestAnEditAfterARestoreEndsOnTopThoughItsClockWasSlow(t *testing.T) {
	for _, between := range []string{"nothing", "a restart", "an older holder"} {
		t.Run(between, func(t *testing.T) {
			c := newCrew(t, 1, 2)
			owner, older := c.devices[0], c.devices[1]
			first := owner.save("note", "not searched")
			older.island = 1
			c.join("backup")
			c.run(time.Minute)
			owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true})
			owner.expect(writing.Saved, restoring("restored", first, first))
			owner.wipeApart(-10 * time.Minute)
			owner.save("note", "2 trapped")
			switch between {
			case "a restart":
				owner.restart()
			case "an older holder":
				older.island = 0
			}
			c.run(time.Minute)
			c.devices[2].island = 0
			c.run(time.Minute)
			c.expectOnTop("2 trapped")
		})
	}
}

func TestARestoreGoesAboveAllBeforeTheExportWhateverTheClockSays(t *testing.T) {
	for _, skew := range []time.Duration{0, -time.Hour} {
		c := newCrew(t, 1, 2)
		owner, older := c.devices[0], c.devices[1]
		first := owner.save("note", "gas leak")
		c.run(10 * time.Second)
		owner.save("note", "all clear")
		older.island = 1
		c.join("backup")
		c.run(10 * time.Second)
		exported := owner.expect(writing.Saved, restoring("gas leak", first, first)).Version
		owner.wipeApart(skew)
		if again := owner.expect(writing.Saved, restoring("gas leak", first, exported)).Version; again <= exported {
			t.Errorf("with the clock %v out, version %d is restored as %d", skew, exported, again)
		}
		older.island = 0
		c.run(time.Minute)
		c.expectOnTop("gas leak")
	}
}

func TestAnEditThatFollowedTheExportAtOnceGoesAboveItsRestore(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	exported := owner.save("note", "both well")
	owner.save("note", "one critical")
	owner.wipeApart(0)
	owner.expect(writing.Saved, restoring("both well", exported, exported))
	c.devices[1].island = 0
	c.run(time.Minute)
	c.expectOnTop("one critical")
}

func TestARestoreOfTheExportedVersionBuriesNoRestoreOverThat(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	first := owner.save("note", "gas leak")
	wrong := owner.save("note", "all clear")
	c.run(20 * time.Second)
	owner.expect(writing.Saved, restoring("gas leak", first, first))
	owner.wipeApart(0)
	owner.expect(writing.Saved, restoring("all clear", wrong, wrong))
	c.devices[1].island = 0
	c.run(time.Minute)
	c.expectOnTop("gas leak")
}

func TestTheVersionThatWasRestoredIsNotDisplaced(t *testing.T) {
	for _, restored := range []string{"a name", "another text"} {
		c := newCrew(t, 1, 2)
		owner := c.devices[0]
		exported := owner.save("note", "a name")
		restore := restoring(restored, exported, exported)
		restore.Restores = holding.CommitOf(owner.head(0))
		owner.wipeApart(0)
		owner.expect(writing.Saved, restore)
		owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true})
		c.devices[1].island = 0
		c.run(time.Minute)
		if told := owner.Displaced(owner.KeyOf(0)) != 0; told != (restored != "a name") {
			t.Errorf("with %q restored, readers are told: %t", restored, told)
		} else if !told {
			c.expectAnyRole("a name")
		}
	}
}
