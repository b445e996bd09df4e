# 243. A write abandoned over HTTP/2 in a pause is repeated above its correction

**Found** by a model testing the fixes on real processes.

**Showed** in 7 of 8 tries with a pause of 6 s. The dated repeat got 200, and the correction was gone. HTTP/1.1 was not affected.

**Cause.** A request was dated by the last bytes of its connection, which may belong to a later request. A handler could also start before the request's cancellation had been read, and take it for a waiting client's.

**Fix.** Before a write over HTTP/2 goes ahead, the server reads all that has come on its connection. If the write was cancelled, its stamp spans the whole pause, and at least the 3 s that go unnoticed. Such a stamp is ordered against no other that it overlaps.

**Tried.** On paper, the wide stamp for every write over HTTP/2. A waiting client's second write after a pause would then be refused.

**Cost.** The repeat of such a write gets `order-unknown` if the item was also written in that span, even if it was the later of the two. Each read of a connection takes one more system call.

**Test.** `TestAWriteThatWasCancelledOverHTTP2BeforeItWasReadIsOnlyStamped` in `internal/api` and `TestAWriteAbandonedOnASharedConnectionMayBeAsOldAsThePause` in `internal/custody` failed before the fix. `TestAPauseTooShortToNoticeCountsAgainstAWriteAbandonedOnASharedConnection` in `internal/core` covers the 3 s. The case on real processes holds.
