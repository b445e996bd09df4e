# Joining, listing and memory at 200,000 items

Figures are of real processes on UDP at 2 Mbit/s, on a shared machine whose load was 25 to 70 on 32 cores. Each is one run, or a median of three to seven requests.
*Before* is 5c6f207. [What followed](flat-catalog.md) has its own entry.

## Joining

| An empty device beside one neighbour | Level and not behind, s | First write, s | Its CPU, s | Air, s |
| --- | --- | --- | --- | --- |
| Before | 43.4 | 30.6 | 19.7 | 26.9 |
| The order is sorted only when a filter needs it | 41.8 | 29.2 | 4.8 | 26.9 |
| It is no longer behind once its neighbour has nothing more | 32.0 | 29.1 | 3.7 | 26.9 |

A joiner gets the highest versions first, so each went in at the front of a sorted slice. Now they are appended, and merged in once for each filter. A B-tree would do too, with more memory for each item.

**Wrong guess.** We took the quadratic work for the cause of the long wait. A quick core had kept up with the air all the same, and a handheld's would not have.
The other 12 s were the time for which a device calls itself behind after any late notice, in case more follow.

Joining now takes 1.2 times its own airtime, but that is 29 bytes an item, where xz needs 13.4 for the same rows without hallmarks and with places to the metre.
Flags for an unchanged owner and type, and ages as differences, come to about 26 on paper. We built neither: a joiner should not have to wait for descriptions at all.

## Listing

| | Before | After |
| --- | --- | --- |
| The worst read beside searches | 77 ms | 4 to 6 ms; 3 to 4 beside nothing |
| The worst read beside `ls` of all | not measured | 9 ms |
| A search; the first listing, which sorts | 67; 195 ms | 28; 84 ms |
| `ls` of all | 2.8 s | 1.0 to 1.1 s |

The targets were 5 ms and 1 s. A search about meets the first, and `ls` misses both a little.

- **A listing pauses.** The core calls its driver every 256 items, and that lets go of the lock after 2 ms. The index of names is never changed in place, so a paused listing keeps the one that it began with.
- **The pause is a sleep.** A node has one thread, and Go looks for new requests only when that is idle, or every 10 ms. A sleep of 50 µs let a read through only one goroutine at a time: 1 read in 100 took over 10 ms. One of 900 µs costs no more.
- **Names are not copied.** They lie in pages that never move.
- **A search goes in the order of memory**, and then picks its finds from the index. In the order of names it took 122 ms.
- **`ls` reads its folder of floors once**, where it looked for a folder for each item. That gained only 0.2 s, though it was the first suspect. The rest came from fetching pages ahead and decoding them side by side.

| Other option | Verdict |
| --- | --- |
| A second thread | It would cost every idle node wake-ups, and the lock would still need pauses. Not built |
| A copy of the catalog to search without the lock | 20 MB more. Not built |
| A header with the next page's token | The client finds it in the body as quickly, also with an earlier node |

Still in one piece: a status counts the items (3 ms), and the first read of an unknown name sorts the index (about 80 ms).

## Memory

| Peak resident, of which about 21 MB is the program's file | Before | After |
| --- | --- | --- |
| While joining | 87 MB | 83 MB |
| A start, listings and searches | 105 MB | 79 MB |

A start alone peaks at about 80 MB, before and after. We did not see the 168 MB of an earlier measurement again, and did not play a rewrite of the log.
The index is sorted by names that are not copied, and a joiner no longer notes for each version when it came.

**The target of 64 MB is missed.** The live heap is 35 MB: the catalog 21, demand 7 and the order 5. The collector adds 30%. A start also reads the whole log of 22 MB at once, and a rewrite of the log builds it whole.

## News along a row

A relay waited up to half a second for others who might reach more, though in a row there are none. And it told a notice once, so a loss waited for a beacon.
`TestNewsCrossesEightIdleHopsInHalfASecond` makes 100 edits of 50 KB:

| | Median | Nine in ten |
| --- | --- | --- |
| Before | 2.4 s | 6.2 s |
| The wait shrinks with under six neighbours, and a sole relay tells it twice at once; three seeds | 0.14 s | 2.1 to 3.7 s |
| It tells it again a little later instead, unless the next relay has been heard (kept); the same | 0.14 s | 0.34 to 0.50 s |

Two frames in a row were mostly lost together, we think to the edit's body from a hidden sender. With the second row, real processes took a median of 0.14 s, and 2 of 28 took over 4 s.
A device in a crew has too many neighbours for any of this to apply. [Bug 530](bugs/530-long-lossy-rows.md) has what lossy rows need.

With `--crews 12 --seconds 400 --measure-from 100 --seed 811`, and an early form of that bug's fix:

| | Miss before | After | News, % of the air's time, before | After |
| --- | --- | --- | --- | --- |
| `harbor` | 39.37 | 39.31 | 0.24 | 0.23 |
| `waypoint` | 38.13 | 38.03 | 0.35 | 0.40 |
