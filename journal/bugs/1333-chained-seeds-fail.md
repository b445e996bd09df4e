# 1333. Some seeds of the chained search fail

**Open**, and not traced. **Found** by `lab search --chain --first 54200000`, at the commit that undid the fix of bug 1317. We had time for 5766 seeds, of which 17 failed. None served an old version or gave a wrong age.

| Rule | Seeds | What is known |
| --- | --- | --- |
| `displaced-lost` | 54200246 | Eight disks are put back in one minute. It passed on an earlier build, which may only draw it otherwise |
| `displaced-on-one-disk` | 54200363 | It fails without `--chain`, at b5f928ba too |
| `not-erased` | 54202008, 54203465 | The first fails without `--chain`, but not at b5f928ba, whose checker had [an excuse more](1133-excuse-for-bytes-under-a-deletion.md) |
| `needless-conflict` | 54200757, 54204523 | |
| `unreadable-at-end` | 54200236, 54201020, 54201683, 54201841, 54201876, 54201920, 54202176, 54204270, 54204283, 54204666, 54205282 | Probably bugs [1316](1316-read-asks-a-dead-end.md) and [1317](1317-link-crawls-after-path-slows.md) |

With that fix, 5 of 4,115 seeds from 54100000 had failed. One of them, 54101015, broke `conflict-untold`, and now passes.

**Test.** `TestChainedSeedsOfOpenBugs` is marked for one seed of each rule.
