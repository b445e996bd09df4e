# 277. A holder's set-back clock has the latest write dropped as superseded

**Found** by a model reading the code.

**Showed** in a test. A wiped owner with a slow clock had signed an edit when its old backup started, with a clock that had been set back. The edit was dropped.

**Cause.** The old version's age was only a lower bound, so it seemed written since the owner's start, as only a twin's can be.

**Fix.** Only a measured age shows that. The same holds where the owner decides how long to seek a commit that it has only heard of.

**Cost.** None known.

**Test.** `TestAHoldersSetBackClockDoesNotSupersedeAPendingWrite` in `internal/custody` failed before the fix.
