# Sharing the air by worth

Figures are miss in percent from `cairn lab sim`. All runs are shorter than the scored ones, so compare only within a table.

## Where the air goes

`air_ledger` for `harbor --seed 21 --seconds 1300 --measure-from 800`, before and after the change:

| Read | Never read | Idle | Unfinished | Already held | Backups | Beacons | Requests | Custody | News |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 46.8 | 23.8 | 12.1 | 6.4 | 1.7 | 1.4 | 3.0 | 3.2 | 1.1 | 0.6 |
| 47.9 | 21.9 | 14.3 | 5.5 | 1.2 | 1.4 | 3.0 | 3.1 | 1.1 | 0.6 |

The same records, on seed 1 and by crew, show more:

- At a rally 6% of the air is idle. Of 8 channels of pieces, 5 to 6 bring a crew an item that it lacked, 1.5 to 2 spread one inside a crew, and under 1 do neither.
- At the fourth rally, refreshing edited items takes about 1.1 channels of 8.5, and two fifths of that is bursts of under 20 ms.
- By the geometry, a crew's members hear all the pieces of 0.9 MB of new items in 25 s of a rally, and the crew gets 0.7. So perfect pooling would add a fifth or so to its intake.
- While crews work, half of the air or more spreads items inside them. With 20 crews, about a fifth of the pieces whose frames had to wait were worth under a quarter of the usual.
- Nearly every miss of an item that a member holds is in a crew that has another in earshot.

## The options

Each was a switch. Thirty runs of a scenario, on three seeds, had the switches in a balanced mix, and each gain is a least-squares fit. Such a fit takes the gains to add up, which they need not.
`harbor` had 16 crews and 900 s, scored from 400, and a standard error of 0.08. `waypoint` had 12 crews and 700 s, and 0.05.

| Change in miss | `harbor` | `waypoint` |
| --- | --- | --- |
| **A sender whose frames wait keeps a share of the periods in proportion to its worth**, and all from the median up | **-0.81** | **-0.28** |
| The group as one receiver: senders count on pooling, the best placed member asks at once, unfinished items are kept by worth, and pieces are cut evenly | -0.07 | 0.00 |
| A rider counts for the whole of a group that lacks it | -0.26 | +0.02 |
| An unasked rider counts 0.7, not 0.3 | -0.16 | +0.21 |
| A transfer also counts for the groups that hear it unasked | +0.25 | +0.15 |
| Transfers are finished: no copy breaks into another | +0.63 | +0.45 |
| A contact is for what the group lacks: a member's copy counts 0.4 beside strangers | +0.46 | +0.15 |
| No bids | +0.32 | +0.05 |
| A waiting read counts 1.2, not 4 | +0.53 | +0.30 |
| Popularity counts 0.35, not 0.15 | +0.30 | -0.19 |

Then on all 40 crews, with the run of the ledger above, once each:

| | Miss | Idle |
| --- | --- | --- |
| Sharing by worth | 20.45 | 16.3 |
| And both changes to riders | 20.71 | 16.4 |
| And breaking in at one octave, with waiting reads at 6 | 20.77 | 16.1 |
| Sharing and riders, with a full share only from twice the median | 21.26 | 18.5 |

The run without sharing did not end in its time. A higher bar left more air idle and missed more on `edits` and `waypoint` too, so we put it an octave under the median, and left riders alone.

## What was kept

Before and after, on a later build. The rows with 8 crews have 400 s, scored from 200, on seeds 31 and 32.

| | Miss | First reads | Worst tenth | Saved in 5 s | `refreshed` |
| --- | --- | --- | --- | --- | --- |
| `harbor`, the run above | 20.86, 20.65 | 66.8, 66.6 | 28.5, 27.8 | 99.4, 99.7 | 97.6, 97.7 |
| `harbor`, 8 crews | 27.8, 26.7 | 68.5, 67.6 | 41.5, 38.8 | 100, 100 | 97.5, 97.9 |
| `edits`, 8 crews | 34.6, 33.0 | 72.6, 71.0 | 47.8, 49.9 | 99.4, 99.4 | 96.7, 97.2 |
| `waypoint`, 8 crews | 29.6, 29.0 | 66.3, 65.0 | 40.6, 40.2 | 96.7, 96.2 | 94.4, 93.3 |
| `patrol`, 8 crews | 37.4, 37.1 | 73.0, 73.1 | 50.4, 50.3 | 100, 100 | 97.8, 96.6 |

All nine pairs missed less and were fresher, and none broke a promise. **At full size the gain is 0.2, in one pair, which is about the noise.**

One change came after these runs: the rule holds only on busy air. Two holders that answered one read had made each other's frames wait, and one sat out on a median of a few pieces.

## Whole runs

92606ff5 and 84b4d78b, alternately on a quiet machine. The later build has all the work between them, such as pins in a second crew and places in beacons, so this prices no one change. Its run of seed 8103 was cut off.

| | Seed 8101 | Seed 8102 | Seed 8103 |
| --- | --- | --- | --- |
| `harbor` | 20.10, 20.28 | 18.86, 19.03 | 19.34, none |
| Its `catching-up` | 0.016, 0.003 | 0.004, 0.133 | 0.001, none |
| Its first reads | 67.8, 68.1 | 68.2, 68.6 | 67.5, none |
| `waypoint` | 30.41, 30.30 | 30.12, 30.08 | 29.22, none |

No promise broke. So `harbor` gained nothing: what sharing by worth gains, the rest costs, or both are noise. The 0.133 is over its aim of 0.1, and was not traced.

## Wrong guesses

- That pooling would give the product what it gives the model. Pooled pieces rose from 1.4 to 3.6% of all, and the miss did not move. A member with a good link already gets most of what its crew hears whole.
- That broken-off transfers are waste. The pieces are kept and the transfer goes on later, while what broke in was worth far more. Every option that delayed the worthiest item lost.
- That a small district would show the size of a gain. It showed four times as much.

## Not tried

One inventory for a group, and profiles of interest. The word that an item has arrived takes about 4 frames a second in each crew at a rally, and waiting reads 5 more, so requests are mostly the cost of frames and not of wants.

None of the options that were not chosen showed a gain at full size, so their rig is no longer kept. `git show 5e93438e:journal/sharing-by-worth.patch` gives it, and it applies to ef48dc99.
