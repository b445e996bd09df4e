# 106. A survivor with a full or read-only card repairs nothing

**Found** by a model testing real processes from outside.

**Showed** as 40 notes that stayed on one device after their backup was wiped, with no word of it in status.

**Cause.** A body's partner was changed like its role: by a change that the store takes back when the disk refuses it. So neither the loss nor the new backup could be recorded.

**Fix.** `store.SetPartner` holds in memory whatever the disk does, as the catalog and the notes do, and the log follows when it can. The special cases for a loss that could not be recorded are gone.

**Cost.** A device that restarts before its disk has recovered has the old partners, and finds the loss again.

**Test.** `TestASurvivorWhoseDiskTakesNoWritesRepairs` in `internal/lab/stories`, which failed before.
