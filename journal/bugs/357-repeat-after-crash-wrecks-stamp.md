# 357. After a crash, a rightly dated repeat gets the latest queued edit refused

**Found** by a model testing the fixes on real processes.

**Showed** when a lone owner queued two edits and crashed, and one was repeated with its date rounded up. The later edit ended as `order-unknown`. The fix of bug 325 caused it.

**Cause.** The crash had lost custody's note of the first try. The outbox then took a difference of 1 ms for a late try, and replaced its exact stamp.

**Fix.** A repeat moves a queued write back only by more than a request may take, as in custody. The cost is that a first try which is under 2 s late keeps its place.

**Test.** `TestARepeatWhoseDateIsRoundedUpMovesNoQueuedWrite` in `internal/outbox` failed before the fix.
