# 283. An owner takes a leaving device's copy for its backup

**Found** by a model testing handover on real processes.

**Showed** as 28 of 40 records on their owner alone 70 s after a handover to it, with a device in reach and no risk in its status.

**Cause.** Whoever took a version counted on its sender as the second holder, even if that had only a copy.

**Fix.** A copy that is handed over leaves the partner of an own item or a backup as it was. With none, a repair follows.

**Cost.** None known.

**Test.** `TestAnOwnerDoesNotCountOnTheCopyThatWasHandedOverToIt` in `internal/custody`, which failed before.
