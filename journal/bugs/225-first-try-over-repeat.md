# 225. After a pause an abandoned edit lands above a repeated deletion

**Found** by a model testing the fixes on real processes.

**Showed** in 4 of 5 tries.

**Cause.** A first try went ahead whenever nothing proved it earlier.

**Fix.** It passes no write that this run has dated after it.

**Test.** `TestAFirstTryPassesNoRepeatThatMayBeLater` in `internal/custody`. The case on real processes failed before the fix, and holds with it.
