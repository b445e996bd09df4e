# 1501. Two queued writes both passed their condition, and one erased the other

**Fixed.** **Found** by a model testing the order of writes from outside.

**Showed** with no fault. Two users had seen one version, and wrote with `queue=ok&now=ok`. The first one's body took 0.3 s, in which the second was queued. Both got 202, and the second was saved over the first. Two creations of one record both got 202 likewise.

**Cause.** A write has its place from when its head arrives. The outbox judged its condition only against the writes ahead of that place.

**Fix.** A new write gets 412 too if it has not seen one that is queued behind it. The tester's script holds.

**Cost.** None.

**Test.** `TestAWriteWhoseBodyWasSlowIsNotQueuedAheadOfOneThatItHasNotSeen` in `internal/custody`.
