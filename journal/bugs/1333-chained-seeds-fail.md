# 1333. Some seeds of the chained search fail

**Traced.** **Found** by `lab search --chain --first 54200000`, at the commit that undid the fix of bug 1317. Of 5766 seeds, 17 failed. None served an old version or gave a wrong age. A model traced them at 0f21b032.

| Rule | Seeds | Whose mistake |
| --- | --- | --- |
| `displaced-lost` | 54200246 | The checker's, see below |
| `displaced-on-one-disk` | 54200363 | The product's, fixed as [bug 1331](1331-displaced-on-one-disk-beside-twin.md) |
| `needless-conflict` | 54200757, 54204523 | The product's, fixed as [bug 1363](1363-pending-write-taken-for-displaced.md) |
| `not-erased` | 54202008, 54203465 | A wiped owner kept what a first try with no base replaced: [bug 1133](1133-excuse-for-bytes-under-a-deletion.md) |
| `unreadable-at-end` | 54200236, 54201020, 54201841, 54201920, 54205282 | The product's, fixed as [bug 1316](1316-read-asks-a-dead-end.md) |
| `unreadable-at-end` | 54201683, 54201876, 54202176, 54204270, 54204283, 54204666 | The product's, fixed as [bug 1317](1317-link-crawls-after-path-slows.md) |

Each of those two fixes was put on 0f21b032 by itself. Its own seeds then pass, and the other's fail at the same moment as before.

**Seed 54200246 lost nothing.** The owner's image had the write signed and pending. Once that was put back, its client deleted the item, and the deletion replaced that write knowingly.
No report shows a pending body, so the checker took it for forgotten. The search now reads the owner's disk when it is put back, and excuses this one rule for a version that was pending on that disk while it signed a successor, which it then pinned.

**Test.** `TestSeedsThatOnceFailed`.
