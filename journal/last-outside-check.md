# The outside check, once more

A model that had written none of the node listed what the requirements and the manual promise, and played [the black box](../blackbox/README.md) on new seeds.
It read the node's code to trace what broke. [The first readings](outside-check.md) tell how the check came about.

## What holds each promise

[The black box's table](../blackbox/README.md#a-run) names the rules for each sentence of *saved*, *whole*, *never backwards*, *converged*, *survives* and the order of writes,
and for budgets, keeps, batteries, crews, ranges and links. These promises cannot be seen over HTTP in a few minutes, so other tests hold them.

| Promise | Test |
| --- | --- |
| Saved means synced | `TestSavedMeansSyncedOnTwoDevices`, `TestCrashAtEveryOperation` |
| Cairn's clients drop a late answer below their floor | `TestALateAnswerBelowTheFloorIsDiscarded` |
| No bytes are served that no owner wrote, whatever the frames | `FuzzMutatedFrames` |
| A guessed age gives way to a measured one | `TestAGuessIsMarkedOnEveryDeviceUntilAMeasuredAgeComes`, `TestAGuessedAgeNeverReplacesAMeasuredOne` |
| No older version is sent | `TestABackupInDoubtIsNeitherServedNorSentAndBreaksNoPromise`. **No checker of whole runs sees frames** |
| Convergence however busy the air, and behind empty relays | `TestABacklogOfNewsCrossesWhateverFillsTheAir`, `TestNoOldCopyOutlastsAMinuteBehindRelaysThatLackTheCatalog` |
| A new backup after 30 minutes, and no sooner | `TestOutOfReachIsNotLostUntilHalfAnHour` |
| Twins sign nothing | `TestTwoTwinsMeetWithNobodyElseAbout`, `TestTwinsAtLinkedSitesNoticeEachOther` |
| False news is answered | `TestFalseNewsIsAnsweredWithinAMinute` |
| A stopped node hands over | `TestAnItemOutlastsALowBatteryAndAShutdown` |
| Revocation, handover, `ready`, exports, bad cards | the stories and `internal/fieldtest` |

## Another tester's scripts

They had 21 rules and 8 scenes. All but these were already held by something committed. The scenes need rates, budgets and power cuts that `lab up` lacks, so they became stories.

| Added | Planted fault | Caught |
| --- | --- | --- |
| `bytes-left`: no file has a deleted note's bytes | a bundle is never rewritten to erase a member | 192 of 399 cases. `not-erased` goes by names, and passed |
| `TestAWakingDeviceBetweenTwoNeighboursServesNothingOlderThanEitherHas` | no levelling after a pause; level with the first neighbour | 3 of 3 seeds; 2 of 3 |
| `TestAJoiningDeviceTellsOfDisplacedVersionsAndRevocations` | no summary for a greeting, before bug 831's second fix | 3 of 3. It missed reads that merely do not wait |
| `TestBackupsThatAreBeingShedOutliveEveryPowerCut` | a backup goes as soon as its move is asked for | 3 of 3 |

## What the runs found

[The results](../blackbox/README.md#results) have the latest runs. These came before, on the same machine:

| Plan | Commit | Seeds | Longest repair on each, s | Broken |
| --- | --- | --- | --- | --- |
| 64 devices | e725860e | 4671, 4672, 4673 | 66, 55, 19 | on 4671 `slow-repair`, and [`owner-lacks-item` and `unreadable-at-end`](bugs/922-wiped-owners-wait.md), which fail the test |
| drill | e725860e | | 35 | nothing |
| 64 devices | 442636da | 1, 2, 3 | 60, 58, 63 | `slow-repair` on seeds 1 and 3 |
| 64 devices | 050981d4 | 4641, 4642, 4643 | 37, 30, 20 | `needless-doubt` once on 4642, since fixed |
| 64 devices | 282dfcde | 1, 2, 3 | 65, 46, 74 | `slow-repair` on seeds 1 and 3 |
| 64 devices | just before 282dfcde | 4621, 4622, 4623 | 71, 54, 40 | `slow-repair` on 4621; a mistake of the check on 4623 |
| 64 devices | dfcfad52 | 4611, 4612, 4613 | 23, 32, 36 | a mistake of the check on 4613 |
| linked sites | dfcfad52; 282dfcde | 4611 to 4613; 4631 to 4633 | at most 1 | nothing |

Two faults of the node are fixed: [920](bugs/920-backup-listed-before-disk.md) and [921](bugs/921-word-beside-unconfirmed-write.md).
A third broke `needless-doubt` on seed 4642: a starting device saved a write while its reads still waited for word of displaced versions. We first taught the rule that, and took it back once [the node waited for both](bugs/831-start-misses-a-conflict.md).
A fourth failed CI at dca03a78, where seed 2 broke `needless-doubt` three times. That was [bug 960](bugs/960-second-kind-of-refusal.md), and is fixed.

Five breaches were mistakes of the check. Each now has doctored records on both sides of its edge.

| Rule | Seed | The check | The manual |
| --- | --- | --- | --- |
| `dated-overwrote` | 4601 | ordered two refused writes by their repeats | A refusal fixes a write's place |
| `displaced-lost` | 4613 | looked for a saved repeat only above the first save's number | A repeat is numbered just above its base |
| `unconfirmed-dropped` | 4623 | took `order-unknown` after a pause for a signed write | It is refused. The check now forbids it to appear |
| `unconfirmed-dropped` | 5203 | did the same [under an undated write](undated-hides-order.md) | It left that case out, and now has it |
| `malformed` | 4601 | could take a line that a hang-up had cut short for an event | |

## 640 processes

Both plans ran at 5e93438e on seed 4601, beside other work on 32 cores and one disk. **The machine stalled, so they say nothing of time, repairs or losses.**

| | Harbor's load | Overload | A sound run of 64 |
| --- | --- | --- | --- |
| Load average | 1,000 to 1,500 from the third minute | about 1,600 | about 100 |
| 99% of polls, which need no air | 8.2 s | 10.7 s | under 0.2 s |
| Median small write | 6.8 s | 7.2 s | |
| Writes saved in 5 s | 27% | 0% | over 75% |
| The same plan in virtual time | 97%, and no promise broken | 66%, and [bug 42](bugs/42-overload-plan.md) | |
| Items from before the run that ended on no disk | 24 | 617, excused or not | |
| Cases of `never-written`, `below-floor` and `device-went-back`; none broke | 511,210; 382,752; 447,237 | 99,166; 47,070; 60,780 | |

A stall may cost time but no right answer, so we traced what looked like a wrong one.

| Rule | Times | Evidence |
| --- | --- | --- |
| `wrong-age` | 804 | 35 writes were dated 5 to 13 s late. Nearly all requests that the check stamped in the same milliseconds were as late, on any device, while later ones overtook them. So the check itself had held them |
| `still-serving` | 6, in the overload | Of the five printed, all were on devices that the lab had started 65 to 95 s late. Four were within their minute. **Device 456 listed its copy for 81 s**. It was [a backup, and was not served](bugs/42-overload-plan.md) |
| `backup-dropped` | 9, likewise | Of the two traced, one is bug 920. In the other a killed owner took its own version up again 3 s after its start |
| `good-write-refused` | 1, likewise | A bare repeat got 428 after a kill. The stalled disk had probably never noted its key |
| `catalog-behind` | 968, under harbor's load | The one traced was of a write that was saved during the audit |

The summary of a run now gives the polls' time, and `TestInVirtualTime` plays both plans where nothing can stall.

### With the data in memory

Harbor's plan ran again at 5cf12010 on seed 5301, with the devices' data on a tmpfs, beside simulations at low priority. It did not stall: 99% of polls took up to 73 ms.

| | |
| --- | --- |
| Faults | 194 kills, 27 rollbacks and 22 lost disks, among others |
| Writes saved in 5 s | 2,828 of 2,879 |
| Longest repair | 45 s |
| Saved versions lost; cases excused | none; none |
| Cases of `never-written`, `below-floor`, `device-went-back` and `wrong-age`; none broke | 878,635; 642,113; 750,114; 933,877 |
| Broken, and marked | `unreadable-at-end` and `not-kept`: [bug 161](bugs/161-harbor-load-plan.md) |
| **Broken, which fails the test** | `hasty-miss` once: [bug 923](bugs/923-no-holder-beside-a-holder.md) |

The overload plan was not played so, and still has no verdict on real processes.
