package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/writing"
)

func TestEditsThatWaitedOutAPauseOnOneConnectionKeepTheirOrder(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(20 * time.Second)
	arrived := owner.clock()
	for n, edit := range []writing.Request{firstTry("gate is safe", "a"), firstTry("gas leak", "b")} {
		edit.Arrived, edit.Unseen, edit.Connection = arrived+time.Duration(n), 10*time.Second, 7
		owner.expect(writing.Saved, edit)
	}
	c.run(time.Minute)
	c.expectOnTop("gas leak")
	c.expectAnyRole("gate is safe")
}
