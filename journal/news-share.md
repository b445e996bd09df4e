# A share of the air for news

Figures are from single runs of the simulator, unless a row says otherwise.

## The problem

Only copies made room for late news. Writes and repairs yielded to no need that they could not hear, and custody's frames could fill the radio's queue, so that news had no room or was dropped.
A reader between two crews that sent flat out took 82 s on average to learn of 600 edits from 104 m away, with each meeting cut off at 120 s. It was safe, since it doubted, but it answered no reads.

## The rule

While a need of news is behind within two hops, the hush lasts its whole period, for every class and for all talk. The last two places in the radio's queue are for news and beacons, and news may always have one frame there.

What was left to choose is who states such a need. *Meeting* is the median of 16 of those above, beside repairs and beside writes. *Repair* is the mean of the longest repairs in the black box's plans.

| A need is stated | Meeting, s | Cost |
| --- | --- | --- |
| No share | 52; over 90 | |
| As before: for notices that wait, and a comparison that is drowned | 51; 37 | |
| And by every device that is behind | 39; 34 | A fifth of the pieces in a district under overload, and nearly three times the airtime of needs. Alarms make whole islands behind |
| And for any overdue gap | 42; 34 | Repair 62 to 69 s in three plans; `harbor` 19.9 to 20.6. Seven in ten of those gaps were to a silent neighbour that had less |
| For an overdue gap whose neighbour has more, or is still heard | 40; 41, as means of 24 | Repair 67 s in six plans, with it or without; their miss 64.4 to 66.4 |
| The same, and copies no longer sit out 0.4 s for each telling of it (kept) | 39; 40, as means of 24 | Repair 65 s; miss 65.9. `harbor` 19.96 to 19.73, and 18.67 to 18.99 |

`harbor` has 12 crews and 900 s, on seeds 4101 and 4102. Five of the last row's 48 meetings still took over a minute, and the slowest 88 s. A gap is overdue only after 12 or 24 s, and a drowned device asks once a hush.

## What failed

We hoped that the share would replace the jam's shares for each topic. On `TestAJamEndsWithItsLoad`, a minute after the load:

| | Beacons and news, of 40 s | Devices behind, of 256 | Versions with one holder |
| --- | --- | --- | --- |
| Before | 15 s | 255 | 1,305 |
| With the share | 13 s | 55 | 1,300 |
| And no shares for topics | 40 s | 256 | 2,079 |
| With the share, and custody silenced for up to 12 s, not 3 | 9 s | 2 | 3,080 |

So the topics stay: most of them hold down news' own unasked talk. Custody keeps its one share with a limit to its silences.

## Wrong guess

That news is short of air in [the overload plan](bugs/42-overload-plan.md). In its worst minutes news has a third of all airtime. In 120 s like those, the share left the mean number of devices that were behind at about 400 of 640, against 424.
The share did not make Converged hold there.
