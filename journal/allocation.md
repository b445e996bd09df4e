# What to hold and fetch

Figures are as in [air.md](air.md).

## The problem

Published schemes reallocate every copy on a schedule. Filling one cache takes four minutes of a channel, so that cannot be
paid for. Copies must move one at a time, each when it is worth the air.

## The design

A copy ranks by expected reads per byte, and each item's steward in the group ranks it higher. A fetch is worth the group's
expected reads over a horizon, less if members have the item already, and more if other groups keep missing it.

## What we tried

| Question | Options | Kept |
| --- | --- | --- |
| Fetch ahead of reads at all | full `harbor`, 1,200 s, first version: with, 25.4; without, 25.7 | yes. The gain grew once the wishes were no longer clogged ([finding-holders.md](finding-holders.md)) |
| Put off copies within the group until the air is quiet | horizon for a member's item, against 300 s for others: 100 s, 18.8; 30 s, 19.0. On `small`: 100 s, 9.6; 300 s, 9.4 | nearly no difference: 120 s against 160 |
| The horizon | `small`: 300 s, 9.6; 120 s, 9.4. `harbor`: 160 s, 18.1; 80 s, 17.9 | 160 s |
| Favour items that other groups read too | full `harbor`, 1,400 s: no, 23.0; three times, 23.7; nine times, 24.4 | no |
| Favour items that other groups *miss* and nobody near holds | `harbor` 17.9 to 17.6; `waypoint` 36.1 to 35.0 | yes |
| Divide a fetch's worth by the members who have the item | 18.8 with and without | kept, so that a wiped device does not claim the air of sixteen |
| The steward's weight | 16 crews, 20 MB: 0.15, 19.9; 0.5, 20.1; 1, 20.3 | 0.2 |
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

None was kept: none came near 99%, and the best cost more on `jumps` than it gained. Even with every map out, 2 MB for each
of 39 crews is about 100 s of all the air there is, and scoring starts when the crew has gone.

## Wrong guesses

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
