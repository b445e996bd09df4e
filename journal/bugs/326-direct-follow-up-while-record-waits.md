# 326. A follow-up put without `--queue` is saved ahead of its waiting record

**Found** by a model testing the fixes on real processes.

**Showed** while an outbox drained. The follow-up was saved at once with no `about`, and so counted as current for the earlier record.

**Cause.** Only a queued follow-up is tied to the waiting write of its item, and `put` leaves `about` out whenever the record waits.

**Fix.** The device refuses it with 409 `queued`, as it does a write of the record itself. One that names its version, or comes from an export, goes ahead.

**Cost.** Such a follow-up needs `--queue`.

**Test.** `TestAFollowUpThatNamesNoVersionDoesNotPassItsWaitingRecord` in `internal/api`, and `TestAFollowUpDoesNotPassItsQueuedRecord` on real processes. Both failed before.
