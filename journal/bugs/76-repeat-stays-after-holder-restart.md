# 76. A repeat stays above a saved edit if the backup restarts

**Found** by a model testing real processes from outside.

**Showed** when the wiped owner had the edit back from a copy, and its backup restarted before they met.

**Cause.** The owner signed the repeat, and only the backup's memory could lead to its undoing.

**Fix.** An owner that knows that an item's list lacks writes signs no undated write of it without `If-Match`. The write waits for the list, and its answer says how to send a new one.

**Cost.** After a wipe, bare keys do not work for an item until a holder of its list is met, for a day at most.

**Test.** `TestARepeatPassesNoEditHoweverOftenItsOwnerIsWiped` in `internal/custody`, which fails with the fix taken out. The case on real processes expects the repeat to be saved, so it was played with that step changed, and holds.
