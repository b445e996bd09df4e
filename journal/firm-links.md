# A write takes a firm link

## The problem

`waypoint` saved 97% of writes in 5 s, and the target is 99. [An earlier trace](slowest-requests.md#late-writes-in-waypoint) had blamed the time that it takes to give up a silent backup.
A trace of every message, with distances, showed why backups fell silent. In the seven slowest of the first 331 writes, the owner had 6 to 28 neighbours, and six times it sent to one that stood 95 to 125 m away.
All links above 0.7 ranked alike, and among them it took the old backup, a member or the least burdened. In a crew those stand close. Among strangers they are often at the edge, where a fade or a hidden sender silences a link for seconds.

## What was built

`waypoint --crews 20 --write-rate 2 --seconds 420 --measure-from 120 --seed 1`, which has twice the usual writes a device. It scores 616 writes, so one is 0.16 points. Times are of all placements, about 870.

| Each on top of the last | Saved in 5 s | Took over 3 s | Refused | Miss | `refreshed` |
| --- | --- | --- | --- | --- | --- |
| before | 97.7 | 35 | 5 | 42.7 | 97.7 |
| a write that a client waits for takes a shaky link last; its second round has spare pieces | 98.9 | 18 | 3 | 42.9 | 96.8 |
| its repeats slow to 0.32 s with age, not 0.7, so a silent backup is also given up sooner | 99.2 | 11 | 3 | 43.1 | 96.6 |
| it is refused only behind more than two other owners, not one | 99.7 | 8 | 1 | 43.1 | 96.7 |

A link is *shaky* if it is longer than 0.7 of the measured reach and loses over 5%. Without positions, it is so if it is a tenth worse than the closest links.
An edit stays with a shaky backup only if no link is firm, or its whole body would take over a second.

Miss and `refreshed` got worse there. The guess was that edits now went whole, so seed 2 also tried leaving every edit with its backup while that link is above 0.7:

| Seed 2, 535 writes | Saved in 5 s | Took over 3 s | Miss | `refreshed` |
| --- | --- | --- | --- | --- |
| before | 98.3 | 37 | 43.0 | 97.0 |
| **as built** | 100.0 | 15 | 42.4 | 98.2 |
| edits stay with their backups | 99.8 | 13 | 42.7 | 98.3 |

The guess was wrong: both figures moved as far the other way, and on seed 1 backups took 2.7 to 2.8% of the air before and after.

At full size and on a new seed, `waypoint --seconds 600 --measure-from 120 --seed 9301` saved all of 1,099 writes in 5 s at 050981d4, and broke no promise. That is a third of a whole run, and has no run before the change beside it.

## What is left

Of the slowest writes now, most have no firm link at all. The others lost their messages for seconds beside hidden senders, or sent 170 KB on a quarter of the channel. Stories of overload pass on six seeds, but `crowd` and `aftershock` were not played with the later refusal.
