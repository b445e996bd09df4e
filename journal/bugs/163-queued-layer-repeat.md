# 163. The exact repeat of a queued photo or layer gets 422

**Found** by a model testing real processes from outside.

**Showed** with no fault but being alone.

**Cause.** The outbox compared a flag that the device derives, and that differs on a repeat.

**Fix.** As for [94](94-key-does-not-settle.md).

**Test.** `TestARepeatIsToldByItsNameAndBodyAlone` in `internal/outbox`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
