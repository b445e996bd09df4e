package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/writing"
)

func TestAnUndatedRepeatIsNotCalledNotSavedAmongDevicesThatKnowOnlyItsBase(t *testing.T) {
	for _, conditional := range []bool{false, true} {
		c := newCrew(t, 1, 2)
		owner, behind := c.devices[0], c.devices[1]
		r := writing.Request{Name: "note", Body: []byte("2 trapped"), IdempotencyKey: "k", SentOver: owner.save("note", "empty")}
		if conditional {
			r.IfMatch, r.SentOver = r.SentOver, 0
		}
		behind.island = 1
		c.join("backup")
		c.run(5 * time.Second)
		owner.expect(writing.Saved, r)

		owner.island = 1
		owner.wipe()
		c.run(10 * time.Second)
		owner.island = 2
		if got := c.await(owner.begin(r)); got.Outcome != writing.Unconfirmed {
			knownbug.Expect(t, 580, "repeat gets").Errorf("conditional %t: the saved write's repeat gets %+v", conditional, got)
		}
	}
}
