# The rest of `region`'s miss

[region-limit.md](region-limit.md) has the limit. All figures here are of single runs in virtual time. Runs differ by about half a point.

## The rigs

Each is the site of 25 crews, cut with its vans and the base from `region --crews 313 --seconds 900 --seed 8801`.

| Rig | Has besides |
| --- | --- |
| Alone | nothing |
| Far | the far reads of the largest site, 87 a second. Their items are on one linked device for each site. A flood then takes the share of the air that it would there, and questions four times their share |
| Large | those, and the names and writes of 84 more crews of its own site, on linked devices |

Alone, a91369f5 missed 13.9% from 300 s on, with no doubt. It took half an hour of processor time, so most trials played only the first rally. Their figures are the miss of own items from 30 to 60 s, and from 60 to 90 s.

## Where it went

| Points of the 13.9 | Notes | Larger items |
| --- | --- | --- |
| The crew's own block | 1.4 | 1.8 |
| Other blocks, among the site's thousand most read | 1.4 | 1.3 |
| Other blocks, the rest | 5.8 | 2.3 |

Nine misses in ten are of an item that no neighbour is known to have. So it is what a crew takes in at a rally that counts. There the air had as many frames of control as of bodies.

| Oracles, on top of the first change below | 30 to 60 s | 60 to 90 s |
| --- | --- | --- |
| None | 38.0 | 29.3 |
| True demand, without that change; against 40.6 and 31.9 | 36.9 | 28.6 |
| Neighbours' true holdings | 36.5 | 27.9 |
| Control takes no air | 33.4 | 25.8 |
| All three | 29.1 | 21.5 |

## What each change gains

| Rig | Change | 30 to 60 s | 60 to 90 s |
| --- | --- | --- | --- |
| Alone | a91369f5 | 40.6 | 31.9 |
| | [Word of a note waits for a list](bugs/3600-words-of-notes-take-the-allowance.md) | 38.0 | 29.3 |
| | And [all changes of holdings are told](bugs/3601-inventory-tells-32-changes.md), with the first of the dead ends | 36.9 | 27.9 |
| Far | Both of those | 71.2 | 56.9 |
| | And [far names have a share](bugs/3602-far-names-flood-a-site.md), of 5.5 a second | 39.0 | 30.9 |
| | Of 1.7 a second (chosen), in its first form | 40.4 | 30.2 |
| Large | The same | 41.1 | 31.0 |

From 300 to 480 s, which has the peak, the far rig then missed 16.1% of its own items, and 80 to 87% of the far ones.
`harbor --crews 12 --seconds 900 --seed 9411` missed 19.3% before the first two changes and 18.8 after. The third acts only with home sites.

## The largest site, whole

The small rigs never fell into doubt, and so hid a leak in the share of far names. A run of 5,009 processes did fall, from 120 s on. So we played the site of 109 crews by itself, with its own far reads. That takes 17 GB, and about 15 s of processor time a second.

| % of own reads, by the end of each 30 s | 60 s | 90 | 120 | 150 | 180 |
| --- | --- | --- | --- | --- | --- |
| Miss, with the share in its first form | 46.3 | 37.0 | 31.8 | 33.0 | |
| Of it, `catching-up` | 0.5 | 0 | 2.7 | 5.7 | |
| Miss, with the share as it is now | 46.1 | 36.8 | 30.5 | 28.4 | 30.2 |
| Of it, `catching-up` | 0.4 | 0 | 0.5 | 0.5 | **4.9** |

The crews' catalogs then differed by at most 130 names, for thousands among the processes. So the doubt that came after 150 s has another cause. Neither run reached the scored time.
We traced a third run, which also had a filter for far names. It refused 1 to 5% from 120 s on. Four fifths of that came from claims that were made in one island, and had crossed the base to the same site's others. One of them stood for 45 s, and was three quarters of those.

## Dead ends

| Tried | Result |
| --- | --- |
| A waiting want that is passed on gets no frame of its own on busy air | 8,000 fewer frames in 30 s, and the same miss |
| No word of a note in the lists either; a sender is taken to hold what it sends | the same |
| Riders on notes of one piece | the same |
| 2,000 wishes for 600; 250 bytes for arranging a transfer, not 700 | within 0.4 |
| A member's copy of a note counts for 15 or 30 s of reads, not 120 | the same |
| For 240 or 300 s | a point better by itself, and nothing once all changes of holdings are told |
| Each item's first read counts a tenth, and the rest goes to its folder's unread items, as suits a power law | 0.3 better in the replay, and from nothing to 0.9 in the rigs. It would move every workload, so it was left |
| A lower prior alone | 1 to 3 points worse in the replay |
| Learning the blend from members' reads too | the same in the replay |

Our first guess was that control grew with a site's names and writes. The large rig shows under a point of that.

## Built, and not chosen: guided reads of a site's own notes

On busy air a search ends at the neighbours. [guided-home-reads.patch](guided-home-reads.patch), which applies to 0b46269b, guides such a read as [a far one](far-reads.md) is. Any hop's neighbours may have the note, and so may the base.

| The far rig, by the end of each 30 s | 60 s | 90 | 120 | 150 | 180 |
| --- | --- | --- | --- | --- | --- |
| Without | 40.4 | 30.2 | 24.3 | 20.9 | 18.7 |
| Towards the link | 35.8 | 27.0 | 23.2 | 19.8 | 18.2 |
| Towards the owner, unless the link is over two hops nearer (the patch) | **33.4** | | | | |

**This is the best lead.** But a read took about 15 frames, and all of them a sixth of the air, so the gain shrank as less was fetched ahead. The first rally also flatters the way to the owner, whose place is then fresh.
No run reached the scored time, and it adds wants to the base and the air while the full size still falls into doubt. Its story passes only narrowly, and was played only towards the link.

## What stands in the way

- **The air at a rally.** A crew took in 0.9 MB in 30 s, and the model's 1.6. A note of under 1,000 bytes is nearly half commit, of which 170 bytes could be known to its hearer. Leaving them out would save about a tenth of the air, and needs a new encoding.
- **Demand.** Three points are reads that nobody in earshot has made before.
- **Far reads** need a copy that is no news at its reader's site. Until then a name pays only if it is read again, and about 85% miss at the largest site's rate.
- A base asks every van that has heard of an owner, and each within five hops seeks the item. Asking the nearest alone was not tried.
