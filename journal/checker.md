# The checker

## Problem

The promises speak of what a device *would* serve, and of bytes on disks. A history of reads shows neither: most of
a district's copies are not read in any given minute. A checker that reuses the node's code would share its mistakes.
And a harbor run has 5.4 million operations, so the check has to be cheap enough to follow every experiment.

## Design

Devices report each change in what they hold. The checker turns those reports into spans (one device, one version,
one state, from when to when) and judges the spans. Because a node could report what it does not hold, two more
sources test the reports: a `wait=0` read every second, and the bodies really on the disks at the end.

Every promise is about one item, so the rows are grouped by item and the items are checked in parallel. The report's
figures share that pass. Rows stay in memory in fixed-size chunks. Each full chunk is compressed in the background
as a gzip member of its own.

Islands are computed once a second, from links that are good at both ends of the second. Two devices that move in
straight lines are then close throughout it. A checker that sampled single instants could miss a short break, and
demand convergence that the promise does not.

A linearizability checker was not tried: the promises allow stale reads, so it would test the wrong thing.

## Speed

On a shared 32-core EPYC, with `GOMAXPROCS=4` and made-up records of harbor's size (5.4 million operations, 1.7
million holdings):

| Step | Time |
| --- | --- |
| generate, write, check and report (`BenchmarkDistrict`) | 3.9 s |
| `lab check` from the files, in 600 MB | 5.2 s |
| 12 devices for 300 s, in memory (`BenchmarkTinyRun`) | 2.3 ms |

The records of a real harbor simulation (5.4 million operations, 1.5 million holdings) took `lab check` 4.4 s.

The first design in mind kept a bit set of members for every island and second. It was never needed: the sweep for
outdated copies visits only the seconds at which an island or a holding changes.

## What was wrong at first

All hand-written cases passed at once. The real node then failed 16 of the search's first 200 seeds, and a run with
faults showed 1,712 violations. Most were the checker's own mistakes:

| False alarm | Wrong assumption |
| --- | --- |
| bodies "missing after a restart" | that a report in the millisecond of a restart came from the new process, and that a restart takes time |
| a damaged body "dropped early" | that damaged bytes are reported only once. A crash can undo their removal |
| a deletion "released early" | that losing its file loses it. The catalog still has it, so only its pin goes |
| "saved without holding it" | that the owner reports every synced version. If its disk fails just then, the version stays pending |
| 1,712 copies "not on the disk" | that a device knows which copies a power loss tore. It finds out when it uses them |

With those fixed, 16 of 4,000 seeds failed, in four ways that the records showed to be the node's: a repaired backup
dropped a second time, ages that restarted after damage to the log, a pending write that stayed pending after a
rollback, and final reads refused on an idle channel.

## Planted bugs

Seeds, out of 200, in which the expected rule caught each bug:

| Bug | Seeds |
| --- | --- |
| acknowledge before the backup | 186 |
| stop the news | 163 |
| mix two versions' pieces | 160 |
| ignore the floor | 49 |
| skip an fsync | 41 |
| evict a backup | 9 |
| ignore the budget | 0 |

The last one showed a gap in the search: its smallest budget is 1.5 times the size of all items, so no device can
exceed it. That bug is now planted in a short simulation with a small budget.

## Two blind spots

Both showed when more bugs were planted. A node that never replaced a lost backup passed 200 seeds, because any body
on a disk counted as a holder, and the final reads leave a copy on every device. So did a node that dropped displaced
bodies, for which there was no rule. Counting only pinned bodies failed 9 of 3,000 seeds:

| Seeds | Cause | Outcome |
| --- | --- | --- |
| 3 | a sync failed while the loss of a partner was being recorded, and that was not tried again | fixed in the node |
| 4 | the partner's disk was rolled back or damaged, and it then stood several hops away | excused for 30 minutes, as the holder cannot know |
| 2 | both holders lost their disks within a minute, and only copies were left | excused |

The second row led to a worse case. If the partner had not restarted, word of it kept coming, and the version stayed on
one disk for good. A device now fetches a damaged backup again by itself.

Both excuses were wider than the promise, and passed some endings that the earlier rule had failed. The first went once a rollback
showed from any distance. The second now holds only where the owner is not running. Seeds 1 to 12,000 pass without them.

200 seeds still do not notice a node that never judges its own save to be the later one, or that serves before it has synced. The tests of
`custody` and `store` do.

## Three false alarms in 600,000 seeds

Six seeds stayed open after the long searches. In three the node was at fault ([custody.md](custody.md#what-more-seeds-leave)). One of those, 370884, had been put down to the checker:
its records show an owner that stops and never starts, and only the node's reason for refusing showed why. An excuse for it would have hidden a bug.

| Seed | Wrong assumption | Now | Still flagged |
| --- | --- | --- | --- |
| 549739 | that an owner has only the versions that it reports | an unconfirmed version that reached a backup was on the owner's disk, and a wipe loses it | an owner that is only off, is back, or was rolled back first; a survivor that had its 60 s |
| 547536 | that a backup released in the millisecond of the owner's wipe was still bound | an excused second loss | a release 1 ms later, another intact backup, an owner that had its 60 s |
| 151669 | that a commit takes 192 bytes, where these took about 275 | sizes come from the files | a version that fits to the byte |
| 151669 | that a final read can always be had | excused if needed backups that fit nowhere else leave no room | surplus or movable backups, as in 511939; any other refusal |

The records could have listed pending bodies instead. That needs a new report from the node, and the write, the backup's report and the wipe already prove the loss.

The last row reverses an earlier test, which demanded the read. No node can pass that one: a partial transfer counts towards the budget, and a backup may not go until another device has taken it over.

## A reading of the promise

A second disk loss is excused unless the survivor had 60 s "since it could know of the first". Sharing an island for
one second cannot carry that knowledge. The checker counts 60 s in one island with the other device, or 60 s with any
neighbour after 10 s on a good link with it or after it has been off for 30 minutes. Knowledge that travelled by
another route is not held against the survivor.

## Two more false alarms, reviewed

Both were the lab's fault ([custody.md](custody.md#denser-faults)), and each has a story that fails under the old rule. A disk wiped at 0 ms was credited with its
predecessor's copies. A start that lost power left a wrong clock on its disk, which the promise allows to bend an age, and no record showed it.

Putting a report at 0 ms before a fault then costs no strictness. The simulator moves time on before it steps a node, so nothing that a new process does bears its start's millisecond.

Recording the failed start as a start and a kill made `lab sim` more lenient in two ways. Hand-written records were flagged without those two rows, and passed with them:

| Where | What passed | Now |
| --- | --- | --- |
| a spare takes an owner's name, and its only start under that name loses power | it counted as a twin, though it sent nothing: `latest-not-on-top` was excused, and `not-saved-appeared` was not raised. `not-erased` on a disk uses the same test | a session of no length is nobody's twin |
| a clock changes by an hour while off, and two starts follow, of which the first loses power | the change counted at both, so `wrong-age` was excused up to two hours | count from the first start's clock. The sum still bounds the error if that was never written down |

`lab run` has always recorded a start as the process is made, so it is as it was. There, and for any restart within 2 s, one change of a clock can still count twice.
