# 2291. One chooser cannot serve a district

**Open,** but devices [now refuse](#the-outdated-copies) where they served outdated copies. **Found** by the first whole run of `cairn lab sim harbor --mesh 50M --seed 9401`, at c48b41e5, which is 4a36cae7 before a rebase.

It misses **45.2%**, where the radio misses 18.9. The checker found **100 violations of Converged**: 92 outdated copies that would still be served, and 8 starved refreshes. The slowest convergence took 94 s. No other promise was broken, but the run has no faults.
The violations that the report lists come in the first minutes and at the rallies. With 128 devices there are none:

| Miss, %; seed 9401, one run each | The radio | 50 Mbit/s | 20 Mbit/s |
| --- | --- | --- | --- |
| `small`, 128 devices | 9.6 | 12.2 | 29.2 |
| `harbor`, 640 devices | 18.9 | 45.2 | not played |

**Cause.** All 640 report to one device every 1.5 s, and more often when that is unanswered. The queues on the way to it overflow, so about 80 devices at a time have given it up and choose for themselves.
Their announcements then take a quarter of the air, since each costs 0.3 s where 120 devices share a channel. Groups change 26 times as often as on the radio.

**Where the points go.** An oracle carried reports, seats and announcements at once and for nothing. Probes and frames paid as before.

| Miss by minute, from empty caches, % | 1st | 2nd | 3rd | 4th |
| --- | --- | --- | --- | --- |
| As built | 96 | 90 | 80 | 71 |
| The oracle | 90 | 73 | 63 | 59 |
| The radio | 72 | 55 | 45 | 41 |

With it one chooser holds, and the queues are empty after 22 s. So from the second minute the chooser is about half of the gap, and a better one would not close it. The rest was not traced. A piece takes a copy for each of eight neighbours, and other crews no longer overhear it.
Over the whole run, reads take 19% of the air against the radio's 46, and beacons, probes and floods 15% against 3. `catching-up` is 7.9 points of the miss.

**Tried,** on the first 80 s. Reports five times rarer still left about 100 choosers. With a first pace of 200 kbit/s as well, there were 50 to 100, and the miss was 90%.

**Next.** Let each cell report through one member, and only its changes. Cut the pace for good when probes stall for seconds: it takes 16 s to fall now.

**Until then,** keep an island on a mesh to about 128 devices.

## The outdated copies

We listed each device's neighbours in the first 130 s. In all ten violations that we looked at, the device had for most of the minute no working neighbour, or only a few, and was joined to the holder for at most 3 s. So its core saw no gap.
But its radio heard two or more other choosers nearly throughout, and had late answers. In the same 130 s, 256 devices stayed joined, and 384 left some apart but broke no promise.

**Fix.** A device that has kept hearing other choosers for 40 s, and has seen a jam within the last minute, doubts every owner (`overlay/apart.go`). That lasts until 40 s after the last such announcement.
On a clear network another chooser does not count: it may be deaf, or a recording. `TestADeviceThatAJamKeepsFromAMeshStopsServing` fails without the fix.

| `--mesh 50M`, one run each | Outdated copies | Starved | Miss, % | Of that `catching-up` |
| --- | --- | --- | --- | --- |
| `harbor --seconds 130`, seed 9401, before | 12 | 7 | 91.6 | |
| The same, after | 0 | 0 | 95.6 | 88 |
| `harbor --seconds 540`, seed 9401, after | 0 | 0 | 82.1 | 58 |
| `harbor --seconds 150`, seed 9402, after | 0 | **4** | 93.5 | 78 |
| `small`, seed 9401, before | 0 | 0 | 12.2 | 0 |
| The same, after | 0 | 0 | **13.6** | 2.1 |

100 seeds of `lab search --mesh --wide` broke no promise. The whole `harbor` was not played again, and will miss much more than 45%.

**What is left.**
- A device that is cut off still starves beside a holder, which the checker counts against Converged.
- The refusals in `small` are needless. Crews that arrive one after another look like one that cannot be joined.
- A device judges only by what it sees, and makes no claim. One that hears no announcement, or has seen no late answer for a minute, serves on.
