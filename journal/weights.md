# Sixteen weights at once

## The problem

`harbor` missed 18.9% against a target of 17.0. [Earlier trials](a-rallys-transfers.md) had moved one weight at a time, by less than a run's noise, or on districts so small that they [overstated gains](sharing-by-worth.md#wrong-guesses).
Several small gains might still add up, and three suspects were left: which unfinished items are kept, the holder in a second crew, and late refreshes.

## The fit

Each weight was set low or high in a balanced mix, at 5e93438e. `harbor` had 21 runs of all 40 crews, for 1,020 s and scored from 600, on seeds 24 to 26. `waypoint` had 21 of 12 crews, for 700 s and scored from 300, on seed 24.
Each figure is the least-squares change in points from the first value to the second. The standard errors are 0.07 for `harbor`'s miss and 0.05 for the rest, but rest on only 2 and 4 degrees of freedom. No promise broke.

| Weight | Was | From, to | `harbor` | Its first reads | `waypoint` | Now |
| --- | --- | --- | --- | --- | --- | --- |
| The link from which a gain counts in full | 0.8 | 0.65, 0.92 | **-0.35** | -0.48 | -0.18 | 0.92 |
| Seconds of the misses in earshot | 250 | 250, 600 | **+0.30** | +1.42 | +0.15 | 170 |
| An unasked rider's share | 0.3 | 0.15, 0.6 | +0.17 | +0.38 | +0.04 | 0.18 |
| A relay's part of a want, in hops | 1 | 0.6, 2 | +0.15 | +0.25 | **-0.63** | 1.4 |
| Seconds of reads for a group's first copy | 160 | 115, 225 | -0.06 | -0.53 | -0.08 | 190 |
| The same for a member's copy | 120 | 85, 170 | -0.02 | -0.23 | -0.11 | |
| A waiting read | 4 | 2.8, 5.7 | -0.04 | -0.58 | -0.17 | |
| The share of the usual worth that keeps all periods | 0.5 | 0.77, 0.25 | +0.18 | -0.10 | -0.15 | |
| The second crew's holder gets one part of the air in | 8 | 8, 48 | +0.08 | -0.04 | +0.23 | |
| A late refresh, in reads | 8 | 2, 8 | -0.06 | +0.01 | -0.11 | |
| An unfinished item that the group lacks is kept so much longer | 1 | 1, 6 | +0.10 | +0.21 | -0.08 | |
| A rider counts for the whole of a group that lacks it | no | no, yes | +0.06 | -0.13 | +0.17 | |
| The share of a window in which bulk pauses | 1 | 0.25, 1 | -0.11 | +0.05 | +0.02 | |
| Popularity's share of a rate | 0.15 | 0.05, 0.25 | +0.05 | +0.05 | -0.19 | |
| Reads that the blend remembers | 100 | 100, 400 | +0.11 | +0.18 | -0.07 | |
| An item that only a member would hold | 0.2 | 0.08, 0.6 | 0 | -0.06 | +0.06 | |

We moved those that gained on both, or much on one. The misses in earshot went only to 170 s, since 60 had cost 0.15. A waiting read stayed, since more took 1.2 from `waypoint`'s `refreshed`.

Twenty of the 21 mixes missed more on `harbor` than the weights as they were, by 0.37 on average. So the weights were close to a minimum, and no setting of them is worth two points.

## The five together, on whole runs

04ff5e0a without and with the new weights, alternately on a quiet machine, on seeds that the fit had not seen. No promise broke.

| `harbor` | Seed 27 | 28 | 29 |
| --- | --- | --- | --- |
| Miss | 19.28, 19.24 | 18.19, **18.20** | 18.15, 17.97 |
| First reads | 68.1, 67.4 | 66.0, 65.3 | 66.3, 65.5 |
| Large items | 36.3, **37.6** | 32.9, **34.0** | 32.2, **32.7** |
| Worst tenth | 26.0, **26.3** | 25.5, **25.8** | 23.8, 23.2 |
| `fresh` | 76.8, 76.8 | 79.3, **79.1** | 79.1, 79.3 |

**The miss moved by 0.07, which is noise.** We kept the weights for the first reads, and for `waypoint`.

## With all the fixes beside them

5e93438e and dca03a78, whole and alternately, on new seeds. This prices the weights, [firm links](firm-links.md) and the bug fixes between those commits together. No promise broke. The later build's run of seed 9404 was cut off.

| | Seed 9402 | 9403 | 9404 |
| --- | --- | --- | --- |
| `harbor` | 20.57, 20.35 | 17.81, **17.88** | 19.97, none |
| Of it, `catching-up` | 0.43, 0.00 | 0.00, 0.00 | 0.00, none |
| Its first reads | 68.0, 67.3 | 64.8, 64.3 | 66.4, none |
| Its large items | 36.0, **36.5** | 35.9, **36.8** | 33.0, none |
| `waypoint` | 28.90, 28.68 | 28.18, 27.89 | 29.02, none |
| Its first reads | 64.3, 63.1 | 63.4, 62.3 | 64.7, none |
| Its writes saved in 5 s | 98.1, 99.9 | 97.7, 99.8 | 98.2, none |

On seed 9402 `harbor` gained less than its `catching-up` fell. So apart from that doubt it is unchanged.

## Wrong guesses

- That the fitted gains would add up to 0.3. A fit between two values says which is better, and not whether either beats the one between them.
- That the second crew's holder costs half a point or more. It did on 12 crews. On 40, a sixth of its air gained nothing.
- That late refreshes cost reads. They give 1.3 points of `refreshed` for none.
- That a better choice of unfinished items would gain, because a bad one had lost 1.3.
