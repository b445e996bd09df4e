# Stocking at camp

## The problem

A shift that starts from empty caches misses 18% in its minutes 4 to 11. A rig that filled the disks beforehand missed 3.4 to 7. But at camp radios are off and power is cut, so a device had no group and no counts, and a base filled all devices with the same small items.

## The design

Camp has no ranking of its own. Package `cache/camp` gives the policy the two things that the radio would, members and popularity, and `cache.Stock` fetches by the policy's rank of a copy. So nothing that is stocked is evicted for a difference of opinion when the shift begins.

| Question | Choice | Rejected, without a run |
| --- | --- | --- |
| Who is the crew? | the named one; else the members for most of the last 300 s of work; else up to 20 who stand together, as the base finds | the last group seen, which at camp is the device alone or a whole tent. Each device's nearest, since views that differ leave holes in the library |
| How are counts pooled? | a running mean of log(1 + reads) | a sum, in which one crew's block or one device's flood outweighs what all read |
| How are they handed back? | as a lent part of each count, which is replaced and never reported | adding them, which would count them again every night |
| What is known before any read? | the crew's ground: the median place of its own items, and their spread | |
| Where is it kept? | notes in the log, about 4 bytes an item, every 10 minutes | a new file, which needs its own crash rules |

## The ground

This is a static count on one full district (seed 7201): the share of a crew's reads that 28 MB of stock answers on the device. The gain and reach were chosen on it, so the figures flatter them. The product has 12 and 2.

| Gain in the middle | Reach 1 | 1.5 | 2 | 3 |
| --- | --- | --- | --- | --- |
| 0: the smallest items | 46% | | | |
| 4 | 54 | 58 | 59 | 58 |
| 8 | 58 | 62 | 63 | 60 |
| 20 | 61 | 65 | 65 | 63 |

## First shift

640 devices with `--packs 4.4`. **No run was played to its end:** each was stopped by a time limit, so the checker has judged none. The figures are samples of the progress lines, one seed each. The shift begins at second 600, and 860 to 1,240 is scored.

| Miss, % | at 615 to 625 s | 750 to 760 | 900 | 960 | 1,000 to 1,015 | 1,137 |
| --- | --- | --- | --- | --- | --- | --- |
| All parts, and the library's floor (seed 7402) | 18.5 | 4.5 | 5.0 | 6.0 | 6.9 | 4.3 |
| The same without the ground | 29.0 | 5.7 | 5.1 | 7.2 | 10.5 | |

The first row's eleven samples from 873 to 1,137 s have a mean of 6.0, against a target of 5. The ground saves a third of the first minute's misses. It gains nothing once a crew has learned its block, and gains again when crews change blocks.

Three earlier runs (seed 7401) had bug 1870, and missed 7 to 9%, 11 to 13% and 11 to 13% from second 880 on. Their output was not labelled. The best was probably that with the ground, and the other two those with and without a crew. I had taken the wishes for a good enough order, and a small rig (4 crews: 7.8% before, 7.4% after) should have told me that they were not.

## Second shift

This was played only on 8 crews with a budget of 12 MB, one seed (7301), and before the library's floor. All three runs start from the same disks, saved after 1,500 s. None broke a promise.

| | Miss, % | MB over the LAN |
| --- | --- | --- |
| No crew, counts, pool or ground | 4.98 | 898 |
| Crew, own counts and ground | 3.89 | 376 |
| And the pool | 3.95 | 549 |

The pool gains nothing here. Among 8 crews each device has overheard much of what the pool knows. It stays because it is all that a fresh device can learn from, which a story shows. The target of 2.2% is far off on this rig, and 2.3 points of the miss had no copy in the island.

## Not measured

The crew, the own counts and the ground were not priced apart in a second shift, nor the crew alone in a first. The pool's weight of 3 is a guess. A full `second-shift` has not been played.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### At camp

A device that finds a base with `--lan` is stocked with no command, also with its radio off. It gets its share of its crew's library, which is one copy of every item, and then what is read most.

- **Its crew** is the named one, or else the group that it has worked with for most of the last minutes. If it has neither, the base takes up to 20 devices that stand together for a crew. So name a new crew if its devices lie on a rack with others.
- **What is read most** comes from the counts of reads that each device remembers, and that the base pools and hands back. Items count for more if they lie around those that the crew has written, which is all that is known before the first shift.
- **All this is a hint.** It is written every ten minutes, on arriving at camp and when the node is stopped. If it is lost, more reads miss for a while. Counts fade within hours, except at camp or while the device is off.
