package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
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
			t.Errorf("conditional %t: the saved write's repeat gets %+v", conditional, got)
		}
	}
}

func TestAnUndatedWriteIsCalledNotSavedOnlyOverAWriteOfThisRun(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c := newCrew(t, 1, 2)
		owner := c.devices[0]
		base, want := owner.expect(writing.Saved, firstTry("empty", "base")).Version, writing.NotSaved
		if restarts { // which it cannot tell from an old image that has been put back
			owner.restart()
			want = writing.Unconfirmed
		}
		c.run(10 * time.Second)
		owner.island = 1
		over, match, after := keyed("2 trapped", "over"), keyed("2 trapped", "match"), keyed("2 trapped", "after")
		over.SentOver, match.IfMatch, after.After = base, base, "base"
		for _, r := range []writing.Request{over, match, after} {
			if got := owner.expect(want, r); got.Reason != writing.Alone {
				t.Errorf("%s gets %+v", r.IdempotencyKey, got)
			}
		}
	}
}
