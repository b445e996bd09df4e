# 831. A device that had just started did not tell of a displaced version

**Fixed.** **Found** on real nodes, in 4799939e too. A device on an empty or an old disk was level after 1.5 s, and then served an item without `Cairn-Displaced` for 4 to 8 s, in 5 of 5 starts. `Cairn-Conflict` comes from the same notice.

**Cause.** Notices of displaced versions are no part of the catalog, so levelling did not wait for them. Neighbours that agree sum them up only every 16 s.

**A first fix** had neighbours sum up their notices when they were greeted, and reads wait for the shares that differed. It left these gaps:

- A device that heard an echo, but lost every summary, did not wait. A link drops a summary that is late.
- Listings, readiness, exports and status did not say that they were behind.
- The wait ended after 10 s though the neighbour was still there, and a read with a floor passed it after 2 s of silence.
- A device that was still waiting vouched for the next, and its echo silenced those who had the notices.
- The last page of a share stood for all its pages, and two shares passed for the same once in 32,768.

**Fix.** Every state has the sum of its sender's notices, by radio and by link, so nothing can vouch for a start without it. That takes 4 bytes, and none where no version is displaced.
The starting device is not level, and answers no read, until it has all that each such sum stands for or its sender has been silent for 18 s. It asks until then, and tells others that it is catching up.
As with the catalog, once it has all of one neighbour's it gives 3 s to those that may be out of reach.
A notice whose item has not come yet is put aside, and taken with the item's news. A share's sum has 31 bits.

| Other option | Against |
| --- | --- |
| Look up every item after a start | It takes air where nothing is displaced, and a link has no lookups. |
| Let only reads and listings wait (built first) | In a run of the black box, a device saved a write and then refused reads for 7 s, which breaks `needless-doubt`. We take this wait for the cause, but did not trace it. |
| Wait until the two sums are equal | They are not while a large catalog comes, so no read would be answered meanwhile. |

**Cost.** Writes wait too. On the black box's seed 1, with 46 starts, 18 of 592 writes got `catching-up`, and 6 of 591 when only reads waited. Each is one run, on a busy machine.

**Limit.** As for the catalog, a start waits at most 10 s for a neighbour that is itself catching up, [unless none is level](1449-start-behind-a-start.md).

**Tests.** `TestAStartIsBehindUntilItKnowsOfDisplacedVersions` passes on 20 seeds of 20. At 5e93438e three of its four cases fail on the first.
The end of `TestARepeatOnAWipedSpareIsInConflictWithAFindersLaterWrite` has 30 more starts.
