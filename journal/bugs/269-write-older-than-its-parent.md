# 269. A queued write that a clock has aged lets an older fork go on top

**Found** by the search, once it used the outbox.

**Showed** after a rollback. An edit waited in the outbox while the clock was set back 13 hours and then corrected, and was saved with that age.
The owner then met a version that it had forgotten, and put that on top, although the edit's own parent was known to be later.

**Cause.** Forks were compared by the times of their heads alone.

**Fix.** A write counts as no older than one that it was made over, if that has the better time (`history/lineage.go`).

**Test.** `TestAWriteIsNoOlderThanWhatItReplaced` in `internal/history`, which failed before.
