# 212. After a lost log, new writes count as earlier than the outbox's

**Found** by a model testing the fixes on real processes.

**Showed** on a board without a real-time clock: a correction was superseded, and one name refused every write.

**Cause.** Runs are numbered in the log, and the outbox's stamps outlived it.

**Fix.** Stamps from before a fall in that number go by their IDs, before all others.

**Test.** `TestStampsFromBeforeALostLogComeBeforeAllLaterOnes` in `internal/outbox`. The case on real processes failed before the fix, and holds with it.
