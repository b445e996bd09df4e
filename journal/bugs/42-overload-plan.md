# 42. The overload plan of 640 devices loses saved versions

**Open.** **Found** by the black box at 41fce4a. The plan has 116 wipes, 151 rollbacks and 1,000 restarts in 6 minutes, beside 50 writes a second.
Repairs then took up to 279 s, and 85 saved versions had no pinned file and no excuse.

## What is open

The whole plan in virtual time, seed 4601, at dfcfad52. On real processes [the machine stalled](../last-outside-check.md#640-processes).
*Saved*, *whole* and *never backwards* held. 66% of writes were saved in 5 s, and 96% of reads missed in the last minute of the load.

| Finding | Times | What it is |
| --- | --- | --- |
| *Survives* | 89 | **Open.** The first 20 are lost versions, from 180 s on. In those that we read, an owner and its first backup were wiped 85 s apart, and the repair was not done |
| Bytes outlast their deletion by over a minute | 478 | **Open.** The news is late |
| An outdated ordinary copy on offer | 3 | [Bug 921](921-word-beside-unconfirmed-write.md), now fixed |
| An outdated pinned copy on offer | 6 | One is bug 921. The other five were in doubt. A device in doubt lists [a last copy](49-doubt-sends-backup.md) although it serves none |
| An outdated deletion on offer | 731 | The node's report to the lab: `holding` in `core/holdings.go` calls every deletion served, though reads of it are refused in doubt. The one device that we followed doubted all owners throughout |

We first took the last row for an alarm that a device with other news does not take. Two replays that made it take more alarms still broke *converged* 49 and 68 times by 346 s, and showed that the device had been in doubt from before the meeting.
Earlier replays had edits in place of deletions, which is probably why they never showed the 1,050 [that were looked for](42-converged-in-a-jam.md).
Such a deletion [is now reported as withheld](1131-findings-were-buried.md). The replay is [below](#every-loss-accounted-for).

**The five pinned copies** were on devices 145, 181, 410, 415 and 459. A replay at dfcfad52 printed at each tick whether the device doubted the item.
Each did from about 40 s or more before it was flagged until it learned of the newer version, so it would have refused a read without `older=ok`. Nobody read them in those last spans.
They stayed on offer to a new backup for 1 to 23 s after they were flagged. We did not look at whether one was sent.

**The listing on real processes** was a backup too. Device 456 served none of the reads that it got from its start at 405 s until its last listing at 486 s, and refused nearly all as `catching-up`.
None was of that item. The newer version's write had been answered only as unconfirmed.

**The limit.** In the worst places the repairs alone need [89 to 115% of the channel](../outside-check.md), and seed 7 ends with 86 MB on one device in a single place, or seven minutes of air.
That excuses late repairs, but not the early losses. On seed 7, device 340 needed 12 s of air and had 2.8 in its 66 s. Other repairs took 24 s, nearly all from senders that it sensed but could not hear.
News and beacons took 14 s, writes 7, precautions 5 and copies 2. Making room for a repair out of earshot was tried for [bug 160](160-black-box-plans-fail.md), and left the air idle.
A quarter of the plan (10 crews, seed 7) shows such a loss in 8 minutes of one core: device 105 is wiped 66 s after it could know of device 96's loss. At ae026d3d its slowest repair took 143 s, with 19 findings.
From 197 to 263 s, at least four lost disks near device 105 were being repaired, and repairs had about half of the air that it sensed. It got a tenth, and needed a third.
News and beacons took a quarter. Letting repairs sit out for a much later one left 17 findings against 20, by 266 s, and was not kept.

## Every loss accounted for

We played the whole plan in virtual time on seed 7, with the fixes of [1277](1277-no-room-for-a-repair.md) and [1278](1278-thousands-of-notes-repair-late.md), and listed every lost version and every frame.
228 versions were lost, each after both of its last holders had lost their disks. For 133 the second had not had its minute, which the promise excuses. The other 95 were on five survivors:

| Survivor | Wiped at, s | Versions | Air that they needed, s | Time that it had, s | Its own repairs, s | Others' repairs | Talk | Writes | Precautions and copies |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 340 | 253 | 39 | 12 | 65 | 0 | 33 | 69 | 11 | 22 |
| 160 | 266 | 42 | 13 | 77 | 1 | 33 | 88 | 7 | 9 |
| 166 | 344 | 6 | 4 | 145 | 6 | 39 | 179 | 12 | 6 |
| 364 | 354 | 4 | 3 | 76 | 2 | 18 | 127 | 8 | 1 |
| 616 | 356 | 4 | 3 | 120 | 10 | 9 | 162 | 13 | 9 |

The last five columns are seconds of frames that devices within its sensing range handed to their radios in that time. They add up to more than the time, since not all of those devices sense each other.
So no survivor had idle air, but **talk alone offered more than the whole channel**: about three eighths of it news, a third beacons and a fifth custody's. Repairs would have fitted without it. Refusing every write would free too little.

We followed the first two survivors second by second. Each knew of the loss in time, and had takers waiting for most of its minute, but sent almost nothing.
**Tried:** four repairs may speak at once in a jam too, whatever their deadlines. That lost 243 versions, 99 of them without excuse, and was not kept. Nor was [less talk](#less-talk-beside-endangered-repairs).

The run also broke *converged* 52 times: 44 deletions' bytes were erased late, and 8 outdated versions were on offer. All 8 were pinned backups, which a device lists [even in doubt](49-doubt-sends-backup.md). We did not check whether those devices were in doubt.

## What was fixed

The channel used to collapse, and stay so after the load:

- Each device timed an inquiry from when it first heard of it, and remembers 32. With more in the island, those that it forgot came back as new, for ever.
- A want's time to live left out its wait in each radio. A waiting write's want outranks all, so it went round for minutes.
- Reminders, recitals, surveys of ages, echoes of greetings, challenges and relayed audits kept to no share.
- Collisions looked like senders out of earshot, so four repairs went at once. Whoever lost the speaker's pieces began too.
- A device that could not get level repaired nothing, and a third of them could not.

**Fix, in part.** An inquiry carries the time that it has left, and a want's times allow for its wait. Each device measures its neighbours' talk, and as that jams the channel,
each kind of unasked talk is held to a share (`air/jam.go`). In a jam repairs go one at a time. A version with one holder is repaired after 10 s, level or not.

The whole plan in the simulator, one draw each, 80 s after its load:

| | 2341221 | With the fix |
| --- | --- | --- |
| Devices that are not level; in doubt | 137; 640 | 26; 472 |
| Versions on one device | 1,662 | 986 |
| Repairs, % of airtime | 9 | 43 |
| Versions pinned nowhere, excused or not | 252 | 252 |
| All violations | 16,960 | 2,132 |

**Tried**, and not kept:

| Change | What happened |
| --- | --- |
| Equal shares for all news, answers included | No wiped device got its catalog, which takes one neighbour 3 s of the channel: 128 of 256 stayed unlevel |
| Shares for questions and for the flood | All 256 ended in doubt, against 52 with no change |
| A strict 5% for custody, with no limit to its silences | Handshakes lapsed. Half as many writes were saved in the jam, and repairs gained nothing |
| Lagging devices ask less, and greetings slow down | The collapse stayed |

**Cost.** In a jam, inquiries, audits at a distance and corrections of ages are slower. Frames are of a new format.

**Test.** `TestInVirtualTime/overload` and `TestLargePlans/overload` are marked, and too long for CI. `TestAJamEndsWithItsLoad` plays 256 devices, and is marked for what is left after a minute.
`TestAWantEndsInTimeThoughEachHopDelaysIt` and `TestALastCopyIsRepairedThoughItsHolderCannotGetLevel` each failed without their part of the fix.

## Less talk beside endangered repairs

**Tried, and not kept.** The quarter plan to 300 s, one draw each. [Bug 160](160-black-box-plans-fail.md#many-small-savings-together) describes the changes.

| Change | Versions on one device for 60 s or more | Lost without excuse | Other late repairs without excuse |
| --- | --- | --- | --- |
| none | 91 | 28 | 0 |
| fewer needs, relays, reminders and wants; repairs sit out for later ones | 102 | 19 | 10 |
| those, slower beacons, fewer pages, and no period for news | 88 | 20 | 11 |
| only what is safe | 94 | 21 | 1 |

The 28 losses are all device 105's. It and four survivors that it sensed had about 10 MB to send, of losses before 200 s. That is 46 s of the 66 s that it had, so **the air does not excuse them**.
It sensed 32 s of needed pieces, some for later losses, 27 s of talk and 10 s of writes, of which 20 s overlapped. Notices were 6.5 s of that talk, the states of catalogs 2.7 and needs 2.7.

## The smallest first

**Tried, and not kept.** When not all can be repaired in time, the earliest deadline is no longer the best order. The quarter plan to 300 s, one draw each:

| Change | Versions on one device for 60 s or more | Lost without excuse |
| --- | --- | --- |
| none | 71 | 26 |
| once the repairs nearby need over 50 s of air, the smallest bodies of all survivors go first | 81 | 26 |
| senders [give way after any loss nearby](160-black-box-plans-fail.md#giving-way-after-any-loss-nearby) | 94 | 30 |

## Narrower marks

The marks passed any number of lost versions, lost displaced bodies and outdated answers. We played the whole plan once in the simulator at 1e7227e9, which has the fix of [bug 3081](3081-answers-silence-a-device.md).

| Rule | Broken, without excuse | The mark now passes |
| --- | --- | --- |
| `version-lost` | 104 | 210 |
| `late-repair` | 9 | 20 |
| `not-erased` | 192 | 400 |
| `still-serving`, `displaced-lost` | 0 | none |

The checker excused 1,934 further cases. In the last minute 98% of reads still missed, so that fix does not end this bug. The bounds are about twice one draw, so another may exceed them by chance.
On real processes the plan has never had a verdict, and its mark now passes only late repairs. `TestAJamEndsWithItsLoad` still passes any count. It had 159 devices behind, and 1,307 versions on one holder.

## Requests that outlast their placements

**Tried, and not kept.** [Bug 160](160-black-box-plans-fail.md#requests-that-outlast-their-placements) describes the change. The quarter plan to 300 s, on three draws:

| Change | Lost without excuse | Repairs over 60 s |
| --- | --- | --- |
| none | 27, 28, 26 | 132, 116, 116 |
| ended placements send nothing | 26, 30, 33 | 105, 123, 139 |
