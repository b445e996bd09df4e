# 161. In a crowd of hundreds, far reads and keeps are slow

**Open** beyond two hops, and [nearly mended within them](#one-helper-for-each-read). **Found** by the black box at 41fce4a. Its audit gathers 640 devices 15 m apart, and each then reads a note from about two hops away, up to four times.

**Shows** as `unreadable-at-end` and `not-kept`. No answer is wrong: the reads are refused, and the keep says what it lacks.

| Run | Readers refused four times | A keep of every note |
| --- | --- | --- |
| 640 processes, 8a644b8 | 117, of which not all had four whole waits | lacked 69 of 1,280 after 70 s, and 19 after 135 s |
| 640 processes, 5e93438e | [the machine stalled](../last-outside-check.md#640-processes) | |
| 640 processes [with their data in memory](../last-outside-check.md#with-the-data-in-memory), 5cf12010, seed 5301 | **411**: last as `channel-busy` 365, `no-holder` 32 and `only-older` 14 | two keeps lacked 178 and 136 at the audit's end |
| 640 simulated devices with no other load, 5e93438e | 120 | two keeps of 640 lacked 0 and 1 after 60 s |
| 312 such devices | 25 to 33 | two keeps of 312 took 40 s |

Seed 5301 is much the worst, at nearly two readers in three. Why is not traced. The five refusals that it printed came within about 10 ms, so those reads did not use their wait.

**The limit.** Of the 312 simulated reads, 209 need the air. At 2.5 pieces and two hops each, that is about 1,050 pieces, or 7 s. In 20 s the crowd sent 3,400, and had not finished.

**Cause.** It is the search, which has no direction where every device has a few neighbours that the last teller lacked. We traced every want and transfer of one run.

- A waiting read's want was told 14 times on average, and some over 50 times, mostly by devices beside the reader. That keeps everybody's allowance for lists in debt, so at the second try about three in four refused readers had not even told theirs.
- Each note was sent 5.5 times, where 2 would do. Wants that were passed on stand for 20 s, and draw transfers after the reader has its answer. Groups also fetch what a member has just missed.
- Half of all pieces went to no waiting read.
- A keep suffers from the same debt. In its first 10 s two keepers told 8 wants between them.

**Tried** on the 312, one seed each. None is kept, since none ends it, and each would change harbor's rallies.

| Change | Refused four times |
| --- | --- |
| None | 25 |
| A: word that a group has an item may not borrow from the allowance | 53 |
| A, and B: a device with few waiting reads may borrow on busy air | 45 |
| A, B, and C: a frame of wants takes all that are pending | 58 |
| R: every far read in a crowd gets a route | 34 |
| B, and W: such a device's read counts eightfold | 26 |
| X: a want is passed on only by a device that reaches a third more, or by the first with a source | 35 |
| X, B, W; and C | 24; 26 |
| X, B, W, and V: no transfer for a want if one nearer to the reader has been met | 22 |
| X, B, W, R, and only the waiting part of a want is passed on; and V | 32; 39 |
| No change, but one wait of 20 s | 32 |

Our first guess was that the allowance alone is to blame. But with more wants told, the air only fills with more duplicates.

**Giving the search a direction** did not end it either. These are on one seed of a later build, and none is kept. 0f21b032 had 46 and 54 on two seeds.

| Change, only in a crowd | Refused four times |
| --- | --- |
| None | 58 |
| D: a relay with no source must be 90 m nearer to the owner than any teller. Mostly the owner's place is not known | 58 |
| D, and F: waiting reads, and relays with a source, borrow further | 59 |
| D, F, and L: weak wants that nobody waits for are not passed on; and groups want nothing that is out of reach | 47; 61 |
| O: an owner in earshot counts as a holder. And no relay tells a want if better placed ones list its owner | 48 |
| O, and Z: only those over 125 m from the reader pass a want on without a source | 48 |
| O, Z, F and L | 38 |

In each, the crowd went on sending 1.1 to 1.5 MB of bodies in every 5 s, for some 25 to 55 more readers served. So the air is full of bodies that serve no waiting read, whatever becomes of the wants.

## One helper for each read

A trace of each transfer, with the want that it answered, showed who asks for those bodies.

- A hundred devices overhear the first hop, and each then holds the note. Ten to twenty began to send it in the same tick, since their inventories did not yet show one another.
- Every relay's want drew a transfer of its own, also after the reader had its answer.
- A refused read raises its group's demand. Those copies ranked with a waiting read's second hop.
- Idle filling, moves and thirds went on beyond carrier sense.

**Fix in part** (`exchange/crowd.go`). [The design](../../docs/design.md#the-exchange) describes pleas and rushes. The helper picks itself, by a delay that grows with its way, so the reader need not know the owner's place.

| Added in turn, on the 312 | Refused four times, seed 1 | Seed 2 |
| --- | --- | --- |
| Nothing but [bug 860](860-lone-group-backs-off-for-nobody.md)'s fixes; 58 without them | 39 | |
| Helpers take turns by their way, and pleas borrow further | 21 | |
| A plea counts 64-fold, and an owner in earshot as a holder | 14 | |
| Fetching ahead and idle placing pause | 9 | |
| Pleas get no route | 2 to 5 | 5 |
| **Those who only overheard the note stand by, and other helpers' wants end with the answer** | 0 | 0 |
| The same without the pause | | 36 |

These changed nothing that we could tell from chance, and are not kept: no bids, a shorter draw for the turn, no sending over poor links, a worth that grows with the size, and the owner as a holder.

The first form treated every plea so. A lone read from a camp of 100, over three or four hops, then took 3 s in place of 0.5 s, and one in six was refused. So helpers take turns only in a rush.

| As it stands | Before | After |
| --- | --- | --- |
| 312 devices, two hops | 39 to 58 | 0 on four seeds, and 1 on two |
| 312 in eight columns, three hops | 72 | 14 to 33 on six seeds |
| 640 in 25 columns, of which a fifth read over four hops; one seed | 209 | 132 |

**Open.** Beyond two hops no neighbour knows a holder, so the search is still blind: over half of the pleas told among the 640. Letting those borrow less took 170 refused readers to 132. Less still, or fewer blind helpers, gave 123 to 143.
The black box's crowd has such readers too. Neither it nor the large keeps have been played again. **Next:** let a refused read's second try use the way that its first found.

## What it cost

During a rush, keeps, refreshes and fetching ahead have one period in 64, and a plea is not passed into a thin chain that leads out of the crowd unless its helper knows a holder.
These runs also have the fixes of bugs 1467 to 1469. Devices in `harbor` miss too often to plead: a run of 12 crews had no plea.

| Miss in %, seeds 1 to 3 | Before | After |
| --- | --- | --- |
| `harbor --crews 8 --seconds 500 --measure-from 250` | 29.24, 23.19, 32.79 | 28.79, 23.13, 32.62 |
| `waypoint --crews 6 --seconds 300 --measure-from 150` | 30.23, 30.86, 31.30 | 30.67, 30.31, 31.84 |

**Tests.** The mark of `TestEverybodyInACrowdGetsANoteFromTwoHopsAway` allows 3 readers, where it allowed 78. `TestEverybodyInACrowdGetsANoteFromThreeHopsAway` is marked for the rest. `TestLargePlans/harbor` is marked too, but CI does not play it.

## The story of two hops depends on its draw

`TestEverybodyInACrowdGetsANoteFromTwoHopsAway` began to fail on seed 1 with the fix of [bug 3080](3080-deaf-holder-hides-deletion.md), with 9 readers where its mark allows 3. No device was in doubt, and nearly all refusals were `channel-busy`.
That fix had put a tally into the first beacons of devices that had yet to hear each other, which drew the run anew. Those tallies were of no use, and have gone, so seed 1 passes as before.

**That pass is luck, and the mark is narrower than the bug.** These are the readers that were refused four times, on seeds 1 to 12:

| Commit | Readers | Mean | Seeds over the mark |
| --- | --- | --- | --- |
| 6ee898b6, before this round's fixes | 0, 3, 2, 2, 18, 0, 13, 0, 24, 0, 3, 7 | 6.0 | 4 |
| 2adcb1b4, with those tallies | 9, 11, 1, 3, 10, 13, 4, 5, 6, 20, 28, 10 | 10.0 | 10 |
| 25002688, without them | 0, 9, 3, 5, 17, 0, 11, 0, 10, 6, 1, 4 | 5.5 | 7 |

So any change that drew the run anew had about an even chance of failing it. The mark was left as it is, and the cause was sought.

### What the air went to

A log of every piece, and of each holder's reason for waiting, showed two causes on seed 5.

- **Thirds took half of the air in the third try.** An idle placement is ended when the air is busy, but its request stayed for 8 s at the lowest grade. That is above the grade 0 of a pause, so ending it made it send. Those who overheard it then asked for the rest, at a grade above all reads.
- **Holders in the middle waited for up to a second on idle air.** The draw for the next turn is spread over a hundred rivals, at the last speaker's pace. Runs of three pieces, of which some are lost, had put that at 3 to 10 times a frame's time.

| Added in turn; seeds 2, 3, 4, 5 and 7 | Left after three tries, in all | After four |
| --- | --- | --- |
| Nothing | | 9, 3, 5, 17, 11 |
| Ended placements, and those with no deadline, pause while pleas go first | 122 | 7, 1, 0, 6, 0 |
| Not kept: a spare piece for each plea | 180 | 8, 2, 0, 9, 11 |
| In a rush the draw goes by a frame's time | 89 | 0, 0, 0, 1, 0 |
| Not kept: and is half as long | 132 | 2, 1, 1, 4, 4 |
| Not kept: that draw in any crowd. It would need a price in `harbor` | 55 | 0, 0, 0, 0, 0 |
| **Kept:** no third is begun either, as on air that repairs have taken | 98 | 0, 0, 0, 0, 0 |

**On seeds 1 to 20, 17 leave no reader, two leave 1, and one leaves 3.** None exceeds the mark, which stays. Nothing changes outside a rush.
The cost is that thirds which are at no risk, and routine audits, wait for up to 25 s of each minute of a rush.
`TestASlowSpeakerLeavesNoLongDrawInARush` and `TestAnOwnersLostItemGoesAheadOfAMovedBackup` fail without their parts.
