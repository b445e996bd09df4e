# Reads of another site's items

All runs are in virtual time, one each, with the checker on. None broke a promise. **M** marks what was measured, and **E** arithmetic.

## The problem

In `region --crews 100 --seconds 180 --measure-from 60`, 91% of the reads of another site's items missed at the release, and 88% with [home sites](news-at-its-site.md). The target was half of that.
We traced every such read of seed 6401, and every want and body on the links.

| What became of a far read (M), % | Before | Now |
| --- | --- | --- |
| Served from the device, or by radio | 6.7 | 16.4 |
| Served over a link | 5.0 | 17.6 |
| No word of a van for 10 s | 23.9 | 23.7 |
| **A note, whose want never got to a van** | **47.5** | 19.5 |
| - of that, not worth its hops at the price | | 4.8 |
| - of that, its way had broken or was not known | | 14.4 |
| A note that the base and the owner's vans lacked | 3.3 | 8.2 |
| A note that came too late, or was in reach | 2.0 | 4.1 |
| Over 4 KB | 9.9 | 9.9 |
| `catching-up` | 1.9 | 0.5 |

So it was not the links, which were about a tenth full, nor the wait for the base's answer. On busy air a search ends at the neighbours: of the notes read beyond one hop from a van, under 2% came.

## The limit

From that scenario's movement, outages and reads (E):

| | |
| --- | --- |
| Far reads with no working van in the reader's island, by links of up to 150 m; of up to 130 m | **30%; 34%**. From 120 s on it is over half |
| With a van in the owner's island too, which matters while the base is empty | 52%; 47% |
| Their bytes: the 86% that are notes; the rest | 10 MB; 101 MB |
| The links, each way | 115 MB |
| The air of a note, with its wants and lost pieces (M) | about 12 ms a hop |
| The air that saves one read of a site's own items (M, from the runs of 40 crews below) | about 75 ms |

With air for nothing, the islands' reads would still miss unless a crew held the item, so about 28% would. The large bodies would take nearly all of the links, and 0.3 s of air a hop each. Without them about 37% is left.
But air is not for nothing: **a far note breaks even at about five hops,** counting both sites. Half of the release's miss could only be had by losing more reads of own items than are gained.

## The design

- **A guided read** (`exchange/guided.go`). Word of the base says how far its teller is from a link (`sites/way.go`). A want names its next hop, which waits for the item as for a read of its own. Beyond the link, a van seeks towards the owner's last place, or else the item's (`link.Toward`).
- **It must pay.** Its worth, shared among its hops, must beat the price.
- **The base's answer goes with each body**, so no hop and no overhearer has to ask. Whoever has an answer could always pass it on, so Converged rests on the same rules.
- **Up to four pieces go out of turn.** The turn took up to 1.6 s a hop beside a van.
- **Vans name what they come to hold** (`uplink/at_hand.go`), and the base fetches that first. It costs no air, and serves while that van's link is down.
- **On a link, the shortest awaited body goes first.** A map held up all notes for seconds.

## What each gains

`cairn lab scenario region --crews 40 --seconds 180 --seed 6402`, played with `--seconds 110 --measure-from 50`. We chose on this seed. Runs differ by about 0.3 in the first two columns.

| Miss, % (M) | All | Own | Far | Air of news; of wants, s |
| --- | --- | --- | --- | --- |
| 7df07213 | 26.9 | 23.7 | 87.0 | 13; 38 |
| First design: any holder may meet a guided want, each hop asks its own question, and repeats every 0.75 s. With the shortest first | 27.4 | 25.7 | 58.7 | 30; 64 |
| Only the named hop acts, the answer rides, a hop must be nearer than its teller, and twice the price | 26.1 | 24.2 | 62.8 | 13; 49 |
| And pieces out of turn, and the item's place | 26.4 | 24.7 | 57.6 | 13; 48 |
| **And what vans hold, at the price itself** | 26.3 | 24.9 | 53.0 | 13; 49 |
| And an oracle, not built: from 22 s on every device knows the 766 items that the other sites have read most | 26.2 | 24.9 | 50.0 | 14; 49 |

The parts of one row were not measured apart.

| `region --crews 100 --seconds 180 --measure-from 60` (M) | All | Own | Far | `catching-up` |
| --- | --- | --- | --- | --- |
| Seed 6401, 7df07213 | 29.8 | 26.6 | 88.3 | 1.35 |
| The same, with this and the fixes of [2090](bugs/2090-subject-that-comes-back-ripens-its-claim.md) and [2091](bugs/2091-claims-on-tellers-breed.md) | 28.7 | 26.7 | **66.0** | **0.10** |
| Seed 6412, which is new, with both. The earlier build was not played on it | 30.3 | 28.3 | 68.8 | 0.26 |
| Seed 6413, likewise | 30.3 | 28.4 | 65.5 | 0.25 |
| Seed 6401 in both builds, from 60 to 150 s, before the first run's doubt | 29.7; 29.5 | 26.5; 27.6 | 88.4; 64.3 | 0.17; 0.10 |

**The target of 45% is missed.** Own items pay about a point, and far reads gain a little more than that. From 60 to 90 s, while every crew has a van in its island, far reads miss 56% in place of 90.

## Wrong guesses

- **That vans should push the most read.** The top 450 KB would cover 30% of far reads (E). But guided reads already leave those items with all who overhear them, and even the oracle gained only 3 points. It may be worth more over a whole shift.
- **That more senders help.** A want that all could meet drew up to six transfers for each hop, from devices that had overheard the body but not each other.
- **That the feed's own way would do.** It follows the freshest beat, and wanders through a crew. A plain distance needs a guard: crews that had lost their van passed a want round in a ring, four times a second.
- **That the tellers of an owner's word lead to it.** That was in the first design. Places replaced it, with no run between the two alone.

## What is left

- A crew that has walked away from its van still tries for up to 15 s, until word of the base has stopped. Most broken ways are of that kind, but some have another way that the distances have yet to show.
- Without positions, a van finds for another site only what its neighbours hold, unless the air is spare.
- Sites without home sites have no word of a base, and so no guided reads.
- A base that has run for an hour lacks little. No run was that long, so these figures are of the worst case for it.
