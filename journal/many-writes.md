# What this round cost where writes are many

## Problem

`edits --seed 9401` missed 37.15%, where 5cf12010 had missed 34.5. `refreshed` fell from 88.8 to 84.9, and `catching-up` rose from 0.07 to 0.34. The bar was "none worse".
But 5cf12010 is 409 commits older than the release, 8756eff2. So we first played the release.

**The bar is missed by about 1.5 points, and nothing was changed.** The one option that looked cheap broke the bar for [four holders](four-holders.md).

## The release on the same seed

It was stopped at 1,387 of 1,800 s for lack of time, so it has no report. These are means of both runs' progress lines. Scoring begins at 900 s.

| Miss, % | 0 to 240 s | 240 to 480 | 480 to 660 | 660 to 900 | 900 to 1,380 |
| --- | --- | --- | --- | --- | --- |
| 8756eff2 | 59.3 | 48.5 | 42.4 | 40.8 | **36.2** |
| This round | 59.7 | 51.6 | 42.1 | 42.2 | **37.7** |

Each of the eight scored minutes is 1.1 to 2.1 points worse. If the other seven are alike, the release misses about 35.6, and a point of the 2.65 is older than this round.
Most of the second column is [a burst of doubt](bugs/2430-long-doubt-among-many-writes.md). In the last, doubt refuses only 0.2% of reads.

## The proxy, and what each option gains alone

`edits --crews 6 --seconds 600` takes about 4 minutes of a core. [many-writes-rig.patch](many-writes-rig.patch) applies to 874ce451, and has the switches. No run broke a promise.

| | Switch | Miss on 34001, 34002, 34003, 34004 | Mean | Four pins after 10 s | `refreshed` |
| --- | --- | --- | --- | --- | --- |
| 8756eff2 | | 29.81, 23.51, 29.39, 35.45 | 29.54 | not reported | 96.9 |
| This round, without the library | `nolib` | 26.04, 24.19, 26.17, 35.33 | 27.93 | 86.7 | 97.4 |
| A top-up that needs a transfer waits for idle air | `notop` | 25.34, 23.44, 25.11, 32.38 | 26.57 | 81.9 | 97.2 |
| A fresh top-up is worth 40 reads, not 400 | `fresh=40` | 24.76, 23.42, 25.36, 33.99 | 26.88 | 84.8 | 97.6 |
| Three holders | `three` | 25.13, 23.49, 25.50, 34.21 | 27.08 | 17.3 | 97.1 |
| No `memberMargin` | `margin=0` | 25.49, 23.94, 26.36, 33.30 | 27.27 | 87.3 | 97.7 |
| A transfer for the fourth holder alone waits for idle air | `last` | 27.00, 24.19, 25.51, 34.76 | 27.87 | 87.0 | 97.4 |

The last five rows have `nolib` too, since a whole `edits` is too large for a library. With the library, the first two seeds gave the very same figures.

**The proxy does not show the gap.** The release is worse on it, probably because it pays its debt of thirds in the first minutes. All options also share one baseline, so its bad luck counts as a gain for each. Seed 34004 looks like that.

We tried `fresh=40` further, since it would only delete a rule: `freshFor` and `freshReads` in `holding/needs.go`.

| As it is; with `fresh=40` | Miss | Four pins after 10 s |
| --- | --- | --- |
| The proxy on a new seed, 34005 | 28.39; 28.39 | 80.8; 79.0 |
| 34006 | 25.64; 25.86 | 90.7; 88.7 |
| 34008 | 29.40; 28.50 | 82.8; 80.5 |
| `harbor --seconds 620 --measure-from 240 --seed 34007`, all 40 crews | 33.15; 32.81 | 93.4; **86.8** |

So its gain of 1.05 shrank to 0.2 on new seeds, and `harbor` fell below the bar of 90. It was not kept. `notop` takes more from the same top-ups, so it was not played on `harbor`. Nor was `margin=0` played on new seeds.

## Where the air and the room went

These are means of the proxy's first four seeds, in its scored half but for the counts.

| | 8756eff2 | This round |
| --- | --- | --- |
| Seconds of pieces from an item's owner within a minute of its first write in the run, of about 565 in all | 68 | **94** |
| `custody`, % of the air | 2.3 | 2.9; 2.3 with `three` |
| `backup`; `news`, % of the air | 9.7; 0.8 | 9.8; 0.8 |
| Thirds made for each write | 2.0 | 3.2 |
| Audits; their relayed hops, for each write | 0.8; 0.6 | 1.7; 1.2 |
| Pinned for others on a device at 600 s, MB | 3.1 | 4.2 |

We had suspected the ledger's `backup`, but it has not grown. What has changed is when that air is spent. A first edit goes as a delta to its one backup, and then whole to the thirds, at once and ahead of most copies.
The lab lays its items on two disks, so most edits early in a run are such. Items that were written through the product already have four holders of their base, and should not pay this. That was not played.
Pins take little room: 6.2 MB of 50 at the end of the whole run.

Top-ups and the fourth holder's messages are thus the likeliest home of the 1.5 points. **That is an inference from six crews, and no switch was played at full size.** The fall in `refreshed` was not explained.

## Next

- Play a whole `edits` with `notop`, and with `margin=0`.
- Audits have doubled, though a third's handshake is meant to stand for one. Count what starts them.
- Trace bug 2430.
