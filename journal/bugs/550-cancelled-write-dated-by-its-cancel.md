# 550. A write that is given up in a short pause is dated by its cancellation

**Found** by a model that matched the deleted tests of order to their successors. It is [bug 243](243-http2-abandoned-write.md) again, for pauses of under 2 s, and was never released.

**Showed** in a test: a write over HTTP/2 that was cancelled 0.5 s after it was sent got a ticket for just the later moment. Its repeat could then pass a correction from in between. A hang-up over TLS sends bytes too.

**Cause.** The system dates only a connection's last bytes, and a pause is noticed only from 2 s. The allowance for that went with the core's watch for pauses, and its two tests with it.

**Fix.** If the client has ended the request with further bytes by the time its head is read, the request may be up to 2 s older.

**Tried.** On paper, widening the ticket once the hang-up is seen. By then it may have taken the correction for its base.

**Test.** `TestAPauseTooShortToNoticeCountsAgainstAWriteAbandonedOnASharedConnection` in `internal/api` failed before. `TestAHangUpOverTLSIsNotTakenForTheWritesArrival` is back too.
