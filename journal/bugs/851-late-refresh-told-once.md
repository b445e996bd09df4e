# 851. One lost frame delays a late refresh by 17 s

**Fixed.** **Found** by playing `TestALateRefreshOutbidsBusyAir` on more seeds. It failed on 2 of 24, and about as often before [the weights changed](../weights.md).

**Cause.** On busy air a want is told again only just before it lapses. On seed 9 no holder heard the list that raised the boards to 8 reads. On seed 5 only a holder of one board did.
The others kept the old worth, which was under the price.

**Fix.** A late refresh is told again after 3 s, if a holder is in reach and even its whole body would outbid the price (`exchange/list.go` `due`). Such a want should have been met by then.
A large rewrite that waits under the price is told no more often than before.

**Not built.** Repeating every late want would spend lists on those that cannot win. A higher worth would not mend a lost frame.

**Cost.** About 10 bytes in 3 s for each such want, from the lists' allowance. Whole runs were not measured. A small edit of a large item still waits out a lost list, since its reader cannot know that it is small.

**Test.** The same story, which now passes on seeds 1 to 60.
