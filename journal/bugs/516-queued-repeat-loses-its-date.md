# 516. A queued repeat takes its age from a changed clock

**Found** by a model testing [the new order](../order.md) on real processes, before its release.

**Showed** as 3,606 s for 6 s, when a first try was refused, the device started with its clock an hour ahead, and a dated repeat was queued.

**Cause.** The ticket's time replaced the outbox's whenever it was earlier, though it rested on the wall clock.

**Fix.** It never replaces a better time.

**Test.** `TestAQueuedRepeatKeepsItsMeasuredAgeAfterAStartWithAnotherClock` in `internal/custody`.
