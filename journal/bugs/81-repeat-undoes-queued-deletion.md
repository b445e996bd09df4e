# 81. The repeat of a queued write brings back a deleted record

**Found** by a model testing real processes from outside.

**Showed** with no fault but being alone.

**Cause.** The outbox forgot the key of a write that it dropped.

**Fix.** It keeps the keys of the last 2,000 writes that were dropped or removed, on the disk and without their bodies, and answers `superseded`. It keeps deletions that got 204 too, so their repeats settle.

**Cost.** To send a removed write again takes a new key.

**Test.** `TestARepeatDoesNotBringBackWhatWasDroppedOrRemoved` in `internal/outbox`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
