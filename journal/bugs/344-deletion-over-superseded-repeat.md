# 344. A deletion made over a waiting repeat erases a later correction

**Found** by a model testing the page and the outbox from outside.

**Showed** when the repeat of an old write waited in the outbox and was deleted on the page. The correction was on no disk afterwards, whether it had waited too or had been saved by a lost or put-back disk.

**Cause.** A deletion is tried in place of the write that it was made over, and took only that write's conditions, not its place in the order.

**Fix.** If that write has no condition, it goes along with the deletion, and custody signs the deletion only where it would have signed that write, or finds it on top. In the outbox, the deletion drops only what is known to be earlier than that write.

**Tried.** Trying the write first would publish what has been deleted. Giving the deletion that write's stamp would let a repeat from between the two pass it.

**Cost.** Such a deletion waits for the item's history wherever that write would.

**Test.** `TestADeletionOverAQueuedRepeatErasesOnlyWhatThatCouldReplace` in `internal/custody`, and `TestADeletionOverARepeatDropsNoLaterEdit` in `internal/outbox`. Both failed before. All three cases hold on real processes.
