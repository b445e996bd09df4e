# What talk costs at a rally

Figures are from `cairn lab sim`, with counters added to a scratch copy. Unless a line says otherwise they are of `harbor --crews 16 --seed 1`, from 300 to 450 s, which is its second rally.
Two runs of nearly the same code differ by about 0.3 points of miss, so we judged by airtime and by knowledge, which can be counted. **No whole run priced any of this.**

## The problem

Oracles gave 0.9 points for control frames that take no air, 0.6 for knowing the neighbours' holdings at once, and 0.8 for free refreshing. A point is 13% more useful air.

Pieces took 3,500 ms of air a second, and all else 500. Three fifths of that was the fixed cost of frames, at 0.76 ms each with the wait before it.

| Frames a second that begin with | | Milliseconds a second in the bytes of | |
| --- | --- | --- | --- |
| a waiting read's want, its own or another's | 103 | inventories and their changes | 68 |
| the word that an item has come, or a withdrawal | 71 | wants | 44 |
| a list | 63 | custody | 20 |
| custody | 43 | reads | 15 |
| a beacon | 39 | notices | 10 |
| a bid; notices | 29; 23 | presence | 10 |

## What was kept

| Change | Before | After |
| --- | --- | --- |
| **A typical member's pages stand for its group**, and are Rice-coded. Strangers' holdings that are unknown, over good links | 17% | 4% |
| The same over links of 35 to 55% | 40% | 15% |
| Riding pieces a second, for the same bytes of inventory | 406 | 570 |
| **Lists wait for a frame that leaves anyway**, and one member speaks for a read that waits elsewhere. Frames of wants a second | 260 | 198 |
| All control, in ms a second | 506 | 459 |
| **A refresh that is 10 s late counts for 8 reads** until its minute is over. `refreshed` | 97.8 | 99.5 |
| The same on `edits` and `waypoint`, with 8 crews | 96.3; 97.8 | 98.6; 97.6 |
| **A delta leaves out what its base supplies**: owner, name, number, digest and signer. Bytes of its commit, by sum | about 300 | about 135 |

The runs of the second and third changes also had the first option under [What lost](#what-lost).
Without it, on 10 crews for 480 s and seeds 2 to 4, `refreshed` was 99.0, 99.2 and 99.9. There, undoing the wait of lists changed the miss by +0.51, -0.15 and +0.21, and undoing the single speaker by -0.02, +0.96 and +0.37.

Members differ in 8% of their holdings, so presuming is nearly always right: 0.1 to 0.6% of what strangers are taken to hold is false.
Half of the gain came from presuming for members whose own inventory has not been heard at all.
We rejected an agreed inventory with each member's exceptions to it. Its tellers would have to agree exactly, and members need one another's full pages anyway.

The copies that stayed outdated were whole crews' copies of a few versions, over half of them under 20 KB. [A worth of 5 for every refresh](exchange.md#what-the-short-runs-hid) had cost 0.4 points. A large rewrite can still stay under the price.

A list first waited 4.5 s whatever the company. In a crew of three no other frame comes, and a story of a merge ran out of time. The wait now grows with the listeners.

## All together

Before and after, once each on seed 1. The later builds have [bug 730](bugs/730-group-has-it-echo.md) fixed, and other work besides. The earlier run of `edits` already had the new inventories and deltas.

| | Miss | First reads | Worst tenth | `fresh` | Saved in 5 s | `refreshed` |
| --- | --- | --- | --- | --- | --- | --- |
| `harbor`, 16 crews, 900 s, scored from 400 | 24.46, 24.56 | 68.9, 67.9 | 37.5, 37.3 | 72.0, 72.4 | 99.4, 99.8 | 97.0, 99.0 |
| `waypoint`, 8 crews, 400 s, from 200 | 30.18, 29.63 | 67.7, 66.7 | 40.4, 40.0 | 69.8, 70.3 | 98.9, 100 | 97.5, 98.3 |
| `edits`, 8 crews, 450 s, from 250 | 30.83, 31.42 | 69.5, 68.9 | 46.8, 47.5 | 63.8, 63.3 | 99.2, 99.3 | 96.3, 99.1 |

No promise broke. **`harbor` missed no less, and `edits` missed more**, as it had by 0.4 in an earlier pair. The further refreshing probably spends what the rest gains.
That was not measured alone: whole runs with `lateRefreshReads` at 1 would show it.

## What lost

By the devices' true holdings, 18% of the air of pieces is addressed to a stranger whose group has the item. Two fifths of that is the end of transfers that began rightly, and over a third is sent knowingly, for reads that wait or wants passed on.

| Option | Air | Result |
| --- | --- | --- |
| Leave such a want to the stranger's own group ([talk.patch](talk.patch)) | frees 5% | miss +0.28, +0.20 and +0.14 on 10 crews. What has just been missed seems worth more to the other listeners than the copy that takes its place |
| Tell of an arrival in a frame of its own only if a third group holds the item | saves 21 ms | needless pieces rose by 88 ms, in a run that also had the changes to lists and refreshing |
| Object as soon as the item is whole, and not at every eighth piece | none | such pieces took 159 ms for 162 |
| Push no deltas to strangers on busy air, though four fifths of that air reaches a group that has them | saves 15 ms | deltas that were asked for rose by 9 ms. On `edits` they rose by more than was saved |

## What is left

Control still takes 11% of a rally's air, which is the oracle's 0.9 points less a tenth. Its frames are mostly worth their cost: one is an eighth of a piece, and steers a transfer of ten.
Not built, with what each could give at most:

- Other devices' waiting reads take about 65 frames a second, or 1.3% of the air. Many of those reads have been refused by then.
- Custody takes 43 frames a second beside 0.9 writes, or 1.3%.
- Ten bytes less in the headers of frames and pieces would give 0.7%.

In `waypoint` with 8 crews, control is 6% of the air, and 32% carries what is never read. So talk cannot give it 5 points.

## Wrong guesses

- That better knowledge would show in the miss of a short run. Its first half moved one pair from 29.94 to 30.06. Caches were under half full, so inventories were short.
- That a transfer to a group that has the item is waste.
