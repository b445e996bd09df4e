# 510. After a lost disk, a first try that is sent again erases many later edits

**Found** by a model testing [the new order](../order.md) on real processes, before its release.

**Showed** when a write was saved and edited 21 times, and its owner was wiped. The same request then came again as a first try, as from a proxy. It was saved, and erased the last edit.

**Cause.** A commit names only its last 15 writes, and the lists that had named the rest were gone.

**Fix.** Whoever pins an item keeps one commit for every 15 writes. An owner that may have forgotten writes asks its backup and its neighbours for one that names the key, before it signs a write with no base and no condition.
If it has saved the write among strangers, it asks the holder of the edit when they meet, and puts the edit back on top.

| Option | Why not |
| --- | --- |
| Save such a write as a conflict | Every true edit of a much edited item would alarm readers after a lost disk |
| A Bloom filter in the commit | It fills up too, and its errors refuse new writes |

**Cost.** One exchange, or 2 s if the backup does not answer, for a day after the loss. Cairn's clients send a base, and never wait.

**Limit.** If only devices that became backups after those writes are in reach, the request counts as new.

**Test.** `TestAFirstTryThatIsResentAfterManyEditsAndALostDiskStaysBelowThem` in `internal/custody`.
