# 1310. After a rollback, a discard says "never left" of a write that was published

**Found** by a model reading the manual and the journal (R2.16).

**Cause.** The old disk still queues the write, and has forgotten that it signed it.

**Fix.** An earlier run's write counts as `may_be_saved` if the folder has since been found to be a copy, or if the item has a version that this disk has not signed, at or above the write's number.

**Left.** An image of a whole card shows neither sign until it has the news. The test covers only the second sign.

**Test.** `TestAWriteThatAnOldDiskStillQueuesMayHaveBeenSaved` in `internal/custody`.
