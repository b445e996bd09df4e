# 337. The page calls a waiting note gone, though its deletion is bound to be refused

**Found** by a model testing the page and the outbox from outside.

**Showed** when the note was changed while the question was on the screen, and another item was ahead in the outbox. The note was published for good.

**Cause.** The deletion was judged only when its turn came. Until then the page took it to undo the waiting writes.

**Fix.** The outbox refuses such a deletion at once, wherever it stands.

**Cost.** It gets 412 where it got 202.

**Test.** `TestADeletionThatHasNotSeenAWaitingEditIsRefusedWithoutItsTurn` in `internal/outbox`, which failed before. `TestARefusedDeletionLeavesTheWaitingEdit` expected the 202, and now expects the 412. The case holds in a browser.
