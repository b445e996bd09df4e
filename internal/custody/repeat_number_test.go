package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/store"
)

func TestADatedRepeatStaysBelowANewerEditAfterALostDiskWithAFastClock(t *testing.T) {
	known := knownbug.Expect(t, 302, "the repeat is on top")
	c := newCrew(t, 1, 3)
	owner, mate, stranger := c.devices[0], c.devices[1], c.devices[2]
	stranger.island = 1
	c.run(time.Second)
	old, sent := firstTry("empty", "old"), c.now
	owner.expect(Saved, old) // the client misses the answer
	c.run(3 * time.Second)
	owner.expect(Saved, firstTry("2 trapped", "new"))
	owner.island, owner.skew = 1, 30*time.Second
	owner.wipe()
	c.run(10 * time.Second)
	c.await(owner.begin(c.repeatOf(old, sent)))
	stranger.island = 0
	c.run(time.Minute)
	key := item.KeyOf(owner.id.Device, old.Name)
	if top := c.find("empty", func(_ *member, b store.Body) bool { return b.Version == mate.highest(key) }); len(top) > 0 {
		known.Errorf("the repeat is on top of the newer edit, on devices %v", top)
	}
}
