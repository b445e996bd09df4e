# 551. A second pause hides the one that a write waited out

**Found** by a model that matched the deleted tests of order to their successors. It was never released.

**Showed** in a test: a write that was still unread when a second pause began was taken for exactly dated.

**Cause.** The API remembers only its last pause, where the core had kept 64.

**Fix.** A pause that begins within a second of the last one's end extends that one. A head is dated as soon as it is read, so no list is needed.

**Test.** `TestASecondPauseDoesNotHideTheOneThatAWriteWaitedOut` in `internal/api` failed before.
