# 1407. The Go client's next read could fail on a connection that it had just closed

**Found** by `TestAConnectionThatHasFallenSilentIsNotUsedAgain`, which failed once on a loaded machine with "use of closed network connection".

**Cause.** HTTP/2 keeps a connection in its pool until its reader has noticed the closing.

**Fix.** A GET that fails in that way is sent once more.

**Cost.** None.

**Test.** `TestAReadThatMeetsAConnectionJustClosedIsSentAgain` in `client`.
