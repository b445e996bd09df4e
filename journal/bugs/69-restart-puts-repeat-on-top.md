# 69. After a restart a queued repeat overwrites a newer edit

**Found** by a model testing real processes from outside.

**Showed** after a clean restart with a dated repeat in the outbox.

**Cause.** Every write that the outbox loaded counted as in order.

**Fix.** Its file holds its stamp: see [the stamps](68-second-repeat-on-top.md). Files of earlier releases go in their own order, above the version that the disk had if that is older.

**Test.** `TestQueuedWritesKeepTheOrderOfTheirFirstSendings` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
