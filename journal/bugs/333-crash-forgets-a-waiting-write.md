# 333. A crash while an undated write waits forgets its place

**Found** by a model testing the fixes on real processes.

**Showed** when the owner was killed 1.5 s into a write's wait for a neighbour. After the start an edit was saved, and the first write's undated repeat overwrote it.

**Cause.** The note of a write's arrival was flushed when it was answered, or up to 10 s later.

**Fix.** An undated write's note is flushed as the write begins. A crash within that one sync is like one before the request was read: no disk has met the write.

**Cost.** One more sync for each undated write.

**Test.** `TestAWriteThatWaitedWhenItsOwnerCrashedKeepsItsPlace` in `internal/custody` failed before the fix. The case on real processes failed before, and holds.
