# 220. An age that spans a restart in the outbox counts as measured

**Found** by a model testing the fixes on real processes.

**Showed** after a start with a fast clock: an older repeat overwrote the queued edit.

**Cause.** The outbox marked only lower bounds.

**Fix.** It marks any wait that spans a start as resting on the wall clock.

**Test.** `TestAWaitThatNoClockCouldTellIsALowerBound` in `internal/outbox`. The case on real processes failed before the fix, and holds with it.
