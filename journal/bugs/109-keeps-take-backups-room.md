# 109. Kept copies take the backups' room, and a lowered budget is never met

**Found** by a model testing real processes from outside.

**Showed** as writes refused with `no-room` by a crew that held few backups, and as a device that stayed over a lowered budget.

**Cause.** Nothing could evict a kept copy.

**Fix.** Room has one order: backups, queued writes, keeps, copies. Once no other copy is left, kept ones give way, the lowest first: to a backup, to a write on a full disk, and to the budget (`cache.GiveWay`).

**Cost.** A kept item can go for a neighbour's write. Status says that what is kept has outgrown the budget, and `ready` counts what is lacking.

**Test.** `TestKeptCopiesGiveWayToBackups` in `internal/lab/stories` and `TestKeptCopiesGiveWayToALoweredBudgetAfterAllOthers` in `internal/cache`, which failed before. Giving way on a full disk has no test.
