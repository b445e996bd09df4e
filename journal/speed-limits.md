# Six targets of speed that are missed, and by what sums

The machine was heavily loaded, so times of real processes are given as ratios within one run. None of the trials below is in the product.

| | Measured | Target | Limit of this design |
| --- | --- | --- | --- |
| [The card beside two notes a second](#the-card), MB an hour | 44 with no pins; the median member 89 | 25 | 34 |
| [A local read of 200 KB](#a-local-read), times `http.FileServer` | 2.0 | 1.53 | about 1.75 |
| [A folder of 1 KB files](#a-folder-of-small-files), times its airtime | 2.3 to 2.4 | 1.5 | 1.8 |
| [200 KB over eight hops](#eight-hops), s | 5.5 | 4.5 | 4.25 with no idle air |
| [`notes` at 50 writes a second](#notes-at-50-writes-a-second), miss | 50.9% | 35 | 28 had no copy in their island |
| [99 misses in 100 are told within](#telling-misses-within-2-s), s | 5.0 | 2 | 1.9, for 0.1 points of miss |

## The card

The earlier 52 to 68 MB were of one lucky member. Here each of 16 real devices had an ext4 image of its own, and one wrote 174 notes in 90 s. Figures are the block devices' own counts.

| Device | Notes that it pinned | MB an hour | KB for each pin |
| --- | --- | --- | --- |
| two members | 0 | 44, 45 | |
| twelve members, mostly as thirds | 1 to 32 | 46 to 169 | about 82 |
| the backup | 167 | 869 | 125 |
| the owner | 174 | 1,043 | 144 |

A third takes five syncs: the file, its name, the log, the removal of its copy, and the voucher. Each commits the file system's journal.

The oracle is a script on the same kind of image. It has one file, adds 1,300 bytes for each note, and syncs once for each pin, or after 10 s.

| MB an hour, if it pins | none | one note in eight, as the average member | all |
| --- | --- | --- | --- |
| appending | 19 | 34 | 155 |
| into blocks that the file has already | 15 | 18 | 47 |

So no store that grows a file or changes a name for a pin can reach 25, even with one sync in place of five. Only a ring of written blocks can, with small bodies in it. That is another store, and [bundles.md](bundles.md#options) has its dangers.
Two smaller steps were priced by those slopes, and not built. Padding the log to whole blocks would save about 30%, and writing the voucher with the pin 10 to 20%. Neither reaches the target, and both change what a failed sync leaves.

## A local read

Medians of nine rounds, in which the servers took turns for 1 s each with 8 connections. Single rounds scatter by about 0.2.

| | CPU for a read, times `http.FileServer`'s 87 µs |
| --- | --- |
| a bare Go server that reads the file, checksums it and writes it | 1.18 |
| Cairn | 1.99 |
| with head and body in one `writev` | 1.89 |
| with raw system calls for the file, and without the guards against a stalled card and a stalled client | 1.74 |
| with both | 1.86 |
| with `TCP_CORK` around the body, in five other rounds | 2.95 |

So the earlier guess was wrong: copying and checking the bytes costs only 0.18. The other 70 µs do not depend on the body. The profile has them in dozens of parts: the headers, the core's read and step, the dating of the request, the watch for a hang-up, and the goroutine that reads.
The target needs 40 µs of those 70, and giving up two guards gains 22. A device of `harbor` reads five times a second, for which they come to 0.04% of a core.

## A folder of small files

1,000 files, whose bytes take 4.7 s of air, in a crew of 16 real processes. Seconds in the better of two runs; the other took 11.4.

| Data, with commits, headers and loss | Custody | News | Requests | Beacons and idle air | All |
| --- | --- | --- | --- | --- | --- |
| 6.5 | 2.0 | 0.6 | 0.2 | 1.6 | 10.9 |

The target is 7.0 s. Data and news take 7.1 with no handshake and no idle air. [Small writes](small-writes.md#how-near-the-limits) says what less would take.

## Eight hops

In virtual time, along a row of fading links of 100 m. In the median read, the want takes 0.39 s and the first piece 0.25 s more to cross. The worst three neighbouring hops send 565 frames, which is 3.6 s.
That makes 4.25 s, so the target leaves those hops 7% of idle air, where carrier sense leaves a quarter.

| Medians of 90 reads | s |
| --- | --- |
| as it is: a receipt for 12 pieces, and the first hop has a third of the air in trains of three | 5.48 |
| a receipt for 6, 4, 2 pieces | 5.34, 5.36, 5.74 |
| for 4, but only on links below 0.9 | 5.32 |
| for 4, and the first hop has 0.29, 0.38 or all of the air | 5.36, 5.48, 6.08 |
| for 4, in trains of two or six | 5.46, 6.02 |

The guess was that lost pieces wait too long for a receipt. But no mean fell by more than 0.08 s. What is left needs time slots along the route.

## `notes` at 50 writes a second

`notes --crews 8 --write-rate 50 --seconds 240 --seed 1` misses 50.9% at 5e93438e. Backups take 35.5% of the air and custody 13.7. Copies that are then read get 3.1.

| The nearest current copy was | Points of miss |
| --- | --- |
| not in the island | 28.1 |
| on a neighbour, and under 20 KB | 13.0 |
| further off, or large | 9.8 |

If every small item on a neighbour came at once and for no air, 37.8 would be left, less what those copies would save after a split. The target needs air that writes now take, and [that trade](small-writes.md#how-near-the-limits) saved fewer writes.

## Telling misses within 2 s

[early-no.patch](early-no.patch) meets this target. On busy air, a device that often misses refuses a read after 1.9 s unless pieces are coming. `harbor --crews 12 --seconds 700 --measure-from 250 --seed 1`, one run each:

| | Misses told after 2 s | 99 in 100 within | Reads answered after 2 s | Miss | `miss_first_read` |
| --- | --- | --- | --- | --- | --- |
| as it is | 5.8% | 4.96 s | 890 | 21.56 | 65.0 |
| with the patch | 0.7% | 1.92 s | 252 | 21.63 | 65.4 |

Those differences in miss are within a run's noise, but the cost is certain. A run that only logged the rule counted 4,519 misses that it would tell sooner, and 461 answers that it would lose, or 0.11 points.
Sparing worthy wants whose holder is in the group loses 297, and leaves 0.97% late. Nothing else that a device knows tells the two kinds apart: 98% had told their want.

It is not applied, since miss is the main figure, and a client that wants a quick no can send `wait=2s`. Apply it if crews would rather be told 3 s sooner ten times than get one more answer. The stories have not been run with it.
