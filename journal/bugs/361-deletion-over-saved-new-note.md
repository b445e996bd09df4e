# 361. A deletion over a new note that a lost disk has saved is refused

**Found** by a model testing the outbox on real processes.

**Showed** in 2 runs of 2. Alone, queue a write with `If-None-Match: *`. Copy the stopped folder, let the write be saved, and put the copy back. Alone, queue an edit and then a deletion, each with `Cairn-After`. On meeting, the deletion is refused and the edit is published.

**Cause.** The deletion takes the condition of the first write under it, which that write's own saved version fails.

**Fix.** It also names the keys of all the queued writes that it was made over, and passes a version that one of them has made.

**Cost.** None.

**Test.** `TestADeletionGoesOverAnyQueuedWriteUnderItThatALostDiskHasSaved` in `internal/custody` and `TestADeletionNamesTheWritesThatItWasMadeOver` in `internal/outbox` failed before the fix. The case holds on real processes.
