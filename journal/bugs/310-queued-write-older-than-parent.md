# 310. A clock's return makes a queued write older than the version that it follows

**Found** by the search, on 1 seed in 6,000.

**Showed** after a rollback. A write was queued while its owner's clock was 13 hours slow, and saved after a start with the right time. An earlier, forgotten edit was then signed above it.

**Cause.** The clock's return counted as time in the outbox, so the write seemed 13 hours old.

**Fix.** A write whose time rests on a wall clock is never dated before its parent.

**Limit.** Its age is still a guess. A write that has no parent keeps the wrong time.

**Test.** `TestAQueuedWriteIsNeverDatedBeforeTheVersionThatItFollows` in `internal/custody` failed before the fix, and so did the seed.
