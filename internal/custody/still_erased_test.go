package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/writing"
)

func TestAHeldUpFirstTryThatLandsRightBehindItsCorrectionKeepsIt(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, held := c.devices[0], firstTry("empty", "held up")
	c.run(time.Second)
	held.SentOver = owner.save("note", "not searched")
	owner.save("note", "2 trapped")
	owner.expect(writing.Saved, held)
	if c.run(time.Minute); owner.Displaced(owner.KeyOf(0)) == 0 {
		knownbug.Expect(t, 1214, "^the correction is erased$").Error("the correction is erased")
	}
}

func TestASecondResentFirstTryThatNoCommitNamesErasesNothing(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, first, second := c.devices[0], firstTry("empty", "first"), firstTry("clear", "second")
	owner.refuse(first)
	owner.refuse(second)
	for n := range item.MaxOvertaken {
		owner.refuse(firstTry("locked", fmt.Sprint(n)))
	}
	owner.save("note", "1 trapped")
	owner.wipe()
	c.run(time.Minute)
	owner.expect(writing.Saved, first)
	c.run(time.Minute)
	latest := owner.save("note", "2 trapped")
	owner.expect(writing.Saved, second)
	c.run(time.Minute)
	if _, kept := owner.Store.Body(0, latest); !kept {
		knownbug.Expect(t, 1215, "^the latest edit is erased$").Error("the latest edit is erased")
	}
}
