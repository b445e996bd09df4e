# 92. After a boot in 1970 the last write is refused as superseded

**Found** by a model testing real processes from outside.

**Showed** though the item had not changed.

**Cause.** A guessed age was compared as if measured.

**Fix.** As for [73](73-clock-at-start.md).

**Test.** `TestAGuessedAgeNeitherLetsARepeatThroughNorCallsItSuperseded` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
