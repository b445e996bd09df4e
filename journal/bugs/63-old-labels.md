# 63. A listing shows a new version with an old type or place

**Found** by a model reading the code.

**Showed** in a test with two types whose checks agree: a device that had missed the change kept the old type.

**Cause.** A short notice has only a check of the type and place, and that had 16 bits.

**Fix.** It has 32, so the chance falls from 1 in 65,536 missed changes to 1 in 4 billion.

**Cost.** 2 bytes a notice.

**Test.** `TestAMissedChangeOfTypeIsNoticedThoughShortChecksWouldAgree` in `internal/news`, which failed before.
