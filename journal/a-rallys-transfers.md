# What a rally's transfers are for

## The problem

`harbor --seed 21` missed 18.76% at 4799939e, and the model with free knowledge and no writes 13.73. We logged every transfer and arrival, and gave each read its true rate, to see where the five points are.

| Points of miss | Own block | The blocks beside it | District-wide | New items |
| --- | --- | --- | --- | --- |
| Cairn | 4.5 | 2.9 | 10.9 | 0.4 |
| The model, before the 0.9 that it answers over the air | 2.1 | 2.2 | 10.3 | |

So the largest gap is a crew's own block. Three quarters of those misses are of items one or two crews away at the rally. A crew takes in 52 MB in the run, and the model's 81.

The fourth rally, from 1,175 to 1,265 s, with [one inventory for a group](talk.md):

| Channels, of 7.2 | Pieces that |
| --- | --- |
| 3.2 | completed an item in a group that lacked it |
| 0.8 | were broken off, and the item came within a minute |
| 1.1 | spread an item in the sender's group |
| 0.8 | were deltas; over a third of them completed nothing in the group that they were for |
| 0.7 | went to a group that had the item, mostly for a waiting read or to be passed on |
| 0.2 | were pooled, or came to nothing |

The rest is in smaller kinds. Groups in the middle send for 6 to 9% of the time, and those at the edge for 30 to 39%, with items that claim a fifteenth of the worth.

## Options

Fifteen runs of all 40 crews, for 1,400 s and scored from 900, on seeds 22 and 23. Three more were cut off. The switches were mixed, and each figure is a least-squares fit with a standard error of 0.07 to 0.09. No promise broke.

| Change | Miss | Kept |
| --- | --- | --- |
| The word that a group has an item [lapses](bugs/730-group-has-it-echo.md) | -0.05 | yes, as a bug's fix |
| A stranger whose group has the item counts a tenth | +0.04 | no |
| Misses in earshot count for 60 s, not 250 | +0.15 | no |
| A starved group speaks with two voices, above the usual worth | +0.13, and up to 0.5% `catching-up` | no |
| With three, from twice the usual worth | -0.03 | no |
| Unfinished items give way by how little of them is here, and hardly by age | **+1.29** | no |

Whole runs of seed 21, once each:

| | Miss | First reads | Worst tenth |
| --- | --- | --- | --- |
| 4799939e | 18.76 | 66.3 | 25.4 |
| With one inventory for a group and shorter deltas, among other work | 18.29 | 65.8 | 24.5 |
| And a waiting read worth 8, and a member's copy 220 s of reads | 18.63 | 65.5 | 25.3 |

Pieces are now cut evenly. That saves about 2% of their air by sum, and was not played alone.

The model, on the same seed:

| | Miss |
| --- | --- |
| No thought for the blocks that a crew may be sent to | +0.24 |
| Four riders, not two | +0.03 |
| A relay counts only the neediest crew beyond it | +0.14 |
| A member's copy counts 0.3, not 0.55 | +0.20 |
| Unfinished items are kept for 20 s | +0.61 |

## Whole runs on new seeds

4799939e and 5ba9fbe7, alternately on a quiet machine. The later has all the work between them, so this prices no one change. No promise broke.

| `harbor` | Seed 8201 | 8202 | 8203 |
| --- | --- | --- | --- |
| Miss | 18.98, 18.67 | 18.66, 18.22 | 20.16, 19.92 |
| Of it, `catching-up` | 0.01, 0.01 | 0.06, 0 | 0.46, 0.04 |
| First reads | 66.9, 66.2 | 67.6, 66.7 | 67.0, 66.2 |
| Worst tenth | 26.2, 25.9 | 24.8, 24.2 | 29.0, 28.8 |
| Large items | 29.6, 29.3 | 32.8, 32.2 | 30.4, **31.8** |
| `fresh` | 77.8, 78.1 | 79.9, 80.3 | 77.8, 78.4 |
| `refreshed` | 96.6, 98.8 | 97.5, 99.2 | 96.9, 98.9 |
| Saved in 5 s | 99.3, 99.4 | 99.8, 99.7 | 99.3, 99.6 |
| Seconds to play, on 32 cores | 359, 357 | 357, 390 | 296, 370 |

## Wrong guesses

- That half of a rally's intake is badly chosen, since it is worth next to nothing to its crew. Much of it is overheard, and costs nothing.
- That starved groups would gain by more voices.
- That keeping the most complete items would give what the model gets by keeping all. Probably old ones then fill the room, and leave none for what is on the air.

## Next

The choice of which unfinished items to keep moved miss far more than anything else, so it is the place to look: drop those that a member holds or that no cache would take.
The holder in a second crew cost 0.4 and 0.9 points in two runs of 12 crews. Lower worths for waiting reads and members' copies have been tried only on short runs.
