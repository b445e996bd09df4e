# 384. An urgent follow-up to a waiting record leaves the outbox last

**Found** by a model testing the outbox on real processes.

**Showed** with no fault, alone: queue 40 photos, a record, and an urgent follow-up to it. On meeting, the follow-up came after 43 s, behind every photo.

**Cause.** It had to wait for its record, and only an urgent write of the same item moved a write ahead.

**Fix.** Whatever an urgent write waits for goes ahead of other items.

**Cost.** None was measured.

**Test.** `TestAnUrgentFollowUpTakesItsWaitingRecordAheadOfOtherItems` in `internal/outbox` failed before the fix. On real processes it now comes after 0.3 s.
