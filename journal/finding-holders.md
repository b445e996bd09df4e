# Finding holders

Figures are as in [air.md](air.md). `waypoint` rows are cut to 24 crews and 900 s.

## The problem

A fifth of 3,000 reads a second miss. A flood for each would take all the air, and the model that set our hopes knew
holders and routes for free.

## Options

| Design | Cost, on paper | Verdict |
| --- | --- | --- |
| Each group floods a filter of what it holds | 6% of the air, and useless where there are no groups | not built |
| Each device tells its neighbours what it holds | measured at 1 to 2% of the air | added for [riders](air.md#using-the-listeners-who-have-it), and names holders one hop away |
| Spread wants, and let any holder answer with the body | holders in several directions all send 50 KB over several hops | not built |
| Seek, answer, pull; seeks ride in other frames and go as far as their worth pays for | measured at 5 to 8% of the air | chosen |

Beacons already list the items read, so we added one bit: whether the reader holds the item. That names holders for free.

## What we tried

| Change | Result |
| --- | --- |
| Skip wishes that were sought in vain, and seek three times as many | full `harbor`, 1,400 s: 23.0 to 22.7. The first list was clogged by items that nobody in the island had |
| That, with the next two rows and shorter silences, together | 20.6 to 18.8 |
| Try links down to 25% delivery between groups | 18.9 to 18.8 |
| Give a waiting read's seek its own frame only when it stands a chance | requests fell from 6.4% to 3.7% of the air; miss 23.0 to 22.9 |
| A relay pulls whatever the price | `waypoint` 40.0 to 39.3 |
| Pass on three times as many seeks, and value relayed pulls higher | `waypoint` 38.9 to 37.9; nothing on `harbor`. Four times more again: 38.4 |
| A member's pull stands for the whole group | full `harbor`: 20.0 without it, 19.6 to 20.0 in eight variants with it |
| Count each hop three times | `waypoint` 40.0 to 41.4 |
| Value far items by everyone around, squared | `waypoint` 40.2 to 45.5 |
| Treat all good neighbours as a group where groups are small | `waypoint` 40.0 to 40.0 |
| Keep a fetch alive for 25 s instead of 8 | 19.0 to 19.1 |
| Forget trails after 8 s instead of 20 | `waypoint` 38.1 to 38.9 |

With inventories, on `harbor` with 15 crews and `waypoint` with 12:

| Change | `harbor` | `waypoint` |
| --- | --- | --- |
| Riders only | 15.6 | 28.0 |
| Pull from a neighbour whose inventory lists the item | 15.2 | 27.6 |
| Also answer seeks from inventories, and seek ahead only what is worth passing on | 15.3 | 26.9 |
| Also start 35 seeks a second in one place instead of 90, and count members who hold an item from inventories | 15.1 | 27.0 |

The count of members gained nothing alone, and was not kept. Nor did pulling from the holder that most lacking neighbours hear, together with
a lower worth for what a member holds (15.4 and 27.3, with and without).

## News that outruns its body

Two of eight runs of `shift` stood 0.5 and 0.9 points above the rest. In one, a single item made all the difference: a crew at the edge of the others'
range heard of a new version of the hottest map, retired its copies, and missed for six minutes in all. A notice needs one lucky frame.
A delta needed four: seek, answer, pull and piece. In `edits` such misses were 1.4 to 2.8 points.

Ignoring news from poor links would hide the loss, and was not tried: a device that has heard that a hazard map is outdated must not serve it as current.

Rows are `edits` with 12 crews, 1,300 s, scored from 400 s, as means of four seeds.

| A seek for deltas over a poor link is answered with the deltas | Miss | Of that, outdated copies | `refreshed` |
| --- | --- | --- | --- |
| never | 24.39 | 1.44 | 95.2 |
| if they are worth 30 reads (kept) | 24.18 | 1.05 | 94.5 |
| also over middling links, and hot items are sought every second | 24.25 | 1.09 | 94.5 |
| only by a device with no good link to another group | 24.24 | 1.24 | 95.1 |
| that, and hot items are sought every second | 24.13 | 1.29 | 95.1 |

With no threshold, `waypoint` gained 0.35 on two seeds, but at a rally, where poor links abound, `refreshed` fell by 2.5.

## Idle air that was not idle

In the full `patrol`, requests took 26% of the airtime. Six frames in ten were seeks, sent while the price was 0: a crew on its own misses 40 reads a second, and
since the air seemed free each was repeated and passed on by every member. We had taken that to cost nothing. It costs battery, and it takes the air just when another crew drives by.

| Means of two seeds, 900 s | `patrol`, 16 crews: miss; requests' share | `harbor`, 15 crews: the same |
| --- | --- | --- |
| As it was | 38.0; 21% | 19.6; 6.8% |
| The air is not free while neighbours start 6 hurried seeks a second | 37.3; 6.9% | 19.5; 3.8% |
| The same at 2 a second | 37.1; 6.7% | 19.4; 3.6% |
| At 6, and then only a read that a member can answer is hurried at all (kept) | 36.8; 6.8% | 19.5; 4.0% |
| That at 2 a second, and no read is hurried twice | 38.0; 6.0% | 19.4; 3.6% |

## What failed

An owner that had lost 1,100 items filled the table of fetches with them, and every read that needed the radio was then refused in
silence. Such fetches now take turns in three quarters of the table.

On an idle chain, one read in about twenty took 25 s or more. A relay would not pass the seek on, because its neighbour's
list of links said that everyone was covered. Where the air is free, a repeated seek is now passed on regardless.

## What limits it now

On `waypoint` a device has about 8 listeners with different histories, and with riders a piece ends up in 4.4 caches. Two fifths of the
misses are items of the reader's own block that nobody within 300 m holds. We expected a sender who knew its listeners' needs to do better than
pulls. It [did not](air.md#using-the-listeners-who-have-it).

## Reads over a dozen hops

The story of three islands failed: a read of 23 KB did not cross two bridges in 30 s. We first tried six variants on that one story, and kept the one that
passed best. It was mostly luck: on three other seeds the story failed once, and once passed by 2 s.

So we measured far reads by themselves. Each is of 3 to 90 KB, crosses 11 to 20 hops of idle air, and waits 30 s.

| Shape | Devices | Missed, before | After | Median, s | Nine in ten, s |
| --- | --- | --- | --- | --- | --- |
| a chain, 100 m apart | 17 | 4 of 120 | 0 of 180 | 9.3 to 5.4 | 25 to 9.6 |
| a chain, 115 m apart | 14 | 117 of 120 | 15 of 180 | to 16.5 | to 29 |
| a grid, 85 m apart | 84 | 7 of 120 | 0 of 180 | 8.0 to 4.8 | 26 to 9.3 |
| a scattered band | 120 | 29 of 120 | 0 of 180 | 14.3 to 6.4 | to 12 |
| twelve crews in a row, 110 m apart | 144 | 20 of 120 | 0 of 180 | 11.6 to 5.4 | to 10.5 |
| the story's islands | 602 | 9 of 48 | 0 of 48 | 19.3 to 6.0 | to 12.6 |

The first runs were under `lru`, which stores all that it relays, and so flatter the old code. Traces showed these causes:

| Cause | Cure |
| --- | --- |
| A lost pull was repeated only after the time that the whole version needed, up to 4 s | The next hop's own pull or answer confirms it. Until then it is repeated every 0.2 s |
| Links fade for 4 s. A relay gave up after 1.5 s, and its refusal tore down the whole way | It asks its neighbours for a detour after 0.4 s, and gives up after 3 s |
| Devices beside a torn way kept offering it, and each offer renewed the others'. Pulls went round in loops for 20 s | An answer carries the age of its evidence. A device takes no answer that could stem from its own |
| Seeks that came round again turned the askers, and so the answers, the wrong way | For 2.8 s a seek that has come further than the last is not taken up. A passed-on seek no longer wipes a trail |
| On a chain, a seek and its answer needed 28 frames in a row | With four neighbours or fewer, each is sent up to three times |
| Relays did not store an item that nobody near had read, so each new way began at the first holder again | They keep it in free room if a read waits |
| A relay that asked for deltas and got the whole version kept asking | Any arrival ends the want |

| On the way there; each row adds to the last kept | Missed of 120, then of 180: band; crews | Kept |
| --- | --- | --- |
| confirmed pulls, and 6 s of patience | 10; 1 | yes, at 3 s |
| remember a second next hop | 13; 2 | no: the better ones had seldom spoken |
| a round number in seeks, which wipes old trails after a failure | 6; 0, against 13; 4 | no: ages do the same for fetches that no read waits for |
| a pull under way moves only to a way three hops cheaper | 3; 0 | yes |
| ask for a detour | 1; 0, and nine in ten within 13 s instead of 20 | yes |
| keep pulling over a link that has become too poor | the same | no |
| with ages: answer from evidence of 4 s instead of 8 | chain: 10 of 120 instead of 0 | no |
| repeat seeks among any number of neighbours | no gain, and a hopeless read took too many frames | no |

**Wrong guess.** We blamed the circling seeks, and they were the least of it. The shapes alone also misled us: with round numbers they all passed, while the story
still failed on two seeds of four. There, dozens of devices wish for the item before the read begins, and their loops were already in place.

The whole story, on seven seeds, then answered all 40 reads that had to travel. The slowest took 21 s, for 111 KB, and the others at most 15.
`harbor` (15 crews, 1,300 s, seeds 1 to 3) went from 15.54, 17.14 and 14.02 to 15.77, 17.25 and 13.99, and `waypoint` (24 crews, 900 s) from 31.41 to 31.18. Both are about the noise.

On busy air none of the quick repeats apply. We did not measure far reads there.
