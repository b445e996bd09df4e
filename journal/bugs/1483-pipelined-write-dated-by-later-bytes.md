# 1483. A pipelined write took the date of a later request, and erased a correction

**What was left is ended** by [named bases](../named-bases.md): `Cairn-Time-Ms` is ignored, so the burst makes no conflict, and its test is no longer marked.

**Fixed.** **Found** by a model testing the order of writes from outside.

**Showed** with no fault. One connection sent a photo, a note at once, and another item 7 s later. Meanwhile the note was corrected on a second connection. The first note then erased that, and its age was 7 s short.

**Cause.** The kernel dates only a connection's last bytes. The server allowed for that after a pause, but not for bytes that lay unread behind a slow request.

**Fix.** While a request of HTTP/1 is handled, the server notes how many bytes have come on its connection, and when. It does so twice a second, and before each write on any connection. No read crosses such a mark, and a request has the date of its own bytes. The tester's script holds, with and without keys.

| Option | Why not |
| --- | --- |
| Treat the wait as a pause | A write that was sent after the correction's answer would be refused too. |

**Left.** Two writes that both wait behind slow requests can swap if they came within half a second. Bytes for which the kernel has no room have not arrived, so they are [held up](1214-held-up-first-try-erases-correction.md) as by a proxy. With `Cairn-Time-Ms`, a pipelined burst of large edits can then conflict with itself. Excusing the writes of one connection would undo that guard behind a proxy, which shares its connections among clients.

**Cost.** Each write makes one system call for every busy connection of HTTP/1.

**Test.** `TestAPipelinedWriteIsNotDatedByLaterBytesOnItsConnection` in `internal/api`. `TestAPipelinedBurstOfLargeEditsIsNoConflict` is marked for what is left.
