# 77. A wiped owner spends its wait for an item's history on levelling

**Found** by a model testing real processes from outside.

**Showed** in a district of 20,000 items: deletions erased nothing, and a repeat went on top.

**Cause.** The 3 s counted from the request's arrival.

**Fix.** They count from when the catalog is level.

**Test.** `TestAWriteWaitsForItsHistoryFromWhenItsOwnerIsLevel` in `internal/custody`, which fails with the fix taken out. The two cases on real processes depend on chance, and held both before and after.
