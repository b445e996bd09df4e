# 1224. A queued write that the card holds back blocks all others

**Found** by a model reading the code.

**Showed** in the test below: the card did not give the version that the oldest queued write would replace, and a new item behind it was not saved in 30 s.

**Cause.** The outbox tries one write at a time, and took that reason for one that holds up all.

**Fix.** It counts as that item's own, so the others go first. So does a card that is too full for the write, which no test shows.

**Test.** `TestAQueuedWriteThatTheCardHoldsBackBlocksNoOtherItem` in `internal/custody`.
