# 38. Tiny notes take far more disk than the budget

**Found** by a model in an earlier check.

**Showed** once, as 140,000 notes that took 700 MB on a budget of 50.

**Cause.** The budget counts bytes, and each body is a file of whole blocks.

**Fix.** **Open**, and no fix was tried.

**Test.** `TestTinyNotesStayWithinTheBudgetOnADiskOfBlocks` in `internal/lab/stories` is expected to fail.
