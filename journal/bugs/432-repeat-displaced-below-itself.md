# 432. A repeat that was saved below its first number is displaced on one device

**Found** by the outside checker, in one run of 640 processes.

**Showed** as a displaced version with one holder, of which readers were not told. It was a repeat that a wiped owner had saved again, so no text was lost.

**Cause.** That run was not traced. Only the owner could find that two versions were one write, and only with the item's list, so a holder kept the second as displaced until then.

**Fix.** [A commit outlives](../order.md) any lower signing of its own write, and of the 15 writes before it. Each holder sees that by itself, and erases the duplicate.

**Limit.** A duplicate from over 15 writes back is displaced until a witness of it is in reach.

**Test.** `TestARepeatBelowItsFirstSaveLeavesNoBodyUntoldOrOnOneDevice`, in which readers were told of the duplicate before the fix, `TestADatedRepeatStaysBelowAnEditThatIsOutOfReach` and `TestAWriteThatWasSavedTwiceDisplacesNothing` in `internal/lab/stories`. The run of 640 processes was not repeated for this fix.
