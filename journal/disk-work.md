# Disk work beside the node

## The problem

Every write and sync ran under the node's one lock. With 100 ms added to each fsync, a read of a held item took up to 8 s while a
neighbour saved 16 notes. A frozen file system hung status too. The lab's disks were instant, so no score showed it.

## Options

| Option | Verdict |
| --- | --- |
| A write-behind `disk.FS` under the unchanged store | not built: it keeps three syncs for each backup, and cannot tell the store which change failed |
| Memory is the truth, and a failed write is retried for ever | not built: one body that does not fit fails every later flush. If its owner gives it up, the backup that it replaced is gone too |
| A body is held only once it is durable | not built: every caller would need a third state, and an arriving copy could not be served |
| **A queue of changes, undone on failure** | chosen: callers see what they saw before, only the error comes later |

A batch takes one change of each item. Two roles of one item depend on their order on the disk: if a successor is pinned before its
forerunner's displacement is durable, a start drops the forerunner. Different items share the syncs of the folder and the log.
The catalog and the notes are still marked rather than queued. A batch has at most 8 files to sync, so that at 100 ms it ends in about 1 s.

A failure fails every ticket issued so far. A later ticket may stand for a body that the failure has just undone, such as when a repeated request finds it on the shelf.

The simulator runs a batch as a coroutine that stops before each sync, so a kill lands between the same operations as on a card. With instant disks it needs none.

Reading stays on the node's thread, but for the check of pinned bodies. A card that stalls on reads still holds the node up.

## Measurements

On a shared 32-core AMD EPYC machine. `CAIRN_LONG=1 go test ./internal/fieldtest -run - -bench SlowCard -benchtime 1x`, where strace delays each fsync by 100 ms:

| | 99% of reads within | Slowest | 16 notes saved in |
| --- | --- | --- | --- |
| the same build, writing under the lock (one run) | 2,021 ms | 8,103 ms | 8.2 s |
| batches beside the node (six runs) | 0.9 to 2.6 ms | 4 to 126 ms | 2.3 s |

The two runs with a read of about 120 ms are unexplained. 400 changes of partner now take 2 syncs, and 400 new backups 500, where they took 800 and 1,200.

`cairn lab sim small --seconds 400`, on the transport before the exchange:

| `--sync-ms` | Miss | Reads of a held item that take over a tick | Median write | Violations |
| --- | --- | --- | --- | --- |
| 0 | 24.9% | 0 of 152,842 | 0.32 s | 0 |
| 100 | 25.3% | 42 of 151,985 | 1.33 s | 0 |

With instant disks the same run took 61 to 63 s of CPU and 1.01 to 1.04 GB, both before and after the change.

## What went wrong

- A change of partner renames nothing, so at first it synced no folder. But an earlier failure may have left a renaming back unsynced, and a crash
  then gave the body the role that had failed. The test that cuts the power before every operation found it.
- A node reported a holding as pinned as soon as memory had it, and the checker rightly missed it after a crash. Reporting the older version as retired
  meanwhile made the announcement look early. Now the new version is reported at once, and as pinned when it is durable.
- Callers took a call's success for the disk's. The search with every disk at 100 ms failed 27 of 4,000 seeds, where its usual mix failed 1.
  A backup whose promotion was undone came back as a mere copy; a repeat was called saved before the regained body was synced; a pending body that was
  found damaged was confirmed before it was written again. An owner released a surplus backup while its own body still waited in the queue.
- An item that was edited without pause kept readers waiting: any queued change counted as a reason to wait, where only one that withdraws a servable version is.
- A body that came just before a read's deadline left no time for its sync, and the refusal blamed the disk. It now blames the radio.

With those mended, 1 of 8,000 seeds still fails at 100 ms: an owner answers "saved" without ever having reported the version as pinned.
That seed was not traced. In two earlier ones of its kind the owner's body was damaged or outranked during its last sync.
