# Rivals: published rules, at their best

Figures are miss in percent, from single `lab sim small` runs on seed 1, cut to 1,500 s and scored from 900 s unless a
section says otherwise. Cairn's transport changed between batches, so compare only within a row. Differences under half
a point may be noise.

## How they differ from their sources

| The methods assume | Here |
| --- | --- |
| items of one size, which never change | ranks are per byte, and outdated copies are refreshed |
| known, constant frequencies | reads made or heard of, fading over five minutes |
| everyone knows the whole network | every 20 s a device plans for its direct neighbours, and follows its own part |
| link lives follow from positions | they come from [the link table](../docs/design.md#what-is-cached-and-why) |
| relocation is instant and free | it competes for the air |

## The plain transport collapsed

As first built, `lru --plain` missed 61% (1,200 s, scored from 600 s) and broke the convergence promise 227 times. Every
device had frames queued, 444,000 frames were heard too late to be believed, and 31% of writes were saved in time.
Beating that would have shown nothing.

| Tried, on that run | Miss | Violations |
| --- | --- | --- |
| two pieces in the radio's queue, and finishing a transfer whose read has given up | 61.1 | 158 |
| the same, and requests wait for a short queue | 57.8 | 420 |
| one piece in the queue, otherwise the same | 59.3 | 322 |

Short queues were the wrong guess: the harm came from the number of devices contending. So a plain device now rests
after a frame that was slow to leave, for a multiple of the delay. On 600 s scored from 300 s, with delays over 40 ms,
a multiple of 2, 8 and 20 gave 67.3, 65.4 and 62.4. Counting delays over 20 ms, resting at most 1.5 s and giving a
fetch up with its read gave 56.2, with 96.5% of writes saved in time and no violation. A multiple of 60 was worse.

## Settings

| Setting | Tried | Kept |
| --- | --- | --- |
| seconds of reads that a fetch is credited with, `lfu` | none: 16.7; 100: 15.8; 1,000: 14.1 | 2,000 |
| the same with a longer demand, `lfu` | 4,000 for 15 s: 14.0; 2,000 for 60 s: 13.95 | 60 s |
| the same, `saf --plain` | 1,000: 52.1; 100: 51.2; in a later batch, 2: 45.1 | 3 |
| `dcg-stable`'s claim on the air | the plan's frequency alone: 16.3; or the device's own if higher: 14.4; plus the group's, planned every 20 s and not 60: 14.1 | the last |
| `dcg --plain` | also fetching what fills a slot: 48.0; the plan alone, and less keenly: 43.5 | the plan alone |

small's caches hardly fill in that time: `lru` and `lfu` gave the same figures at 1,200 s. The settings of eviction were
therefore tried with a budget of 20 MB, where `cairn` missed 17.0.

| Setting | Tried | Kept |
| --- | --- | --- |
| what an unread item counts for, `lfu` | 0.05 reads: 21.8; 0.5: 22.4 | 0.05 |
| memory of reads, `saf` | 300 s: 22.0; 1,800 s: 22.4 | 300 s |
| age of an overheard copy, `lru` | 30 s: 21.6; 200 s: 21.0 | 200 s |
| reads per member for a place in the plan, `dcg-stable` | 0.1: 21.3; 0.5: 21.25; 2: 20.9 | 1 |
| reads for a place in the plan, `dafn` | 0.5: 22.3; 4: 22.0 | 2 |
| claim of an unasked item, `epidemic` | 0.1 reads: 27.8; 0.01: 26.6; 0.0001: 26.3 | 0.1 |

The two floors were tried with twice the memory that was kept, so they were halved. `dcg-stable`'s test of a link was not tuned.

`epidemic` first kept 0.0001. Then the cache began to ignore the smallest claims, and `epidemic --plain` gave exactly
the figures of `lru --plain`: it no longer copied anything. It now claims 0.1 reads, and a story checks that it copies.

Every trend points the same way: the less a method spends on its own plan, the better it does. A plan for one copy per
group needs more air than there is, so most of a cache stays with what the device has overheard.

## Full caches favour other settings

Those settings were chosen before riders, and mostly on caches with room. On `storms` with 12 crews and 900 s, where `cairn` misses 22.7,
`dcg` misses 25.0 as it is, 24.4 with a floor of 3 reads, 24.6 with a plan every 90 s, and 23.8 with a horizon of 500 s. Using that horizon
only in a full cache gave 24.0 there, and took `dcg-stable` from 18.5 to 17.8 on `shift --crews 8 --budget 16MB --seconds 2000 --measure-from 1200`
(`cairn`: 14.9). That is built in.

`ungrouped` was checked against its definition: its members are itself alone for ranks, stewards, fetches and pooled counts. It still
hears its crew's reads, as strangers', and its blend learns to trust them. That is much of why groups add little.

## Cost

Flooding frequencies, as published, would take air that the beacons' lists of reads already spend. A device therefore
plans from those, for its direct neighbours. It is linked to them all, so its biconnected component is simply a part of
them that stays connected without it. The largest plan, 64 hosts with full logs, takes 12 ms for `dcg` and 21 ms for
`dafn` (`go test ./internal/policy -bench Plan`).

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Policies

A policy decides what a device holds and fetches. The promises are the same under each. `cairn` is the product's; the others are there to be compared with it.

| `--policy` | Holds |
| --- | --- |
| `cairn` | what it expects to be read, per byte, on this device and in its group |
| `ungrouped` | the same, with every device a group of its own |
| `saf` | what this device reads most, per byte |
| `dafn` | the same, but of two neighbours that chose one item, one takes another |
| `dcg` | its share of a plan that gives its group one copy of each item before a second of any |
| `dcg-stable` | the same, over links likely to last two minutes |
| `lru`, `lfu` | what it has read last, or most per byte; fetched on demand |
| `epidemic` | everything, evicting the oldest |

Rivals get Cairn's exchange, but go by their own counts of reads, and have no duties but for urgent items.
With `--plain`, only the asker keeps a transfer, there are no inventories, riders, pooling or sums of wants, and copies yield to no other copies.

`saf`, `dafn` and `dcg` are Hara's methods (INFOCOM 2001), `dcg-stable` is Hara, Loh and Nishio's DCG-S1, and `epidemic` follows Serval's Rhizome.
They were written from summaries, and not checked against the papers. The journal says how they differ, and how their settings were chosen.
