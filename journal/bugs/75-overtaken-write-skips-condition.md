# 75. An overtaken write is signed again without its condition

**Found** by a model testing real processes from outside.

**Showed** when a wiped owner's `If-None-Match: *` write met the item's saved version before a neighbour had stored it.

**Cause.** Conditions were checked only before the first signing.

**Fix.** They are checked before each. A conditional write also waits for news of a higher version that its neighbour has named.

**Test.** `TestAnOvertakenWriteKeepsItsCondition` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
