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

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Survives

- A copy that a neighbour already has becomes the backup without a transfer.
- **Most versions have four holders**, so that even several lost disks start no race. That is not promised. Two more members, the *thirds*, pin a write from its own broadcast within seconds. Any holder tops up a version that has fewer: at once where a member has a copy, and otherwise at the pace of copies.
- A new version is also pinned in the next other crew that its owner meets, so that it outlasts its own. That holds across restarts, and another holder does it for an owner that has dropped out or been unheard for two minutes. That crew keeps the pin until an edit has taken its place, room permitting, or until its holder is asked for a part of a large edit that it does not yet have whole. `cairn status` counts under `only in group` those of its group that are not.
- A device takes thirds while they and its backups fill under half of its budget, and a version's fourth pin only under a quarter. It gives them up unasked when a write, a repair or a keep needs the room, but only if the version's two partners have both told it in this run that they stay, one of them in the last 10 s, or 2 minutes for a repair. Until then they count as backups. A device does not stay if it is low, hands over, or has its data in memory.
- Every holder knows the others, and has a third confirm its pin before it counts on it. One that sees any of them lost repairs the version, unless it hears of its partner within 8 s.

### Holders

A version is saved on two devices, its **partners**, and should be on four. The other two are **thirds**. With four, even several lost disks seldom leave one holder, and only such a version races for the air.

**One broadcast makes all four.** The offer of a write, repair or top-up names as many more members as the version lacks. They reserve room and keep what they hear, a large body's chunks too. Once the sender has the version pinned, it offers it to them, and they ask for any pieces that they missed. An edit names the holders of the version before, and then the members that have a copy of it. "Saved" waits for none of this.

One loop looks at every pinned version each second. Among over 2,000, it looks at the safe ones only when word of a holder changes, and at least once a minute. The pure package `holding/aim` says what it needs, given who has it.

| It has | Step | Air |
| --- | --- | --- |
| one holder | find a partner | what the promised minute needs |
| a holder that hands over, or has asked for room | find another in its place | ahead of copies. All that repairs and writes leave if it has no room to read, or for a repair |
| a revoked owner, and no pin in reach | pin a copy | none |
| an owner of the crew that still lacks it a minute after losing its disk | pin a copy, until that owner releases it | none |
| fewer than four holders | **top up**: find a member to be a third | none if a member has its bytes; otherwise as a copy that saves 40 reads, or 400 in the first 15 s after its write, within an eighth of the channel. What was saved before the folder's first start waits for idle air, unless its only other holder has been unheard for two minutes, or at a linked site since the start, or its owner has over 20 s of air with only two holders |
| only one that is not silent | the same | none if a member has its bytes; otherwise idle air |
| no holder **abroad**: on a device that has not been of the group for 30 minutes | the owner finds one, at the next meeting. If it has dropped out or been unheard for two minutes, another holder does | none if a stranger has its bytes; otherwise the same 40 reads, within the same eighth. One that a stranger has been seen with waits, like the next. What was saved before the folder's first start waits for two minutes of spare air |
| only one that has been heard of in 30 minutes, or since the start on a device that is among strangers at a linked site | find another | the same 40 reads |
| only one that is not low | the same | ahead of copies. All that repairs and writes leave if none is, or in the last minute |
| only one that is not **missing**: silent for 30 s, while most who stood with it are still heard | the same | all that repairs and writes leave |

Within each class, what costs no air goes first, then the earliest deadline, then the most risk per byte. A pressing one leaves a taker that has walked off. Steps begin in batches that share frames and syncs, and say next to nothing while they wait for the air. New backups go to the member that has least pinned. A write that a client waits for takes a stranger nearby before a member, or its old backup, at the edge of range. A device with room for twice the sender's budget, such as a vehicle, gets the thirds, and the new backups once the others are a quarter full. Beside such a member, a device whose backups take half of its budget has them moved.

Only the two partners count on each other. When one is lost, the other makes a third its partner by a handshake, and the other third stays one. Each holder knows the others from its offer, from what it overhears, and from the owner's answers to audits. The owner finds the next holder; in its absence, the holder in reach with the lowest ID does. A holder that is out of reach still counts, so a split sends nothing for a version that has four. A low holder waits for another only while it overhears that one at work, for 20 s at a time, and not in its last minute.

**Whether a holder counts** has one answer, in `holding/reliance.go`. It *goes* if it is lost, low, leaving, in memory or long silent. It *stays* if it has said so in this run, in a beacon or over a link. Otherwise that is unknown.
A pin is given up only for holders that stay, and a new one is sought only for a holder that goes. But a low device cannot wait, and counts no unknown holder.
In a jam no third gets an offer. The owner's beacons then say for 30 s which versions its card has pinned, and a member that was named pins one if it has the news and all of the bytes. It is counted only after its audit or a handshake. An edit that fits one frame then goes whole, unless its base has four holders.

A third gives way untold. So once a partner goes, the others ask each third in reach, and all of them beside a low battery. One that has been asked gives way only on later word from both partners.

A third abroad says nothing through other devices, and is not unsettled by its owner's silence or restarts, so a split starts no storm. Such thirds get a fifth of the budget.
