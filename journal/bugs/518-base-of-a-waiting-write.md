# 518. A write that names a queued one as its base is refused

**Found** by a model testing [the new order](../order.md) on real processes, before its release.

**Showed** as `order-unknown` for an undated write that was sent over the queued first write of a new item.

**Cause.** Its ticket took the saved version for its base, and there was none.

**Fix.** A repeat's base is only ever raised.

**Test.** `TestAnUndatedWriteGoesOverTheQueuedOneThatItWasSentOver` in `internal/custody`.
