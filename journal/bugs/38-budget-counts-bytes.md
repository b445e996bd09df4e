# 38. Tiny notes take far more disk than the budget

**Found** by a model in an earlier check.

**Showed** once, as 140,000 notes that took 700 MB on a budget of 50.

**Cause.** The budget counts bytes, and each body is a file of whole blocks.

**Fix.** **Open**, and no fix was tried. About thirty sums in custody, the cache and the plans count bytes, and so do both checkers. If one of them differed from the rest, a repair could be refused room that is there.

**Test.** `TestTinyNotesStayWithinTheBudgetOnADiskOfBlocks` in `internal/lab/stories` is expected to fail.
