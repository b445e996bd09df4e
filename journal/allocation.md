# What to hold and fetch

Figures are as in [air.md](air.md).

## The problem

Published schemes reallocate every copy on a schedule. Filling one cache takes four minutes of a channel, so that cannot be
paid for. Copies must move one at a time, each when it is worth the air.

## The design

A copy ranks by expected reads per byte, and a small item's steward in the group ranks it higher. A fetch is worth the group's
expected reads over a horizon: less if members have the item already or it must evict another, and more if other groups miss it too.

## What we tried

| Question | Options | Kept |
| --- | --- | --- |
| Fetch ahead of reads at all | full `harbor`, 1,200 s, first version: with, 25.4; without, 25.7 | yes. The gain grew once the wishes were no longer clogged ([finding-holders.md](finding-holders.md)) |
| Put off copies within the group until the air is quiet | horizon for a member's item, against 300 s for others: 100 s, 18.8; 30 s, 19.0. On `small`: 100 s, 9.6; 300 s, 9.4 | nearly no difference: 120 s against 160 |
| The horizon | `small`: 300 s, 9.6; 120 s, 9.4. `harbor`: 160 s, 18.1; 80 s, 17.9 | 160 s |
| Favour items that other groups read too | full `harbor`, 1,400 s: no, 23.0; three times, 23.7; nine times, 24.4 | no |
| Favour items that other groups *miss* and nobody near holds | `harbor` 17.9 to 17.6; `waypoint` 36.1 to 35.0 | yes |
| Divide a fetch's worth by the members who have the item | 18.8 with and without | kept, so that a wiped device does not claim the air of sixteen |
| The steward's weight | 16 crews, 20 MB: 0.15, 19.9; 0.5, 20.1; 1, 20.3 | 0.2 at first; now by size, [below](#full-caches) |
| Take first from whoever is about to leave, by the chance that the link lasts (35ee556) | `harbor`, 15 crews, 1,200 s: 16.7 without, 16.9 with. `patrol`, 12 crews, 900 s, looking 20 s ahead: 36.9, 36.7 | no |
| What keeping a copy current is worth | `small`: 8 reads, 9.6 and 99.5% refreshed; 2 reads, 9.4 and 98.6% | 2, and 5 since [inventories](air.md#using-the-listeners-who-have-it) |

## Holders who leave

In `leavers` ten hot maps must leave one crew in about 45 s, on a channel that is already full. With 12 crews one map got
out. Demand for a new item takes about 30 s to be believed, and each map that does get out then competes with the others
as it spreads.

| Change, on 12 crews and two seeds | Maps out | Their reads answered | Cost elsewhere |
| --- | --- | --- | --- |
| Count members' misses too, and raise the worth after 6 misses instead of 12 | 6, 6 | 43%, 51% | not measured |
| After 3 misses, up to 32 times | 9, 5 | 70%, 43% | `jumps` 33.8 to 36.1; `waypoint` 26.8 to 27.2 |
| Also favour every hop inside the owner's group | 9, 5 | 63%, 43% | not measured |

None of those was kept. A trace of one neighbour then showed the real obstacle: 40 s after the reads began its estimate was a third of the
truth, and the way out cost three to five hops. Watching for the crew's departure cannot help, since at 11 m/s its links last only seconds.

So there is now a separate, quick signal: the group's misses of an item in the last 20 s, if strangers read it too.
On 12 crews, seed 1, where the maps' reads were 44% answered before:

| Signal and claim | Maps' reads answered | Cost elsewhere |
| --- | --- | --- |
| Any item with 0.1% of all reads heard lately, up to 32 times its worth | 91% | the run's other reads miss 3.5 points more |
| The same, counting only misses, and strangers' most | 83% | with 8 times more beside the owner: `jumps` 33.4 to 34.7, `harbor` 16.7 to 17.3 |
| Missed by the group *and* read by strangers, 12 times | 86% | |
| That, and 6 times more beside the owner | 90% | `jumps` 33.6, `harbor` 17.0 at a share of 0.3% |
| Instead 12 times more for the first copy out of the owner's group | 92%; 82% on seed 2 | `harbor` 16.9 at 0.5% |
| The same at 30 times instead of 12 | 91% | |
| With riders: beside the owner only; both | 85%, 87%. On seed 3: 78%, 86% | `harbor`, 12 crews: 13.2 with and without the first; 14.6 to 14.7 with both, on a later build |

Both were kept, because one map that stays behind costs ten points. `jumps` is too noisy to show less than a point: runs of
nearly the same code lay between 32.4 and 34.9.

The thresholds were then raised, and outdated copies left out, because `patrol` had gone from 33.6 to 34.5 (12 crews, 900 s). That brought it back to 33.6, and
`leavers` on seed 2 from 88% to 86%. But `patrol` was 34.3 with no such claims at all, so this may be noise. `edits` was 27.6 before all the changes in this
section and the next, and 28.1 to 28.8 in four variants after them; no one change explained that. `opaque` stayed at 19.7, and `waypoint` went from 22.5 to 22.9.

A later attempt on 24 crews and three seeds, where 84% were answered, found nothing better. Six times the claim within a group gave 77%, because twice a map
stayed behind while others spread; with lower thresholds as well 80%, and with a higher claim on the way out 78%. A fifth of the claim within a group gave 82%, and four times that between groups 84%.
The maps already outrank all other fetching, so a higher claim only reorders them among themselves.

**What the air allows.** In the full scenario the air carries 7.3 channels. One lossless broadcast for each of 39 crews is 50 s of all of
it, so 99% needs a flawless relay that starts with the first read. With a hop between crews, a broadcast within each and a quarter lost, it is 130 s, which gives about 94%.
On seed 1, without shrunk counts or the raised thresholds, nine maps got out, the last reached the far corner 150 s after scoring began, and 69% of the reads were answered. The way
out passes a map every 3.5 s, and the maps that are already out compete with it. The other reads pay:
on 12 crews their miss rose by about 2 points, and miss in all fell from 24.6 to 21.9.

## Full caches

On `shift` groups were worth half a point. A static optimum for one harbor crew with true rates and 46 MB a member shows what
they could be worth, if every steward already held its share:

| Stewards hold items up to | Miss | Air for reads that a member answers |
| --- | --- | --- |
| nothing | 11.4 | 0 |
| 25 KB | 9.0 | 27 KB/s |
| 40 KB | 7.8 | 55 KB/s |
| 100 KB | 5.1 | 195 KB/s |

A crew's whole share of the air is 70 KB/s, losses included, and it must also pay for every change of block and for filling the stewards. And devices without
groups hold different things by chance: they got as many reads over the air as groups did (1.4% against 1.3%).

The first proxy was `shift --crews 12 --budget 25MB --seconds 2800`. Of its 13.0 points, 5.5 were items that nobody in the island had, 3.3
were further off in it, and 4.2 were on a neighbour. The true limit is air, not the estimate ([demand.md](demand.md#trading-popularity)).

| Change, each on top of the last unless it says otherwise | Miss |
| --- | --- |
| none; `ungrouped` | 13.03; 13.39 |
| A fetch counts only what it adds to the copy that it evicts | 12.81 |
| Stewards only for items up to 50 or 60 KB, weighted by size, on whom the others rely | 12.72 |
| Stewards fetch their share ahead (not kept) | 12.69 |
| A read pulls from the steward without a seek (not kept; inventories now do this) | 12.65 |
| Shorter horizons, and a waiting read forces no copy in | 12.56 |
| Also stewards for large items, and twice the weight on long-run popularity (not kept) | 12.92 |
| What was kept, with [shrunk counts](demand.md#chance-in-quiet-folders) | 12.52 |

With riders, on `shift --crews 8 --budget 16MB --seconds 2000 --measure-from 1200`: 16.0 before, 15.1 after, and 15.7 for `ungrouped`, which gains
too. Choosing the steward among the members whose inventory has the item gave 15.0, so the plain hash stayed.

A copy that was stored only for a waiting read became the lowest, and then any overheard item outranked it. Not storing it, and remembering
evictions for 4 to 8 minutes instead of 2 to 4, took `storms` on 12 crews from 26.6 to 26.0 and its `refetched` from 3.5% to 1.4%; the proxy's fell from 15% to 5%.
Part of that fall is only in the count: bytes that answer a read and are not stored are not counted as fetched. This holds for every policy.

### A library in the group

Sixteen caches hold 800 MB, but after 5,400 s of `shift` a crew had only 102 MB of different items. So a steward now keeps an item of any size
by its popularity in the district, times the other members. On `shift` with 12 crews, 4,000 s, scored from 2,800 s:

| Seeds 1, 2, 3 | Miss |
| --- | --- |
| `ungrouped` | 9.70 |
| Stewards for small items only | 9.40 (half a point of it [one outdated map](finding-holders.md#news-that-outruns-its-body)), 7.68, 7.46 |
| And the library (kept) | 8.76, 7.61, 7.45 |
| The library, and no member relies on a steward | 8.70 (at half the weight), 7.58, 7.34; but `storms` 24.3 against 24.0 |
| The library alone; that at 2.5 times the weight with stewards | 7.63, 7.18; 7.60, 7.27 (seeds 2, 3) |

In the longer run, with 0.4 to 1.2 of that weight, the different items rose only to 115 to 119 MB. **That is why groups cannot earn 3 points here.** A crew takes in about
8 MB of new items at each rally, whoever stores them, and loses little of it even without a plan, since its members evict different things by chance.

## The rival's lead on `waypoint`

In the full `waypoint`, `dcg-stable` misses 0.3 to 0.4 less than Cairn. Groups there have few members, so we guessed that a fetch, which is
credited with the members' reads, claims too little beside a refresh or a waiting read. Rows are 24 crews, 900 s, scored from 500 s, on seed 1.

| Miss; `refreshed` | 50 MB | 25 MB |
| --- | --- | --- |
| Cairn | 31.18; 96.3 | 31.97; 96.3 |
| `dcg-stable` | 32.19; 86.2 | 32.94; 86.6 |
| `ungrouped` | | 31.93; 96.6 |
| Count at least 4 members; 6 | 6: 31.20; 92.8 | 4: 31.69; 93.1 |
| At least 12, and a refresh is worth 15 reads | 31.55; 94.5 | |
| No discount on a fetch into a full cache | | 32.09; 95.6 |
| 40% of the rate from popularity, instead of 15% | | 32.01; 96.4 |

None was kept: the one gain is near the noise, and costs 3 points of `refreshed`. **The proxy does not show the gap at all**, nor does one of 15 crews (24.4 against 25.7).
The full run on seed 1 gave 32.64; 91.4 against 32.25; 79.4. Minute by minute, Cairn is level or up to 0.7 ahead until the 15th, and then falls behind, to 0.9 in the 30th.
So the cause grows with time, and a proxy must be long. We did not find it. One untested guess is that more copies need more refreshes, which the rival mostly skips when they are far.

## Wrong guesses

- We expected a crew to gain by spreading its own items inside while the air is free, so that any member could hand them over at a rally. Over four seeds it gave 15.5 against 15.4.
- We expected rare items to deserve more. Twice the worth for one that at most two neighbours hold gave 15.9 and 17.9, and four times 16.3 and 18.0, against 15.9 and 17.6.
- We expected the last hop inside a group to be wasted at a rally, since the group can make it later. The reads missed in
  the meantime cost as much as the air saved.
- We expected items that everybody reads to deserve more, since they spread onwards. They arrive by overhearing anyway. A
  crew's own block does not.
- We expected a better estimate of demand to set Cairn well apart from `lfu`. A miss is itself a sample drawn in proportion
  to demand, so on the same transport fetching on demand is a strong rival.

## Churn in full caches

Once caches were full, 8 to 19% of the bytes fetched had been evicted in the last five minutes, because ranks waver. On
`small`, seed 2: as it was, 5.0% refetched and miss 8.16; asking three times the rank of a copy evicted lately, 2.6% and 8.00;
also raising the margin for any newcomer from 1.2 to 1.7, 1.9% and 7.97. The last was kept.

That was a cure for the symptom, and `storms` still refetched 5.6%. Raising the margin for a return further worked there and hurt where demand really moves.
The cause was elsewhere: a newcomer was measured against the one lowest copy, which was mostly some scrap that had filled a gap. So nearly anything got in,
evicted better copies for the rest of its room, and they came back the same way.

| `refetched` and miss | `storms`, 15 crews | `jumps`, 12 crews, 12 MB, two seeds | `shift`, 12 crews, 25 MB, two seeds |
| --- | --- | --- | --- |
| As it was | 8.8%, 24.1 | 8.6%, 31.2 | 4.9%, 12.66 |
| A return needs 20 times the rank | 1.8%, 24.2 | 2.6%, 32.4 | |
| No return for 4 to 8 minutes | 0.9%, 24.1 | 0.8%, 33.6 | |
| Measure against the best of the lowest 200 KB | 0.5%, 24.0 | 5.2%, 31.9 | 3.1%, 12.75 |
| And a scrap must beat that too | 0.7%, 23.9 | 4.8%, 31.5 | 3.5%, 12.70 |
| And a margin of 1.2 again (kept) | 0.8%, 23.8 | 5.1%, 31.3 | 3.7%, 12.52 |
