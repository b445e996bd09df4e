# 309. A bent time turns a repeat back into a real write

**Found** by the search, on 1 seed in 5,000.

**Showed** after a rollback, two undated repeats and a changed clock. The owner found a repeat out and undid it. A second later it signed that repeat again, and the item's very first text stayed on top.

**Cause.** Which of two signings is the repeat went by their times alone. A holder showed one again with a worse time than the owner had already judged by.

**Fix.** That question heeds the rulings, as the order of forks does (`history/lineage.go` `cameFirst`).

**Test.** `TestAWorseTimeMakesNoRealWriteOfARepeat` in `internal/history`, which failed before.
