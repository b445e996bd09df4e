# Room for repairs: one rule

## The problem

A write was refused if it took the room that the repair of a lost device would need, but with exceptions. Each left versions on one disk after a loss, for good: bugs [1277](bugs/1277-no-room-for-a-repair.md), [1476](bugs/1476-mixed-photos-leave-no-repair-room.md) and [1505](bugs/1505-bursts-in-one-instant.md).

## The rule

A write is refused if the loss of one device in reach would then leave a version with a device to be repaired to, but no room there.

| Who | Gets |
| --- | --- |
| Two devices, or one beside a base | No refusal: there is nobody to repair to |
| A pair beside a device that is low, hands over, is in memory, or has under about 350 KB | The same. That device keeps no backups |
| A pair beside a third of 500 KB | Three photos. [Bug 1329](bugs/1329-small-third-holds-back-pair.md) is back, by choice |
| A crew with one large budget | No more than the others could keep. So is [bug 1397](bugs/1397-large-budget-did-not-help.md) |
| A crew beside a van or base that is laden by other crews | Little is held back. Only what the van may share with the devices here would be repaired here |
| A deletion, or an edit that adds nothing | No refusal: it takes no room |
| An urgent note | No refusal. **It may take the room of a repair** |
| Another note | It is refused later than a photo. **A crew that has shrunk far past the bound still saves it**, since notes are repaired first, and no refusal would bring that room back |

The last two are kept on purpose. A refused report of a victim seemed worse than a photo that waits for its second holder.

## What went

`carrier`, `hopeless` and `nearlyPair` were ordered out. Four more exceptions turned up, and went too.

| Exception | What it allowed |
| --- | --- |
| `twoCouldHold` | A photo that only the van could hold |
| Any neighbour that had yet to tell its room | Every write. Such a device now only adds no room |
| Room out of reach, and thirds that could not give way | [Bug 1672](bugs/1672-room-that-was-not-there.md) |
| Far ends | [Bug 1674](bugs/1674-far-ends-tell-no-room.md) |

| Photos of 100 KB saved, with handhelds of 4 MB, on seed 1 | Before | Left with one holder | Now | Left with one holder |
| --- | --- | --- | --- | --- |
| Three handhelds, and a van that is lost | 126 | 9 | 90 | 0 |
| Two handhelds and a van; a handheld is lost | 108 | 15 | 73 | 0 |
| Two handhelds and two vans; a van is lost | 159 | 6 | 78 | 0 |
| Three who have walked away from a crew of eight | 78 | not played | 55 | 0 |

Five equal devices stop at 57% of their budgets, and twelve at 78%, about as before. Where all write, three handhelds and a van save 67, which is fewer than four handhelds would: the van draws the backups, so its loss is the worst.
`repair_room.go` is no shorter than it was. What the exceptions took is now taken by the second check, by the thirds, and by the bound for a laden stranger.

## Room out of reach

The room had counted of every device that was heard in the last 30 minutes, so that a few who walk off are not refused. In an incident crews pass all the time, so that switched the rule off.

| Tried, on a crew of three that another crew has left | Items with one holder after a loss |
| --- | --- |
| As it was | 23 to 28 |
| Thirds that cannot give way are no room | the same |
| And only former members of the group count | 0. But 5 to 29 in a second story, where the other crew had stood close enough to join the group |
| And nobody out of reach counts | 0, but 5 on one seed of six |
| And a third is room only on word of the last 10 s, not 2 minutes | 0 on ten seeds |

So three who walk away from a nearly full crew are now refused photos until they are back. With budgets of 50 MB that begins at about 23 MB of backups each.

## Bursts

Each writer checks again when its peer accepts. The first attempt counted all rivals there, and on 3 seeds of 20 all gave way. It now counts those of devices with a lower ID, and what is signed.
On 30 seeds three writers of 20 photos each saved 17 to 20, and a loss left none with one holder. Before, 14 seeds of 20 did.
Two writers that hear neither each other's request nor its offer in time can still both go ahead. No story has shown that.

## What a random crew found

`TestAnyCrewSavesOnlyWhatItCanRepair` draws three to five budgets, writers and sizes, and the device that is lost. Two of its first 260 or so rounds left one photo on one disk.

- A device told its shrunken room once, and the writer missed that beacon. It now tells it in four beacons running.
- Two survivors gave each other versions that a third could have taken, and had no room left for the one that only they could. A writer now keeps room for that worst order. This took the two vans from 130 photos to 78, and is the dearest part. A repair that chose its taker by room would win that back, and was not tried.

A wrong guess: a device that keeps no backups was first told by what it had pinned and free. That counts its own items, and refused the set-up of `correction_bends_older_copy`. Each device now says so itself.

## Leads

| Lead | Result |
| --- | --- |
| A handover leaves out a later edit | Reproduced and fixed: [1671](bugs/1671-handover-trusts-a-later-edit.md) |
| A receipt for another version ends a swap | True of the code, and fixed: [1673](bugs/1673-another-version-ends-a-swap.md). No story shows it |
| A third that stands fast blocks a repair's room | Reproduced with another crew's thirds, and fixed: [1672](bugs/1672-room-that-was-not-there.md) |
| Writes when every protected part of the budget is full | Struck. Kept items and urgent notes give way to writes and their repair, in `TestProtectedCopiesGiveWayToWritesAndTheirRepair`. Last copies are evicted by the same code, and were not played |
| A mistyped revocation does not stop the exports | Reproduced and fixed: [1670](bugs/1670-import-goes-on-without-its-revocation.md) |

## Searches

| `lab search` | At | Failed |
| --- | --- | --- |
| `--wide`, 2,500 seeds from 91000000 | bb596293 | 91001824: [bug 1675](bugs/1675-answer-from-before-a-crash.md) |
| `--wide`, 7,500 from 92000000 | 63ce338f | 92001051: bugs [1676](bugs/1676-offer-spoils-a-backups-age.md) and [1677](bugs/1677-writes-within-two-seconds.md) |
| `--wide`, 2,000 from 93000000 | 306981cc | none |
| `--order`, 1,500 from 94000000 | 306981cc | 94001064 and 94001468 by `needless-conflict`, and 94001301 by `not-erased`. **Not traced.** All three pass before 48219a46, and the first two fail before this rule |

## Tests that were changed

| Test | Change | Why |
| --- | --- | --- |
| `TestACrewThatLeansOnOneLargeBudgetRepairsAnyLoss` | The mark is gone, and each case has a floor on what is saved | Stricter. The floor for two vans was first 80, and became 70 with the worst order above |
| `TestPhotosOfMixedSizesLeaveAnUnequalCrewTheRoomForARepair`, `TestBurstsThatBeginInTheSameInstantLeaveThatRoomToo`, `TestABaseRepairsManyNotesOverASlowLinkAndSavesMeanwhile` | The marks are gone. The second has a floor | Stricter |
| `TestAPhotoThatOnlyOneOtherCouldHoldIsSaved`, now `…OnlyByAPair` | It demands `no-room` in the crew, and then the save in a pair | It demanded an exception |
| `TestATinyThirdDeviceHoldsNoPairBack` | It is now `TestAPairIsNotHeldBack`, with the same 52 photos, and `TestASmallThirdDeviceHoldsAPairToWhatItCouldRepair` | The same |
| `TestALargeBudgetOnOneMemberLetsASmallCrewSave`, now `…WhatTheOthersCouldKeep` | It demands from two thirds to all of what the handhelds could keep | The same |
| `TestACrewWhoseVanWritesTooSavesWhatItCanRepair` | Still two thirds of what could be repaired, but that now allows for the van's loss: 96 and 133 photos, not 160 and 213 | The same |
| `TestAFewWhoWalkAwayCountOnTheirCrewsRoom`, now `…SaveOnlyWhatTheyCanRepair` | It demands the repair while they are away, and all 78 photos once they are back | The same |
| `TestACrewThatHasShrunkFarPastThatRoomStillSavesNotes` | The three save before they walk away, and wait 33 minutes, not 31 | Its set-up used the room of those away. Its assertions are as they were |
| `TestPhotosWhoseTakerHasLeftHoldUpNoOther`, `TestAWriteThatHasLostItsKeeperHoldsUpNoEditThatFits`, `TestAQueuedEditIsTriedOnceAWriteWithoutAKeeperMakesWay` | The small budget is away while the photo is signed | The photo would now be refused. The assertions are as they were |
| `TestAVanThatIsOutgrownInAnOutageGoesOnReadingPhotos` | The crew has a fourth device | The same |
| `TestSeedsOfOpenBugs` | One more seed | [Bug 1677](bugs/1677-writes-within-two-seconds.md) |
| The search's rule `level-too-soon` | **Looser**: it excuses news that the answering device has lost in a crash | The rule was wrong, see [bug 1675](bugs/1675-answer-from-before-a-crash.md). A second model has read the change |

The simulator records a chunk's damage once more if it outlasts a fetch of its list: [bug 1613](bugs/1613-list-returns-to-a-rotten-chunk.md).

The fault script `long_deltas_jam_write` sends a key with no base, and so now gets 428 until it ends. A copy that also sends `Cairn-Sent-Over` with the item's tip holds, at 1.4 to 1.6 s.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Survives

- **It needs room.** A write is refused as `no-room` if the loss of any one device in reach would then leave the others too little room for its versions. Three devices with equal budgets and items stop near half, and five near 57%. One large budget adds nothing, since it may be the one that is lost. Neither does room that is out of reach, or on a device that is low, hands over, has its data in memory or has a budget of under about 350 KB.
- A pair has nobody to repair to, so it is not held back. Nor is an urgent note, a deletion, or an edit that adds nothing. Other writes of up to 10 KB are refused later than larger ones, by 1 to 2.5% of the budgets at the usual size, and not by a crew that has shrunk far past that bound.
- Backups get 75% of the copy budget. If no neighbour has such room, a write may fill 90%, an urgent one nearly all, and a repair the rest. A neighbour that still lacks room has backups moved to the repair's sender, if that frees enough. If no neighbour has room, writes are not saved and a version may stay on one device.
- `cairn status` lists both. A full budget or disk evicts copies, thirds, and then kept items, before it refuses a write. The share does not hold back a deletion, or an edit that frees room.
