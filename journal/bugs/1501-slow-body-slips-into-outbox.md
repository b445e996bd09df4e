# 1501. Two queued writes both passed their condition, and one erased the other

**Fixed.** **Found** by a model testing the order of writes from outside.

**Showed** with no fault. Two users had seen one version, and wrote with `queue=ok&now=ok`. The first one's body took 0.3 s, in which the second was queued. Both got 202, and the second was saved over the first. Two creations of one record both got 202 likewise.

**Cause.** A write has its place from when its head arrives. The outbox judged its condition only against the writes ahead of that place.

**Fix.** If the write behind it was judged without it, and for good, a new write's condition must hold over that one too, or it gets 412. The tester's script holds.

**A first attempt** refused it for any queued write that it had not seen. A new tester showed that its user's own follow-on edit then got it refused, and that one with `If-Match` was still erased.

**Cost.** None.

**Test.** `TestAWriteWhoseBodyWasSlowIsNotQueuedAheadOfOneThatItHasNotSeen` and `TestASlowWriteIsRefusedOnlyForAQueuedOneThatWouldGoOverItUnseen` in `internal/custody`.
