# 38. Tiny notes take far more disk than the budget

**Found** by a model in an earlier check.

**Showed** once, as 140,000 notes that took 700 MB on a budget of 50.

**Cause.** The budget counts bytes, and each body was a file of whole blocks.

**Fix.** Small bodies move into [bundles](../bundles.md). The budget still counts bytes, so no sum has changed.

**Cost.** Notes take up to 1.5 times their bytes and 2 MB, and a pinned body just over 4 KB twice its bytes. A damaged table costs up to 64 bodies.

**Test.** `TestTinyNotesStayWithinTheBudgetOnADiskOfBlocks` in `internal/lab/stories`, which failed before, and `TestEvictionsKeepTheDiskNearTheBudget` in `internal/store`.
