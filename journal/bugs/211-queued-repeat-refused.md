# 211. A queued dated repeat is refused after two restarts

**Found** by a model testing the fixes on real processes.

**Showed** when it was first sent while the device was off.

**Cause.** Stamps of different runs were ordered only if the later lay within its run.

**Fix.** The time that clocks ran between them counts too.

**Test.** `TestTheTimeThatClocksRanOrdersWritesAcrossRestarts` in `internal/custody`. The case on real processes failed before the fix, and holds with it.
