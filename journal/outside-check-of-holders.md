# An outside check of four holders, the room for repairs and the lone van

A model that had written none of this work checked it on the day that it landed. It found one wrong answer, which is fixed ([bug 1730](bugs/1730-lone-van-levels-too-soon.md)), and one deleted story that no longer passed. No promise was broken in any run on real processes.

## What is promised

These are new, or have changed since the list that was made at b5f928ba. The rest of that list stands.

1. A saved version is synced on its owner and on a neighbour, or on a far end if the owner has no neighbour. A refused write never appears.
2. Most versions get four holders, which is not promised. A third gives way only while both partners stay. Any holder that sees another lost repairs within 60 s.
3. A write is refused as `no-room` if the loss of one device in reach would leave too little room. A pair, an urgent note, a deletion and an edit that adds nothing are not held back.
4. An edit releases the old pins of all holders, and a deletion erases the bytes, but for displaced ones.
5. A keyed write erases only the version that it names. Any other is kept on two devices, and readers are told.
6. A handover that exits 0 has everything on a device that stays. A low device brings what it keeps to two charged ones.
7. Devices of different formats share nothing, and status says so. Folders, outboxes and exports of every earlier release open whole.

## Method

Real nodes ran in network namespaces, on bridges that mostly lost 2 to 15% of frames, and over relays that delayed, slowed, stalled and cut their links. The machine was overloaded meanwhile. A recorder that shares no code with Cairn kept every request and answer. Bodies had from 60 to 900,000 bytes, each with a mark of its own, and two in five edits changed only a few bytes.

The checker looked at the answers and at the data folders:

- At each "saved", two folders have the version.
- Each read is of one whole body that may have been saved, is not below its floor, has a right age, and has the only body of its number. None is outdated after a minute together.
- At each loss of disks, it notes the versions that no other folder has pinned. After one lost disk there must be none. Every other version must get two pins again and be read at the end.
- At the end no older version is pinned, no file has a deleted body's mark, and no budget is exceeded.

## Results

| Played | Result |
| --- | --- |
| Crews of 2, 3, 5, 6 and 16 under kills, stops, pauses and splits, with wipes and old images of one to three disks at once | All held. In the crew of 16, 67 of 68 live versions had four pins or more as the load ended |
| Crews of 4 to 8 that lose two or three disks at once, four times in a row, while survivors restart too | All held, and each repair took 5 s at most. In 16 such losses, 15 versions had had all their pins on the lost disks. Deletions, which get only two, count among those |
| Crews of 4 to 8 with over half of their budgets full, whose survivors go on writing while two or three disks are put back or wiped | No third gave up a last pin. From 0 to 8 of 60 to 176 versions had had all their holders on the lost disks, since such budgets take few thirds |
| Crews of 2, 3, 4, 5 and 16 that write until they are refused, with equal budgets or one large one, and then lose a disk | Every loss that was told was repaired. After deleting all, each crew saved about as much again. One full device refused two large reads as `no-room` |
| The same with a device that stays silent | Repaired in a crew of five, and not in one of three: [bug 1731](bugs/1731-silent-death-in-a-full-crew-of-three.md) |
| Handover, low batteries and a revocation, after which those devices are wiped, and an export of what stays | All held |
| A lone van whose base is wiped or put back, and then the van. Also one that leaves or rejoins its crew, hands over or runs low | All held |
| Two vans and a base, while vans drive off, links stall and disks are lost | All held on five seeds |
| Two keyed writers on each item, under the same faults | Of 587 saved bodies, 530 were named by a later write, 40 were kept as displaced and 17 were on top. None was erased unnamed |
| Large bodies that are deleted within seconds of their save | Erased on all. Chunks of versions that had just been replaced stayed on two devices for under 65 s, as the manual says |
| Folders with bundles, outboxes, repeated keys and exports of 800e303, 41fce4a, d3c70b5, b5f928ba and 8756eff2 | All opened whole, and the old versions were topped up to four pins |
| Formats 13 and 14 on one air, upgraded one by one | Both sides name the cause, and nothing is lost |
| Seven of these plans again with `--mesh`, on one bridge with up to 16 devices | All held |

The checker was not tried on planted bugs. Not played: a real radio or hidden senders, a power cut that drops unsynced data, the clients' floor files of earlier releases, a path with a small MTU, and more than 16 devices.

The lone van was also checked in virtual time, by giving every base of the stories and of the search a radio with nobody in range. 600 seeds each of `--chain` and `--wide` passed. Of 109 stories two failed, both because two bases had thereby become neighbours. One of those shows what bug 1627 left: beside a full neighbour, a van does not repair over its link.

**Wrong guesses.** The checker first demanded two pins after a handover, which promises one. A crew of three seemed not to repair, but the rig had let the lost device take its items back before it wiped it again. Thirds that give way to two partners with old disks looked like a way to lose data, but five runs that aimed at it lost nothing so.

## The second reading

Every test, mark and checker that this work changed was read in its diff, apart from those of writes, TAK and the board.

| Change | Verdict |
| --- | --- |
| `TestAHeavyDiskGetsThirdsBeforeItIsLost` was deleted with the rule of debt | **Eased.** Its fault remains, and it failed on three seeds of six. It is back unchanged, and passes since an owner with many two-holder versions gets the whole share for top-ups |
| `TestAKeepThatHasOutgrownTheBudgetLeavesTheAirQuiet` allowed 125 KB for each top-up, even a free one | **Eased.** It now also demands ten minutes with no data afterwards |
| `TestALowDeviceCountsOnNoHolderThatItHasNotHeardSinceItsStart` watched for 50 s, and not for 5 minutes | **Eased** more than the new rule needs. It now watches for 115 s, up to the first top-up |
| `TestABackupIsMerelyOutOfReach` waits for an audit before the split | Accepted, but it shows a cost: in the first five minutes a holder may not know all the others, and a split can then send a needless top-up |
| Counts of three holders that became four; stories that count partners in place of pins; set-ups that keep a device from becoming a third; the shorter story of a battery that counts down; `aim`'s tables | As strict under the new rule |
| The stories of moves, which a low battery now starts | As strict. The moves take 5.2 to 5.9 MB of the next 30 s |
| The stories of repair room, large room and stranded photos | Stricter on repairs. They demand fewer saved photos only where the ordered refusal does |
| Marks that went: 1277, 1322, 1443, 1464, 1476, 1496, 1505, and two excuses of a last copy in doubt | Stricter. A pin is now reported as withheld by the very predicate that refuses its reads |
| The excuse of `level-too-soon` for news that a neighbour lost in a crash (bug 1675) | Accepted. That neighbour must run again and truly lack the version |
| The black box's `mayHaveHeard` and plans, the timeline's lone devices, and the district's devices that have been off | The same judgement, or a stricter one |
| Forged notices in the new format, the radio's and the package's tests | The same checks. A driver's own BSSID is now left alone, as bug 1626 orders |
| `TestItemsAreRestoredAfterTheLossOfOwnerAndBackup` counts survivors on three devices, after 16 s | As strict. Every other item must now be reported as saved by its name |
| The stories of last copies were overwritten for two minutes | They are back, and differ from the release's only in their imports |

A last reading, at cdc6cf9d, found every test of this area that has lost its name told again under another. The last change to news in a jam came after the runs on real processes.
