# 240. With a budget lowered below its backups, a device refuses even deletions

**Found** by a model testing the fixes for bad cards on real processes.

**Showed** as a crew of two that could never free the room.

**Cause.** The fix of bug 110 still had the deletion's commit fit the budget, beside the body that it replaces.

**Fix.** A device that is over its budget takes the deletion of an item that it backs up.

**Cost.** One that is within a kilobyte below its budget, with nothing to evict, still refuses it.

**Test.** `TestADeviceThatIsOverALoweredBudgetTakesDeletions` in `internal/custody`, which failed before.
