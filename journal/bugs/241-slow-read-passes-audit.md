# 241. An audit during a read stall leaves bodies out, and counts as complete

**Found** by a model testing the fixes for bad cards on real processes.

**Showed** as a partner's rollback that was neither repaired nor listed 75 s later.

**Cause.** The fix of bug 58 lets a read time out, and an audit skipped such a body like a lost one.

**Fix.** An audit that has skipped a body which is still held does not count, and is made again after 10 s.

**Cost.** None known.

**Test.** `TestAnAuditThatAStalledCardHasCutShortIsMadeAgain` in `internal/custody`, which failed before.
