# The search of holders

## What was played

| Build | Wide seeds | Failures |
| --- | --- | --- |
| 8b1953ca | 9,500 of the 10,000 from 51000000. Two batches crashed: [bug 1286](bugs/1286-simulated-outbox-spins.md) | 6 |
| 557f9f6a, with `--holders` built in but off | 10,000 from 53000000 | 6, of which one is of Survives |
| the same, with `--holders` | the first 2,500 | 0 |
| 5c7bf6ee | 10,000 from 74100000 | 0 |
| 611f1eec, with `--holders` | 2,000 from 74200000 | 2, which fail at 5c7bf6ee too |

| Seeds | Rule | Whose mistake |
| --- | --- | --- |
| 51002013, 51007291 | `broken-off` | The product's: [bug 1287](bugs/1287-large-answer-breaks-off-on-failing-card.md) |
| 53000189, 53006297 | `acknowledged-early` | The product's: [bug 1330](bugs/1330-saved-on-chunk-that-just-went-bad.md), open |
| 53008800 | `conflict-untold` | The product's: [bug 1332](bugs/1332-twins-earlier-write-on-top.md) |
| 51001107, 51005172, 51007211 | `not-erased` | A wiped owner's write was kept as a conflict, as in [bug 1133](bugs/1133-excuse-for-bytes-under-a-deletion.md). 53001131 and 53008902 break the same rule, and were not traced |
| 51008882 | `let-go-early` | The node's report, which is mended. The backup was pending on the disk, and pinned at the start. An older version arrived in that step, so the report called the pin fetched, and the checker took the first one for gone |
| 74200341 | `unsafe-handover` | Not traced in the code. Another device's battery had become low 0.5 s before, and the rule allows no time for that word |
| 74200841 | `pin-not-synced` | Not traced in the code. On a failing disk, a third's pin was reported as given up and as back in one step |
| 53005220 | `broken-off` | Probably the search's. It took the bytes only after the item's deletion had arrived |

## Seeds that failed at b5f928ba

They were played on that build, since today's draws other stories from them.

| Seeds | What the records show |
| --- | --- |
| 66200277, 66201312, 66300536, 66302795, 66304765, 66306058, 66306276, 66306671 | In each a further holder had given up or lost its pin before the batteries ran low. That fits bug 854, though we did not look at whom the low devices counted |
| 66200523, 66300597, 66307115 | Every whole holder of a large version was wiped within 3 s, and the search took a bare list for the body, as in [bug 1130](bugs/1130-search-spared-large-bodies.md) |
| 89114794 | A third gave way after the backup's disk had gone unnoticed, as in 89109458. That is [bug 1201](bugs/1201-third-gives-way-on-stale-word.md)'s kind |
| 66300575, 7201979 | See bugs 1135 and 1242 |
| 70000903 | It fails on neither build |

## Checks from the disks

[`--holders`](../docs/lab.md#stories) has four rules. Each caught a planted fault:

| Planted | Rule | Seeds |
| --- | --- | --- |
| A pin is reported before its chunks are synced | `pin-not-synced` | 2 of 120 |
| An owner releases its partner | `unsafe-release` | 60 of 120 |
| A deletion does not count once its name is used again | `deleted-served` | 1 of 120 |
| A handover counts a mere copy | `unsafe-handover` | 5 of 40 |

The first three were in one build. At first `pin-not-synced` failed on 13 of 2,500 seeds. In the three that we read, a full disk had refused a successor, and the outdated pin came back with its bytes synced under a copy's name. The rule now allows that for an outdated version, and all 13 pass.
It does not check that a release rests on holders heard in this run.

## Remnants

| Row | State |
| --- | --- |
| R1.6 | **An attempt failed.** A partner unheard for 30 s counted as missing, so its versions got a third at once. Four tests then failed, among them `TestOutOfReachIsNotLostUntilHalfAnHour`: a dead partner looks like one that has walked off, so every split copies. It was not priced. The survivor has the same frames whether its partner has died out of reach or works on there, so only a third made beforehand serves both |
| R1.8 | [Bug 1349](bugs/1349-last-copies-evicted.md) fixes what a device can know |
| R1.9 | [Bug 1288](bugs/1288-edit-drops-pin-abroad.md) fixes one part |
| R3.8 | Fixed as [bug 1236](bugs/1236-nearly-full-budget-refuses-deletions.md) |
| R3.7 | Bug 1006 gave bundles their reserve. The chunks are [bug 1419](bugs/1419-crash-brings-back-deleted-chunks.md) |
| R3.5, R3.13 | Not tried |
| R3.9, R3.11, R3.14 | Bugs [1421](bugs/1421-card-that-is-kept-full.md), [1422](bugs/1422-handover-hides-its-cause.md) and [1420](bugs/1420-remounted-card-has-another-id.md) |
| R3.10 | [Bug 1048](bugs/1048-read-without-room.md) |

Two leads on large bodies were not tried either: that ranges make claims without bound, and doubt that begins during a transfer of chunks.
