# A device that holds everything says so in three bytes

`TestADeviceRestartsEveryFewSecondsAndFloodsNobody` allows 1% of the channel. With `-first 4` and `5`, frames filled 1.09% and 1.04%.
At 4799939e the seeds 1 to 12 gave 0.89% to 0.98%.

## Where the air went

These are kB in the story's three minutes on seed 4, counted where frames are sealed. The limit is 450.

| Messages | 4799939e | 9dffa6c9 | Now |
|---|---|---|---|
| Inventories | 107 | 110 | 17 |
| Audits | 54 | 70 | 59 |
| Handshakes for thirds abroad | 0 | 51 | 45 |
| Greetings and states | 61 | 62 | 63 |
| Lookups, and summaries of displaced versions | 0 | 0 | 0 |
| The rest of the beacons, headers and proofs | 190 | 196 | 195 |

The first guesses were wrong: lookups at a start, greeting again, summaries and group inventories add next to nothing.
The story's row of 16 devices forms two or three groups. On the seeds 4 and 5, some devices change group after the restarts begin.
A third abroad then becomes a mate, and owners rightly pin another. 4799939e has such a round of handshakes too, on seed 2.

The steady waste was in the inventories. Every device holds all 320 items, and listed most of them in every beacon.

## Options

| Option | Share of the channel, seeds 1 to 12 |
|---|---|
| No change | 0.88% to 1.09% |
| A wholly held page goes without its list | 0.78% to 0.93% |
| **That, and a calm beacon says so of all pages at once** | 0.69% to 0.84% |
| Fewer pages in a calm beacon | Not built. A restarted neighbour would learn later what is held |
| Fewer audits or thirds abroad | Not built. Both guard saved versions |

One page still follows the mark, so a neighbour whose catalog differs learns the pages that agree within 16 beacons. In this story
that took two. Catalogs of up to 128 entries, and pages too large to list, go as before. Runs of `small` (seeds 3 and 4, 420 s) send the same bodies and wants as before. `harbor` was not played.
