# Routes for far reads, and new items at once

## The problem

Each relay waited for the whole body, so 200 KB took 10 s over eight hops. Among many relays the item also crept, since each hop was chosen for its price ([335](bugs/335-far-read-after-rejoin.md)).
A new item that nobody had asked for waited at each hop for the next ranking of wishes, and then for the next list.

## Far reads

Seconds, in virtual time, on one seed. *Row* is the median of 15 reads of 200 KB over eight hops of 100 m. *Strip* is the median and the slowest of 7 reads of 150 KB along 1 km of 240 devices. A new draw moves the row by about 0.4, and the strip by 1.5.

| Change, each on top of those kept | Row | Strip | Kept |
| --- | --- | --- | --- |
| none | 10.5 | 19.6, 24.3 | |
| the shortest way is addressed, and only the addressee relays, piece by piece | 6.8 | 8.7, 14.2 | yes |
| receipts: a relay resends what was lost, and stops when the next has enough | 6.1 | | yes |
| the first hop keeps to a half, 0.38, a third, 0.3 of the air | 5.8, 5.6, 5.6, 5.9 | | a third |
| no sending backwards; a relay never passes for the reader | 5.5 | 6.9, 9.2 | yes |
| a member's word that its group has the item leaves a route's wants alone | | 7.8, 16.6 | yes |
| any holder helps a relay whose link has faded; links near the edge of range count half more | | 9.0, 11.1 | the first |
| such links count 2.5 times | 6.0 | 9.1, 12.6 | no: few relays tell their wants, so there is little choice |
| the first hop sends a tick's worth at a time | 5.7 to 5.9; without fading 4.4, from 5.1 | | yes, on routes of over three hops. Three hops took 3.9 with it, and 3.4 without |

**The limit.** Three hops share the air, which is 3.1 s for 151 pieces with no loss. The want takes 0.35 s more to get there. Links of 100 m fade: the traces have 155 to 270 frames a hop, and 560 to 650 on the worst three neighbouring hops, which is 3.6 to 4.2 s.
So this row cannot be crossed in under about 4.2 to 4.8 s. The rest is carrier sense, which fills two thirds of the air along a chain, and second rounds for the last pieces.

Relays that mixed new sums would need no receipts. But each piece would have to carry 151 weights, a ninth of its size.

On busy air a read of 5 s gets no route, and its wants are weighed as before.

## New items

On idle air a device now asks for a version of the last 10 s with its notice, and says at once when it has it. Seconds from the write until all hold 100 KB; 15 items in virtual time, with no fading:

| | Limit | Before: median, slowest | After |
| --- | --- | --- | --- |
| ten devices together | 0.46 | 0.66, 7.2 | 0.70, 0.96 |
| four hops | 1.9, one after another | 7.2, 12.0 | 2.42, 3.08 |

The trace also showed a backup waiting 0.4 s to ask for a write's last pieces, whenever it lacked some. It now asks at once.

## Wrong guesses

- That stalls in the middle of a route were faults of the turn. Most were fades, with 40% lost.
- That a stalled relay could not get its want told. It was told seven times, and the holders beside it kept to the rule that only the addressee relays.
