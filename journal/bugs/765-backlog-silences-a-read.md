# 765. A joining device refused a read that it had never asked for

**Found** by `TestANewDeviceAnswersReadsWhileItsCatalogComes` with `-first 3` and `17`. A read ended `channel-busy` beside three holders, after 2 to 5 s of idle air.

**Cause.** A long backlog gives way to waiting reads, but still set the air's price to its own rank, which outlasts it by several periods.
While the air has a price, a want may not borrow from the allowance. At 400 kbit/s the earlier reads had left that 4 s in debt, so the want was never told.

**Fix.** Frames of a backlog that gives way do not count as having waited. Any other backlog keeps its price. No whole run has priced this.

| Option | Seeds with a read that ended `channel-busy`, at 20,000 items | At 25,000 |
| --- | --- | --- |
| Before | 2 of 24 | 3 of 24 |
| Leave such periods out of the price, as for unhurried placing | 0 of 24 | 1 of 24 |
| **Count them as free** | 0 of 36 | 0 of 36 |

**Left.** With `-first 30`, before and after, one read ends `no-holder` after a second, though two neighbours had answered its lookup. Its want is not told either. The cause is not traced.

**Tests.** That story, and `TestABacklogHasAPriceUnlessItGivesWay`.
