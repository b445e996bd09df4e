# 278. A hang-up over TLS dates an abandoned write too late

**Found** by a model reading the code. It was not played on real processes.

**Cause.** A request is dated by the last bytes of its connection, and closing TLS sends some. After a pause, the repeat of an abandoned write could pass a correction that was sent before the hang-up.

**Fix.** Over TLS, an abandoned write may be as old as the pause, as over HTTP/2 in [243](243-http2-abandoned-write.md).

**Cost.** As in 243.

**Test.** `TestAHangUpOverTLSIsNotTakenForTheWritesArrival` in `internal/api` failed before the fix.
