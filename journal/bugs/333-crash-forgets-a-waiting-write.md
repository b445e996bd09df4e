# 333. A crash while an undated write waits forgets its place

**Found** by a model testing the fixes on real processes.

**Showed** when the owner was killed 1.5 s into a write's wait for a neighbour. After the start an edit was saved, and the first write's undated repeat overwrote it.

**Cause.** From reading the code: the note of a write's arrival is flushed when it is answered, or up to 10 s later. A flush at arrival would cut the window to one sync.

**Fix.** Not tried.

**Test.** `TestAWriteThatWaitedWhenItsOwnerCrashedKeepsItsPlace` is expected to fail.
