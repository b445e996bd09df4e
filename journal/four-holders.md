# Four holders

## Problem

[Four rounds of tuning repairs](bugs/160-black-box-plans-fail.md) gained nothing that lasted. With two holders, a lost disk starts a race that the channel cannot always win.
But one broadcast reaches a whole crew. Ten seconds after a save in `harbor`, 6% of versions had four pins, though most lay on four devices.

## Design

- **An offer names the members that are to listen** (`holding/named.go`). They reserve a third's room, and keep the pieces and chunks that pass. When its own pin is synced, the sender offers the version to each, with the first offer's token as the ticket. Repairs and top-ups name listeners too.
- **Any holder tops up** to four. The owner does it, or the lowest ID in reach once the owner has been unheard for two minutes. The same holder takes the version abroad (bug 1464).
- **Only a version with one holder that lasts races.** Wariness after a lost disk, the heaviest disk, a disk's debt and their two fields in beacons are gone.

| Option | Verdict |
| --- | --- |
| Listeners pin when the news of the save comes | not built. It saves one message each, but pins before the owner's card has, which was bug 465. Unsigned news would also make pins |
| Only raise the aim from three to four | not built. It needs no new message, but a large body's chunks would go three times, and each pin takes five messages, not three |
| Send an edit whole if no listener has its base | not built: the write would wait for it, and other crews would lose the delta |
| Name strangers where a crew has too few members | not built. `waypoint` has no crews, so only 4% of its versions have four pins in 10 s |

Two thirds needed three more rules.

| Without it | Rule |
| --- | --- |
| Once the backup was lost, each third took the other for it, and both gave way | The list of holders says which are the partners. An earlier release's list does not, so its thirds stand until their next audit |
| When an owner was lost, all three survivors raced and became backups that never give way | A third turns to the other partner and stays a third. It repairs unless it hears of that one within 8 s |
| In a story with small budgets, fourth pins left 11 of 20 versions with no third | A fourth pin needs its device, and most of the crew, to have under a quarter of their budgets pinned |

## What each change gave

`harbor --crews 8 --seconds 900 --measure-from 300 --seed 6201`, one run each. Each row adds to the last kept one. Miss moves by about 0.3 between near-equal builds.

| Build | Four pins after 10 s, % | Miss, % | Saved in 5 s, % |
| --- | --- | --- | --- |
| 8756eff2 | 6.4 | 20.14 | 100 |
| naming, top-ups, and the deletions | 88.7 | 18.11 | 100 |
| room for fourths; a failed top-up rests for 30 s | 78.2 | 18.12 | 100 |
| a device saves up its share of the air for 3 minutes | 77.1 | 18.26 | 100 |
| a listener's refusal no longer rests the transfer that should follow | 92.1 | 18.26 | 100 |
| (not kept: a top-up goes ahead of copies for 15 s after its write) | 85.7 | 18.51 | 100 |
| it is worth 400 reads for those 15 s, and does not wait for a pin abroad | 95.9 | 18.60 | 100 |
| an exposed owner has the whole share | 96.2 | 18.45 | 100 |
| (the same, but aiming at three holders) | 7.5 | 18.48 | 100 |

So the gain in miss is all from the deleted debt, and the fourth holder costs nothing that this run shows.

We had guessed that the class above copies was the quicker. It is not, on busy air: it keeps a tenth of the periods, where a worthy copy keeps all.
Nearly all that are late are first edits of items that the lab laid on two disks. Nobody else has their base, so they must go once more, whole.

| Other runs | Miss before, % | After | Four pins, % | Saved in 5 s, before and after, % |
| --- | --- | --- | --- | --- |
| the same with seed 6202 | 20.14 | 18.80 | 97.5 | 100, 100 |
| `waypoint`, as above | 20.49 | 19.96 | 3.6 | 99.6, 100 |
| `harbor`, 6 crews, 700 s, ten times the writes, seed 6203 | 22.98 | 21.69 | 81.0 | 100, 99.8 |
| `small`, whole, seed 6204 | 7.26 | 7.23 | 98.0 | 100, 100 |

Those were played before the rule for an exposed owner, and the builds after 8756eff2 also have the round's other changes. The gain in miss comes early in a run, when the debt used to be paid. The whole run of `small` shows none.

## Whole runs

8756eff2 and 4b787312 played alternately on a quiet machine, with all the changes of their day and not this one alone. A third seed did not fit the hour. No run broke a promise.

| Scenario, seed | Miss before, % | After | `fresh` | Worst tenth | Saved in 5 s | Four pins after 10 s, % |
| --- | --- | --- | --- | --- | --- | --- |
| `harbor`, 27011 | 18.08 | 18.10 | 79.5 to 79.4 | 23.0 to 23.9 | 99.9 to 100.0 | 96.1 |
| `harbor`, 27012 | 17.52 | 17.56 | 80.2 to 80.2 | 24.1 to 23.5 | 99.9 to 99.8 | 94.6 |
| `waypoint`, 27011 | 29.04 | 29.42 | 70.8 to 70.4 | 37.7 to 37.6 | 99.7 to 99.7 | 1.4 |
| `waypoint`, 27012 | 29.11 | 29.59 | 70.8 to 70.3 | 38.3 to 38.4 | 99.8 to 99.8 | 1.3 |

So the gain of the short runs is gone by the scored half, and `waypoint` pays about 0.4 points. Its top-ups probably cost that, since it has no members to name.

The overload plan of [bug 42](bugs/42-overload-plan.md), on items that the crews had written themselves (`TestWrittenItemsAreNotLost`, 640 devices, seed 7, 4b787312), lost one version. On items that begin with two holders it had lost 228.
That one is [bug 1750](bugs/1750-no-thirds-in-a-jam.md). In the jam at its end, 46 deleted bodies were erased late, and 32 repairs were late with an excuse.

## Cost

**Versions that begin on two holders are repaired later.** These are the black box's plans in the simulator, one draw each, timed by the lab's checker.

| Plan | Slowest repair before, s | After | Miss before, % | After |
| --- | --- | --- | --- | --- |
| 1 | 64 | 68 | 71 | 61 |
| 2 | under 60 | 63 | 64 | 58 |
| 3 | 63 | 72 | 74 | 66 |

Written through the product, the overload plan at 6 crews lost nothing, and had nothing excused.

**One rule of debt came back, in a small form.** Without any, an owner's 40 maps on two holders got no third while reads went on, and 1 to 3 of them missed their minute. So an owner that has over 20 s of air with only two holders takes the whole eighth of the channel, not its own part of that. It needs no word from others, and ranks among copies.

**The code is longer, by about 250 lines** (543 added, 291 removed). The deleted rules were small, since most of `burden.go` tells of room, batteries and silence. It is now `neighbours.go`. Naming and the rules for two thirds are new.
The keeping of overheard repairs (`core/overheard.go`) might now go too, but full crews name nobody, and we did not try it.

A pair that is apart for two minutes now makes thirds on both sides. The owner releases what is over four when they meet.

## An upgrade

Six real nodes of 8756eff2 saved 24 items, and had 48 pins for others. Started again on the same folders, they had 72 within 15 s, so four holders of each.
Such a folder is no backlog, since it knows its first start. What no member has a copy of goes within the eighth.

## Checks

`lab search --wide --holders` failed 3 of 1,500 new seeds, all by [bug 1506](bugs/1506-pin-and-file-name-disagree.md). With that fixed, none of another 1,500 failed.
`--wide` failed 1 of 2,000, seed 62301623. No disk is lost in it: a queued deletion is signed beside a queued write.

## Changed tests

All ran under the rule of three holders, or of no new pin in a split.

| Test | Change |
| --- | --- |
| `aim`: `TestOf`, `TestCompare`, `TestStepsComeToRest` | The cases of burden and wariness went with their rules. Steps must end at four holders |
| `TestOutOfReachIsNotLostUntilHalfAnHour` | It looks at who the partner is, since a third now comes earlier. The fifth holder is the surplus one |
| `TestWritesOnAChannelThatLosesAThird` | All four devices may have the latest pinned |
| `TestAWriteGetsAThirdHolderFromTheSameBroadcast` | Replaced by `TestAWriteAndItsEditsGetTheSameFourHoldersFromTheirOwnBroadcast`, with the same bound on air |
| `TestABackupIsMerelyOutOfReach` | A split must send nothing for versions that have four holders |
| `TestANightWithAllDevicesOffMakesNoBackups`, now `...GivesUpNoPartner`; `TestABackupIsRolledBackFarAway` | They count new partners, and not thirds too |
| `TestALowDeviceCountsOnNoHolderThatItHasNotHeardSinceItsStart`, `TestABackupHandsOverForAnOwnerThatIsAway` | Their quiet time ends before a top-up is due |
| `TestAThirdThatGaveWayDoesNotStandInForADeadPartner`, `TestTheItemsOfADeviceThatDiesBesideItsCrewGetAnotherHolder`, `TestARevokedOwnersCopiesAreNotPinnedBesideItsBackups`, `TestAMemberThatComesBackFreesItsPins` | Their counts are for four holders |
| `TestAKeepThatHasOutgrownTheBudgetLeavesTheAirQuiet` | It allows the air of the top-ups that were made |
| Both stories of `moves_test.go` | A low battery starts the moves, as a lost disk nearby no longer does |
| `TestALargeReadThatLacksRoomIsToldSo`, `TestARangeOfALargeBodyFetchesOnlyItsChunks`, `TestAKeeperSyncsTheChunksThatItHadAsCopiesBeforeTheWriteIsSaved`, `TestADeviceThatNoNewsReachesWithholdsItsCopies`, `largeBeyondLink`, `TestALargeReadBesideALinkEndsOnceNothingCanCome`, `bringNewsAlone`, `TestNoCopyGivesWayToAReadThatCannotFit`, the riders' `apart` | Each needs a device that lacks a version. Their set-up keeps it from becoming a third, and their checks are as they were |
| `TestSeedsOfOpenBugs` | Seed 74200841 has gone with its half of bug 1506 |
