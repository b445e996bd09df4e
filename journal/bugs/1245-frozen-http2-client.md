# 1245. One frozen HTTP/2 client locked out every command

**Fixed.** **Found** by a model testing the clients from outside.

**Showed** as "already has 64 such requests open" for `status`, `put` and `get`, still after 7 minutes. A client had some dozens of listings open on one connection, and had stopped reading it.

**Cause.** The limits on a stalled client ended only its *stream*. That queues a frame behind the write that is blocked, so the handler never returned. The socket had no write deadline under HTTP/2.
Like bugs [1246](1246-vanished-watchers.md) to [1248](1248-http2-cuts-long-read.md), it comes from timing something other than the wait for the client.

**Fix.** The socket now has the 30 s too. When a stream must give way and its connection takes no byte for another half second, the connection is dropped (`api/socket.go` `dropIfFrozen`).

**The first form failed CI by chance.** net/http took bytes that the kernel had merely buffered for progress, and waited another 30 s. So a frozen client that was in nobody's way lasted over 88 s in 35 runs of 60, and its test allows 90. A write that times out now drops its connection.

**Cost.** Such a client loses its other requests on that connection too.

**Test.** `TestAFrozenClientOfHTTP2GivesWayToOthers` and `TestAFrozenClientOfHTTP2IsDropped` in `internal/api` fail without it. The first script and its control now pass.
