# 210. A write queued on a new disk is refused after a restart

**Found** by a model testing the fixes on real processes.

**Showed** when the item's older version turned up only after the restart.

**Cause.** The fix for [78](78-put-back-replays-deletion.md): no running clock spans a restart, so nothing proved the write later.

**Fix.** A queued write that is no repeat goes ahead if the wall clock calls it the later, and the item's whole list does not name it. [248](248-unset-clock-presumes-queued-write-later.md) has narrowed that, and what it passes is displaced.

**Cost.** It waits for the list.

**Test.** `TestAWriteQueuedOnANewDiskIsSavedAfterARestart` in `internal/custody`. The case on real processes failed before the fix, and holds with it.
