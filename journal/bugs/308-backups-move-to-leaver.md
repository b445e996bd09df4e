# 308. A repair moves backups onto a device that has been called safe to switch off

**Found** by a model testing the operator's tools from outside.

**Showed** when an owner lost its disk while the leaver was still on. Once that was off, 18 and 21 of 30 records were pinned on one running device, with no risk shown.

**Cause**, by reading. A leaver still accepts repairs, so it becomes the owner's partner, and the holder that stays is released.

**Fix.** Not tried.

**Test.** `TestARepairMovesNoBackupOntoADeviceThatWasCalledSafe` is expected to fail.
