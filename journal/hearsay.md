# Hearsay: passing on how often items are read

**Built, and not kept.** A replay promised 0.5 points with packed bodies, and whole runs showed no gain beyond their noise. [hearsay.patch](hearsay.patch) applies to 541e8380, with its tests.

## The problem

With bodies that pack 4.4 times, a crew fetches items of which it has heard only one or two reads, so chance decides much of the order. A crew that works in a block hears a hundred times as many reads of it.
[An earlier trial](demand.md#trading-popularity) gained nothing, but had small districts and random bodies.

## The replay

It is that of `BenchmarkMiss`, on the whole of `harbor` at 28 KB a second, and scored on the reads of ten crews. Every 30 or 40 s, crews in reach merge their counts for free. [intake-rig.patch](intake-rig.patch) has it, as `TestX`.

| Miss | Random | Packed |
| --- | --- | --- |
| As it is | 17.93 | 7.53 |
| True rates | 17.75 | 6.73 |
| True rates, with district-wide reads counted twice | 17.51 | 6.66 |
| Each item's true share of its folder | 17.54 | 6.80 |
| **Hearsay** | 17.80 | 7.05 |
| At one hop in 120 s | 17.91 | 7.16 |
| In quarters of an octave, and not in octaves | 17.72 | 6.96 |
| With a prior of 0.8; more shrinking; 5% of popularity; learning from members' reads | 17.78 to 17.83 | 7.04 to 7.05 |
| `flat`, without and with | 39.02, 38.86 | 22.73, 22.21 |
| `waypoint` | 24.98, 24.45 | 9.87, 9.31 |
| Opaque names | 18.06, 17.94 | 7.59, 7.25 |
| Demand that jumps | 29.84, 29.84 | 14.27, 14.28 |

On another sample of 12 devices, true rates gave 16.62 for 17.38, and 6.46 for 7.55. A prior of 1 without hearsay gave 17.60 and 7.61 there.

## The design

- Beacons carry four bits an item, and each device keeps the highest level that it hears. Told counts never add to what is told, so none grows by going round.
- They only divide a folder's or a place's reads among its items. The weight that they get is learned from the device's own reads.
- They go a folder at a time. Slices of the keys would leave every folder half told, and so distorted, after a brief meeting.
- A folder is told again soon if a neighbour's word differs much, as in Trickle. That took 0.3% of a rally's air.
- All levels halve together every 40 minutes of the shared time. If each device let its own decay, neighbours would keep them alive between them.

## Real runs

| Without, with | Seed | Miss | Worst tenth | `fresh` | `refreshed` |
| --- | --- | --- | --- | --- | --- |
| `harbor`, whole | 30101 | 18.15, 18.07 | 25.3, 25.1 | 79.4, 79.4 | 97.4, **96.0** |
| | 30102 | 18.69, 18.67 | 23.6, **23.7** | 79.0, 79.0 | 99.2, **98.6** |
| `harbor --packs 4.4`, progress lines from 900 to 1,350 s | 30101 | 7.55, 7.42 | | | |
| | 30102 | 8.12, **8.28** | | | |
| The same with 20 crews of 6, scored from 450 to 1,000 s | 2 | 9.08, 9.02 | 13.8, **14.1** | 89.0, **88.8** | 99.8, 99.9 |
| `storms`, 8 crews, 350 to 800 s | 41 | 29.20, 29.11 | 41.5, **41.6** | 70.8, 70.9 | 100, 100 |
| `edits`, likewise | 41 | 26.96, **27.06** | 34.1, **34.3** | 64.9, **64.8** | 96.5, **96.1** |
| `leavers`, likewise | 41 | 19.33, 18.69 | 24.7, 23.8 | 79.9, 80.5 | 99.4, 99.9 |

The first four rows compare with 99b6b307. The two packed ones were cut off before 1,530 s, so no checker saw them. No promise broke in the others. With true shares for free, the crews of 6 missed 8.62.

## Wrong guesses

- That agreeing on what to fetch would let items flood, and so gain more than the replay. The replay can have any item, and the earlier trial had already said why that flatters: what nobody near has read, nobody near holds.
- That a better prior would help. It did in a static model of a power law, by up to 0.7, and not in the replay.

`waypoint`, a whole `shift` and a shift after a camp were not played with it. Those are where it might yet gain.
