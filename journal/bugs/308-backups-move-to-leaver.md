# 308. A repair moves backups onto a device that has been called safe to switch off

**Found** by a model testing the operator's tools from outside.

**Showed** when an owner lost its disk while the leaver was still on. Once that was off, 18 and 21 of 30 records were pinned on one running device, with no risk shown.

**Cause.** A leaver still accepted repairs, so it became the owner's partner, and the holder that stayed was released.

**Fix.** A device that has been called safe refuses a repair, unless the sender comes back for want of another. Whenever it stores a version it says that it is leaving. The owner then releases no other holder for its sake, and moves the backup there.

**Tried.** Refusing every backup was rejected: a device that is not switched off after all would be of no use for 30 minutes.

**Cost.** If only that device is in reach, the repair comes 30 s later.

**Test.** `TestARepairMovesNoBackupOntoADeviceThatWasCalledSafe` and `TestADeviceThatWasCalledSafeTakesARepairOnlyUntilAnotherCan`. Both failed before.
