package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
)

// restoreTwice has an owner restore a text, lose that with its disk and its backup, and restore it again, as the command
// does for a version that it lists. Then the first backup returns, which holds what the owner had saved before all that.
func restoreTwice(t *testing.T, text string, history func(owner *member) (first, over item.Version)) *crew {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	first, over := history(owner)
	owner.wipeApart(0)
	lost := owner.expect(writing.Saved, restoring(text, first, over)).Version
	c.run(20 * time.Second)
	owner.wipeApart(0)
	again := restoring(text, first, lost)
	again.IdempotencyKey = "again"
	owner.expect(writing.Saved, again)
	c.devices[1].island = 0
	c.run(time.Minute)
	return c
}

func TestASecondRestoreOfALostOneBuriesNoCorrection(t *testing.T) {
	c := restoreTwice(t, "all clear", func(owner *member) (_, _ item.Version) {
		first := owner.save("note", "gas leak")
		wrong := owner.save("note", "all clear")
		owner.crew.run(20 * time.Second)
		owner.expect(writing.Saved, restoring("gas leak", first, first))
		return wrong, wrong
	})
	if top := string(c.devices[0].head(0).Body()); top != "gas leak" {
		t.Errorf("%q is on top", top)
	}
}

func TestASecondRestoreOfALostOneStaysAboveWhatThatWroteOver(t *testing.T) {
	restoreTwice(t, "gas leak", func(owner *member) (_, _ item.Version) {
		return owner.save("note", "gas leak"), owner.save("note", "all clear")
	}).expectOnTop("gas leak")
}
