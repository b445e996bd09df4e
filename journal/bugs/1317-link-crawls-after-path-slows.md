# 1317. A link crawls once its path has become slower

**Open.** **Found** by `lab search --chain`, on 3 of its first 3,000 seeds. A body of 35 to 80 KB did not cross an idle link in 20 s.

**Cause.** Other traffic had added under a second to the round trip. The link took that for a queue of its own, and shrank its window towards 600 bytes before it would believe otherwise.

**Tried, and undone.** Taking the round trip of a packet that left with so little under way for the path's own mended those seeds. But `TestBaseWithAnEmptyDiskIsFilledByAllItsLinksTogether` then failed on 4 seeds of 5, probably since such a packet also measures the far end's queue.
On two of them a site would have served an old version after the minute, with no doubt. In the one that was traced, three links broke for about 15 s, which the vans excused as an outage, so their doubt came 8 s late. A link that breaks under its own load could do the same without that rule.

**Not tried.** The same rule only while both directions are idle.

**Test.** `TestALinkKeepsItsPaceWhenItsPathHasBecomeSlower` is marked.
