# 392. A clock that loses seconds while off gets the latest queued edit refused

**Found** by a model testing the fixes on real processes.

**Showed** when a lone owner queued two edits and crashed, its clock lost 5 s, and the later edit was repeated with its right date. That edit ended as `order-unknown`.

**Cause.** The date seemed to show that the first try had come late. The exact stamp was replaced by one of the new run, which nothing ordered against the earlier edit.

**Fix.** Across a restart, a date only widens the stamp, which stays in its own run. The outbox hands custody its stamp, so that custody alone judges the date, and ignores it after a start without a clock.

**Limit.** If the clock has lost more than the time between the two edits, the answer is still `order-unknown`. Nothing then tells it from a first try that came late, which must not go on top.

**Cost.** A late try that a date corrects after a restart is `order-unknown` where it was `superseded`.

**Test.** `TestARightDateAfterARestartCostsAWriteOnlyWhatTheClockHasLost` in `internal/custody` and `TestCustodyJudgesARepeatsDateAgainstTheQueuedStamp` in `internal/outbox` failed before the fix. The case holds on real processes, also in 1970.
