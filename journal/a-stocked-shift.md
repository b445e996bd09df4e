# A stocked shift

## The problem

With `--packs 4.4`, `first-shift` missed 5.7 to 5.9% against a target of 5, and `second-shift` had never been played at full size. Its target is 2.2.

## The rig

Small districts mislead here, since their rallies are roomy and their writes few. So the rig keeps all 40 crews, and skips the camp: each device ranks and stores its stock by the product's own code before time 0. For a second shift it is also given the counts of 1,500 earlier seconds. It plays 640 s and scores the last 380, in about an hour of a core.
[stocked-rig.patch](stocked-rig.patch) applies to 8097385b, and has the switches that are named here.

It has no night with radios off, and so lacks [bug 2030](bugs/2030-no-groups-after-camp.md), which the real `first-shift` had. That difference is how the bug was found.

## Where the miss was

The first shift of seed 31001 missed 5.92%. Of all reads, 9.8% were not on the device.

| By the item | Not on the device | Missed |
| --- | --- | --- |
| The crew's own block, mostly just after a change of block | 0.98 | 0.70 |
| The blocks beside it | 1.05 | 0.75 |
| District-wide | 7.63 | 4.32 |
| New | 0.17 | 0.15 |
| Of all those, 16 KB or more when packed | 5.44 | 4.37 |

| By the answer | `channel-busy` | `catching-up` | `no-holder` | other |
| --- | --- | --- | --- | --- |
| Points | 5.36 | 0.23 | 0.21 | 0.12 |

| Channels | At a rally, 400 to 500 s | Apart, 540 to 640 s |
| --- | --- | --- |
| For reads that were then served | 3.3 | 9.1 |
| For reads that missed anyway | 0.15 | 0.3 |
| Fetching ahead | 0.7 | 3.1 |
| Items that were written in the run | **3.2** | 1.6 |
| Control | 1.0 | 1.2 |
| Reads that a crew has served, and misses, each second | 2.1, 6.3 | 3.6, 2.8 |

A served read takes no more air than its own bytes need, so spare pieces and broken transfers are no lever. Seven in ten misses at a rally were refused within a second.
The surprise is the writes. A crew with a library holds every item, so every edit must reach every crew, and only a rally can bring it. Of that air, half goes to small edits, at 8 to 14 ms for each item and crew where one frame would take under 3. Most of the rest is whole rewrites.

## Bounds

The lab's radio alone, with saturated senders, gives a crew 54 KB/s at a rally, and 37 in its middle. That is about 10 channels, of which Cairn fills 8.3.
Transfers within a crew survive most collisions, so we hoped that more voices would gain. They do not: with 2, 4 and 10 a crew, members hear 58, 59 and 58 KB/s, and near strangers lose up to half of the frames.

A model of 14 of the crews, with the product's estimate of demand, no writes and one channel shared by geometry, misses 5.02 in a first shift and 3.40 in a second. Each row is one change.

| In the model | First | Second |
| --- | --- | --- |
| As it was | 5.02 | 3.40 |
| No library | 5.95 | |
| 2.5 MB more | 4.71 | |
| A fifth more air | 4.23 | |
| The district's counts, for free | 4.56 | |
| The crew's true home, for its ground | 4.83 | |
| True rates | 2.99 | |
| A spare copy of a small item counts a tenth | 4.62 to 4.69 | |
| A waiting read counts 1, or 16, and not 4 | 4.54, 6.08 | |
| **That tenth, and a waiting read at 1.5** | 4.35 | 3.16 |
| On top of that: the best estimate from the same reads, told the crew's block | 3.88 | 2.96 |
| True rates | 2.93 | 2.98 |
| Two thirds more air | | 1.93 |

So in a second shift the estimate has nothing left to give. **Only air, or fewer bytes, can bring it to 2.2.**

## Options

Ten runs of the first shift of seed 31001 had the switches in a nearly balanced mix, beside one with none from two commits earlier. `patient` then held for all wants, and in the patch it holds for what a member has. Each gain is a least-squares fit, with nine terms on eleven runs, so 0.1 is noise. No promise broke.

| Change | Switch | Miss | Kept |
| --- | --- | --- | --- |
| A want is told from an octave under the price | `patient=4` | -0.26 | only for what a member holds |
| A further copy counts 320 s of reads, not 120 | `near=320` | -0.20 | only once the group has two thirds of its library, since [from empty caches the opposite gained](library.md#next) |
| A spare copy counts a tenth of its reads, rising to all at 25 KB | `trust=.9,dear=.1` | -0.15 | yes, in a library |
| Transfers get 1 MB of the budget, not 2.5 | `scratch=50` | -0.07 | no: [random bodies need that room](a-rallys-transfers.md) |
| Strangers leave a read to the reader's crew | `solo` | -0.02 | no |
| The only copy ranks four times as high | `only=4` | +0.03 | yes, for [bug 1988](bugs/1988-steward-refuses-its-share.md) |
| A group that is on its own backs off by worth, and not to a tenth | `apart=-1` | +0.03 | no |
| A full share of the periods only from the usual worth, not from half | `fair=1` | **+0.21** | no. The other way was not played |

## What it gains

| Without, with | Miss | Worst tenth | `fresh` | `refreshed` | Saved in 5 s |
| --- | --- | --- | --- | --- | --- |
| The rig's first shift with what was kept, on a new seed, 31002 | 5.09, **4.86** | 8.3, 7.6 | 92.2, 92.4 | 99.4, 98.9 | 99.9, 99.9 |
| Its second shift, seed 31003, with `apart` in place of `patient` | 4.53, **3.53** | 8.5, 6.3 | 93.3, 94.4 | 91.7, 95.8 | 100, 100 |
| [The proxy of `shift`](library.md), seed 31006, in the product | 5.09, 5.18 | 6.3, 6.4 | 93.2, 93.2 | 99.9, 99.8 | 100, 100 |

Each is one pair, and none broke a promise. The first gains less than half of what the fit had promised. Nearly all of the second's gain lies in 40 s that look like doubt, so it may be luck. A shift that begins empty gains nothing.
The real `first-shift` and `second-shift`, and `harbor`, were not played with these changes.

**The cost is a later no.** On seed 31002 half of the misses were told within 0.6 s before, and only after 4.9 s now: a read that is asked of a member waits to its deadline. On the proxy that median stayed at 0.9 s. `memberMargin = 0` should give the quick no back.

## Where the rest is

- **Large items at a rally.** Three quarters of the miss are items of 16 KB or more, which a member has and the air cannot bring.
- **Edits take two fifths of a rally's pieces.** At the price of the air there, we reckon all of them at 0.5 points. Leaving seldom-read rewrites outdated would give about 0.1, and cost `refreshed`, so it was not built. Small edits could share frames, and were not tried.
- **Doubt as divisions merge.** It cost 0.23 and 0.10 in two of the four runs whose records we read, in bursts of 8 s along the seam, and nothing in the others. In the second shift without the changes, 11 and 16% missed in the two periods of 20 s from 360 s on, against 3 and 5 with them. That looks like a larger burst, and was not traced.
- **`refreshed`** was 98.4 to 98.8 in six of the eleven runs, and 93.6 to 97.2 in five, with no switch to explain it. It was not traced.
