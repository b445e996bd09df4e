# 376. Behind an earlier deletion, the page calls a note gone and it is published

**Found** by a model testing the page on real processes.

**Showed** with no fault, alone, with another item ahead in the outbox: write, delete, write anew, and delete while a second client edits. The page said that the note was gone, and a neighbour later read it.

**Cause.** The fix of bug 363 judged no deletion early behind another, which brought bug 337 back there.

**Fix.** Such a deletion is judged at once against the writes since the earlier one, which that cannot drop.

**Cost.** It gets 412 where it got 202.

**Test.** `TestADeletionBehindAnotherIsRefusedWithoutItsTurnIfItHasNotSeenAnEdit` in `internal/outbox` failed before the fix. The case holds in a browser.
