# 240. With a budget lowered below its backups, a device refuses even deletions

**Found** by a model testing the fixes for bad cards on real processes.

**Showed** as a crew of two that could never free the room.

**Cause.** The fix of bug 110 still had the deletion's commit fit the budget, beside the body that it replaces.

**Fix.** A device that is over its budget takes the deletion of an item that it backs up.

One that is just below its budget is [bug 1236](1236-nearly-full-budget-refuses-deletions.md).

**Test.** `TestADeviceThatIsOverALoweredBudgetTakesDeletions` in `internal/custody`, which failed before.
