# 1022. Just after a pause, a write goes below one that was answered before it was sent

**Found** by a model testing the order of writes from outside.

**Showed** on a device that woke from 5 s of sleep. An edit got 202. Its correction then went in two packets on a connection from before the sleep, and ended below the edit.

**Cause.** For a second after a standstill, any request that the kernel cannot date exactly was dated back to the standstill's start, though its connection had been silent until after the edit's answer. The same held on any HTTP/2 connection, and for 2 s before a half-close within TLS.

**Fix.** Before a write's answer leaves at such a time, the server notes which connections have nothing unread. What is read from one afterwards is dated no earlier than that. Nor is a request dated before its connection was opened.

| Option | Why not |
| --- | --- |
| Hold all answers until the second is over | It delays writes, and leaves the case within TLS. |

**Cost.** One system call for each open connection and write, in the second after a standstill, and always with TLS.

**Test.** `TestAWriteJustAfterAPauseIsLaterThanOneThatWasAnswered` in `internal/api`. The HTTP/2 case of an older test sent its request only after its pause, so that was rightly no longer dated back. It now sends it in the pause, and a ping after it.
