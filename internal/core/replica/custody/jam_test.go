package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/knownbug"
)

// Bug 1750. A jam can last for minutes, and what the named members have overheard is gone by then.
func TestAWriteInAJamIsPinnedByTheMemberThatItNames(t *testing.T) {
	c := newCrew(knownbug.Always(t, 1750, `is pinned on devices \[0 [12]\], want`), 1, 3)
	for _, d := range c.devices {
		d.overhears = true
	}
	c.jammed = true
	c.devices[0].save("note", "one")
	c.run(5 * time.Second)
	c.expectHolders(store.Pinned, "one", 0, 1, 2)
}

// Any other top-up would add asking and transfers to the jam.
func TestAJamHoldsBackTheTopUpsThatNoOfferHasNamed(t *testing.T) {
	c := newCrew(t, 1, 2)
	c.run(time.Minute)
	c.devices[0].save("note", "one")
	c.jammed = true
	c.join("late")
	c.devices[2].overhears = true
	c.run(2 * time.Minute)
	c.expectHolders(store.Pinned, "one", 0, 1)
	c.jammed = false
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "one", 0, 1, 2)
}
