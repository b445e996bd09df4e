# 179. After the upgrade an undated repeat keeps nothing

**Found** by a model testing real processes from outside.

**Showed** with one wipe before the upgrade.

**Cause.** A folder with no note of its starts counted as not started for a day.

**Fix.** If it has receipts, it counts as started at any time.

**Test.** `TestAnEarlierReleasesFolderMayHaveBeenWipedLately` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
