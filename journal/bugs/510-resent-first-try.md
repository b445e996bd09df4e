# 510. After a lost disk, a first try that is sent again erases many later edits

**Found** by a model testing [the new order](../order.md) on real processes, before its release.

**Showed** when a write was saved and edited 21 times, and its owner was wiped. The same request then came again as a first try, as from a proxy. It was saved, and erased the last edit.

**Cause.** A commit names only its last 15 writes, and the lists that had named the rest were gone.

**Fix.** Whoever pins an item keeps one commit for every 15 writes. Those form a chain, which a wiped owner and each new backup fetch. A write with no base and no condition waits for it.
If it has saved the write among strangers, it asks the holder of the edit when they meet, and puts the edit back on top.

| Option | Why not |
| --- | --- |
| Always save such a write as a conflict | Every true edit of a much edited item would alarm readers after a lost disk |
| A Bloom filter in the commit | It fills up too, and its errors refuse new writes |

**First try (bug 517).** The witnesses stayed where they were made, and the owner only asked. The edit was erased again once the backup had moved, been repaired or paused.
They now travel, and an owner that cannot complete the chain in 2 s saves the write as a conflict.

**Cost.** About 400 bytes for every 15 writes at each new backup. For a day after a loss, a true edit can be called a conflict if the chain is out of reach. Cairn's clients send a base, so theirs is not.

**Limit.** A first try from over about 1,000 writes back counts as new.

**Test.** `TestAFirstTryThatIsResentAfterManyEditsAndALostDiskStaysBelowThem` and the two tests after it in `internal/custody`.
