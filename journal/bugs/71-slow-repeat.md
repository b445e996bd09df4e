# 71. A repeat whose body uploads slowly overwrites a newer edit

**Found** by a model testing real processes from outside.

**Showed** with 200 KB at 30 KB/s.

**Cause.** The time was taken after the body had been read.

**Fix.** It is taken when the head arrives, without waiting for any lock. A first try that arrived more than 2 s before the write now on top is superseded too.

**Test.** `TestEveryWaitCountsAgainstAWrite` in `internal/custody`, and `TestAWriteIsDatedFromWhenItsHeadReachedTheMachine` in `internal/api`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
