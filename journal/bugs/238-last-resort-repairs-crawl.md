# 238. Repairs into the last quarter of a budget go at 12 items in 30 s

**Found** by a model testing the fixes for bad cards on real processes.

**Showed** as 80 of 100 small records still on one disk after 95 s, with 1 MB free and idle air.

**Cause.** A device gave that room only to an item that it had refused a while ago. But one refusal has the sender leave it alone for 30 s, so only the repairs under way had been refused.

**Fix.** The wait goes by sender. All 100 are then repaired after 39 s.

**Cost.** For five minutes after one refusal, that sender's repairs get this room without having tried the others.

**Test.** `TestManyRepairsIntoTheLastOfABudgetEndInTheMinute` in `internal/custody`, which failed before.
