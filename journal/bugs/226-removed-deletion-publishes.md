# 226. Removing a queued undated deletion publishes what it deleted

**Found** by a model testing the fixes on real processes.

**Showed** with bare keys on a lone device.

**Cause.** The fix for [199](199-undated-deletion-drops-write.md) keeps those writes until the deletion has been tried.

**Fix.** When it is removed they are refused, and stay for a person to look at.

**Test.** `TestRemovingAnUndatedDeletionPublishesNothingThatItDeleted` in `internal/outbox`. The case on real processes failed before the fix, and holds with it.
