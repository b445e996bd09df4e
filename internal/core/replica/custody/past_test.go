package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
)

func TestANewWriteIsNoConflictAfterManyForgottenRefusals(t *testing.T) { // bug 1133
	for _, deletes := range []bool{false, true} {
		c, _, _ := forgetManyRefusals(t, map[bool]int{false: 30, true: 600}[deletes])
		owner, write := c.devices[0], firstTry("2 trapped", "new")
		write.Delete = deletes
		owner.expect(writing.Saved, owner.overTip(write))
		c.run(time.Minute)
		c.expectAnyRole("1 trapped")
	}
}

func TestAResentRefusedWriteErasesNothingHoweverFullTheFilter(t *testing.T) {
	for _, refusals := range []int{30, 100, 600} {
		for _, editsAgain := range []bool{false, true} {
			c, first, _ := forgetManyRefusals(t, refusals)
			owner, latest := c.devices[0], "1 trapped"
			if editsAgain {
				latest = "2 trapped"
				owner.save("note", latest)
			}
			owner.expect(writing.Saved, first)
			c.run(time.Minute)
			c.expectConflict(latest, true)
		}
	}
}

func TestAResentDeletionThatNoCommitNamesErasesNothing(t *testing.T) {
	for _, wasSaved := range []bool{false, true} {
		c := newCrew(t, 1, 2)
		owner, deletion := c.devices[0], firstTry("", "deletion")
		owner.save("note", "empty")
		if deletion.Delete = true; wasSaved {
			owner.expect(writing.Saved, deletion)
		} else {
			owner.refuse(deletion)
		}
		for n := range 20 {
			owner.refuse(firstTry("locked", fmt.Sprint(n)))
		}
		for n := range 1200 {
			owner.save("note", fmt.Sprint(n))
		}
		latest := owner.save("note", "2 trapped")
		owner.wipe()
		c.run(time.Minute)
		if got := c.await(owner.begin(deletion)); got.Outcome == writing.Saved && owner.head(0).Parent == latest {
			t.Errorf("saved before %t: it has replaced the latest edit", wasSaved)
		}
	}
}

func TestAWipedOwnersEditIsNoConflictWhileNamesAreOutOfReach(t *testing.T) { // bug 1133
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	for n := range 1200 {
		owner.save("note", fmt.Sprint(n))
	}
	owner.wipe()
	c.run(time.Minute)
	if owner.expect(writing.Saved, owner.overTip(firstTry("2 trapped", "new"))); owner.Notices.Conflict(owner.KeyOf(0)) {
		t.Error("it is a conflict")
	}
}
