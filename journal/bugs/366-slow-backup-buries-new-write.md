# 366. A backup's slow clock numbers a new queued write below the old text

**Found** by a model testing the core on real processes. The fix of bug 302 caused it.

**Showed** when a wiped owner queued a new write, restarted, and saved it on a device whose clock was 10 minutes slow. The text from before the loss went back on top.

**Cause.** Every write from an earlier run was numbered by the slower of two clocks, as if it might be the repeat of a forgotten one.

**Fix.** The backup's clock counts only for a write that came as a dated repeat.

**Cost.** None beyond that of bug 302.

**Test.** `TestABackupsSlowClockBuriesNoNewWriteThatWaitedOutARestart` in `internal/custody` failed before the fix.
