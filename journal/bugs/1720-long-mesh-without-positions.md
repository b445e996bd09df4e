# 1720. A long mesh without positions is slow

**Open.** **Found** on the mesh test bed, with eight crews of six in a row at 20 Mbit/s. No write was lost, and no answer was wrong.

Two of eight crews that were named at once missed a wait of 10 s. Far reads of 200 KB failed, and so did 7% of reads under load, which took all the air.

**Positions do not cure it.** The first guess was that the chooser, which knows only each device's round trip to itself, ties crews on opposite sides of it. An oracle gave it true positions. Devices were started one a second, for [bug 2151](2151-a-large-flooding-mesh-collapses-at-a-joint-start.md), on a busy machine:

| One run each | Far reads of 200 KB | Reads under load | Merge, s |
| --- | --- | --- | --- |
| Without positions | 2 of 3 | 434 of 562 | **over 60** |
| True positions | 0 of 3 | 485 of 559 | **over 60** |
| Without positions, four beds at once | 0 of 3 | 335 of 559 | 6.1 |
| The same, before announcements were made rarer and bug 2150 was fixed | 0 of 3 | 296 of 557 | 24.8 |

The bed's merge needs each crew to fetch another's item, all within the same 5 s. Why two runs never did was not traced; bug 2151 may strike at a merge too. Six more merges took 4 to 7 s.

**Next.** Trace one far read. Each relay on its way sends a copy to all seven neighbours, where the network could route one to the reader. A named crew of over 16 is two cells, whose roll call is untested.
