# 461. A deletion of queued writes leads to a false conflict

**Found** by the search, on seed 1604, through the checker's `needless-conflict`. It was never released.

**Showed** on a much edited item, with no disk lost. A deletion passed some queued writes, and the next write with no base was saved as a conflict.

**Cause.** Witnesses were chosen as if each commit named one more write than its parent. Such a deletion names several, so some fell out before a witness had them. The chain then looked incomplete for good.

**Fix.** A holder also keeps the commit that it had pinned, if the chain would otherwise break. A deletion names at most 14 dropped writes, so that it always names that one.

**Test.** `TestADeletionOfQueuedWritesLeavesNoGapInALongHistory` failed before the fix.
