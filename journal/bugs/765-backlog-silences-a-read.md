# 765. A joining device refused a read that it had never asked for

**Fixed.** **Found** by `TestANewDeviceAnswersReadsWhileItsCatalogComes` with `-first 3` and `17`. A read ended `channel-busy` beside three holders, after 2 to 5 s of idle air.

**Cause.** A long backlog gives way to waiting reads, but still set the air's price to its own rank, which outlasts it by several periods.
While the air has a price, a want may not borrow from the allowance. At 400 kbit/s the earlier reads had left that 4 s in debt, so the want was never told.

**Fix.** Frames of a backlog that gives way do not count as having waited. Any other backlog keeps its price. No whole run has priced this.

| Option | Seeds with a read that ended `channel-busy`, at 20,000 items | At 25,000 |
| --- | --- | --- |
| Before | 2 of 24 | 3 of 24 |
| Leave such periods out of the price, as for unhurried placing | 0 of 24 | 1 of 24 |
| **Count them as free** | 0 of 36 | 0 of 36 |

**A second cause** showed with `-first 30`: the first read after the device got level ended `no-holder`. We had thought that two neighbours had answered its lookup, but those answers were for the read before.
A level device looks nothing up, and inventories come only with the next beacons. So no holder was known, the allowance was in debt, and the 0.9 s of an early no passed before anybody had been asked.

**Its fix.** On spare air, while a neighbour with a usable link has not told what it holds, a read gets no early no until its want has been told three times.
Going by members alone was not enough, since a device has none in its first seconds.

**Tests.** That story, `TestABacklogHasAPriceUnlessItGivesWay`, and `TestAReadIsNotRefusedBeforeAnybodyHasBeenAsked`. The last failed on 4 seeds of 4 before, and passes on 30 of 30.
It reads for 15 s. Its first form went on for longer, and found [bug 860](860-lone-group-backs-off-for-nobody.md), whose test it now is.
