# 7. A failed sync of a folder is tried again and trusted

**Found** by a model that read the code.

**Showed.** Once the fake disk could give up on unsynced names, 27 of 66 crash scripts broke a promise.

**Cause.** A second `fsync` may succeed without saving what the first had failed to.

**Fix.** After a failure each file is written again under its name before the next sync is trusted.

**Tried.** Stopping, refusing until a reboot, and renaming away and back were rejected. See [damaged cards](../damaged-cards.md).

**Cost.** Files are written twice after such an error. It was not tried on a real failing card.

**Test.** `TestCrashAfterAFailedSyncOfTheFolder`.
