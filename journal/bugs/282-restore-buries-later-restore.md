# 282. A spare's restore buries a correction that the lost device made with `restore --overwrite`

**Found** by a model testing the operator's tools from outside.

**Showed** in 2 runs of 2. The spare restored an export with the wrong edit, and that stayed on top when the correction's backup returned.

**Cause.** Both versions stand just above the wrong edit, and their random numbers decided.

**Fix.** A restored commit says whether it writes over another version, or only brings its own back. Over one version, the first kind is the later.

**Test.** `TestARestoreOfTheExportedVersionBuriesNoRestoreOverThat` in `internal/custody` failed before the fix, and the case on real processes holds.
