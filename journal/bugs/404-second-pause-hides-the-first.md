# 404. A second pause lets a slow upload erase a later correction

**Found** by a model testing the fixes on real processes.

**Showed** when the owner was paused twice during one upload of 24 s, and a correction came in the first pause. The upload went on top, and the correction was on no disk.

**Cause.** The device remembered only its last pause, so at the upload's end it took the head's time for exact.

**Fix.** It remembers its pauses, and counts against a request the one in which it came.

**Cost.** Beyond 64 pauses the oldest count as one, so a request that has lasted that long must be repeated.

**Test.** `TestASecondPauseDoesNotHideTheOneThatAWriteWaitedOut` in `internal/core` failed before the fix. On real processes the upload gets 429, and the correction stays.
