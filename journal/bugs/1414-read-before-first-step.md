# 1414. A restarted backup serves the version below the one that it has confirmed

**Found** by `lab search --order`, as `unreported-copy` on seed 65018843 at f04b7324. It has not been shown on real processes.

**Showed** when a backup lost power just after confirming a write, and was paused for over 2 s at its start. A read with a floor had waited, and got the version before.

**Cause.** The confirmed body was still pending on the disk. The node's first step pins it, and the read came before that.

**Fix.** The start itself pins it, as the export of a stopped device already did. The seed passes with this change at f04b7324.

**Cost.** None.

**Test.** `TestABackupServesNothingBelowWhatACrashHasLeftPending` in `internal/lab/stories`.
