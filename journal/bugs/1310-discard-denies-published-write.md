# 1310. After a rollback, a discard says "never left" of a write that was published

**Found** by a model reading the manual and the journal (R2.16).

**Cause.** The old disk still queues the write, and has forgotten that it signed it.

**Fix.** An earlier run's write counts as `may_be_saved` if the folder has since been found to be a copy, or if the item has a version that this disk has not signed, at or above the write's number.

**Left.** An image of a whole card shows neither sign until it has the news. Until then its disk and frames are those of a device that has queued the write, never sent it, and restarted.

**Tried.** Have each discard of an earlier run's write say that it may have left. That is one line, and ends the bug. But then no write that was queued before a night can ever be known to be taken back, and two tests that demand just that fail: the one below, and `TestAWriteThatWasSignedMayBeSavedAndDoesNotBlockItsCorrection`. It is not in.

**Tests.** `TestAWriteThatAnOldDiskStillQueuesMayHaveBeenSaved` in `core/replica/custody` covers the second sign. `TestAWriteThatAnImageStillQueuesMayHaveBeenSavedBeforeAnyNewsComes` is marked.
