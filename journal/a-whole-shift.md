# A whole shift, and a first one after camp

## The problem

`shift --packs 4.4` was to miss 2.0%, where 8756eff2 missed 3.9 on seed 9201. It had only ever been judged by [a proxy of eight crews](library.md), since a whole one is dear. It was played once, at 13be9fae on seed 9401, and took two hours and 12 core-hours on a busy machine.

## The result

**It missed 3.95%, so the target is missed, and no gain over the release is shown.** The release was not played on this seed. No promise broke.

| Minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 60 | 60 to 90 | 90 to 120 |
| --- | --- | --- | --- | --- | --- | --- |
| Miss, % | 22.5 | 8.3 | 5.8 | 4.7 | 4.5 | 3.9 |

| Points of the scored miss | This build | 8756eff2, seed 9201 |
| --- | --- | --- |
| No copy in the island | 1.5 | 1.9 |
| A copy beyond a neighbour | 1.1 | 1.0 |
| A copy on a neighbour | 1.2 | 0.9 |

Of those 3.95 points, 3.0 were refused as `channel-busy`, and 3.4 were items of 20 KB or more. A third of the air went to what was never read or never finished.
So the library fills a little more, and the air then cannot bring what a member has. That is what [a stocked shift](a-stocked-shift.md) showed too. A crew that begins empty takes in too little at its rallies to hold the district within two hours.

**What groups are worth.** The rivals at full size would have taken another 24 core-hours, so they were played on eight crews with a fifth of the budget, for the whole two hours. Cairn missed 3.8%, `ungrouped` 5.3 and `dcg-stable` 6.6, on one seed.

## After camp

`first-shift` is `harbor` of 640 s, with ten minutes at camp put before it. There all devices stand on one LAN with a base, with their radios off, and each loses power once. The last 380 s are scored, with `--packs 4.4`.

| Seed | Miss | Worst tenth | Four holders | Half of the misses are told within |
| --- | --- | --- | --- | --- |
| 29012, [earlier](camp-and-sites-price.md) | 4.99 | 9.1 | 99.4 | 4.9 s |
| 45011, at 1a2d0f05 | 4.53 | 7.6 | 99.2 | 4.9 s |

Both are under the target of 5. `second-shift` has still only been played on a rig.

## The late no

`memberMargin` is why such a miss is told late. Setting it to 0 was tried alone, but only from empty caches: `batteries --seed 33001` went from 25.5 to 24.9%, and [six crews of `edits`](many-writes.md) from 27.9 to 27.3, both within their noise.
It was left as it is, since it was chosen for stocked crews, and no pair of those was played. That pair is the next thing to try.
