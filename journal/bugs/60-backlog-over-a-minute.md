# 60. After a long split, news cannot cross in 60 s

**Found** by a model that read the project's own limits.

**Showed** as reads that are refused as `catching-up` until the backlog has crossed.

**Cause.** The channel: 500,000 notices need 46 s a hop.

**A limit.** No protocol could carry it. The test's backlog is 4,200 names of 240 random hexadecimal digits, so at least 500 KB even if they were packed. That is 16 s a hop at 250 kbit/s with no overhead at all,
and the names are sent as text, which doubles it. Hops that hear each other cannot send at once, and at least three of its five do. Packing such names was not tried: real ones are short and share their beginnings. Since bug 141, those who wait serve no old copy.

**Test.** `TestABacklogThatTakesMinutesLeavesNoOldCopyServed` requires that no old copy is served meanwhile, and that the doubt ends. The test that asked for the impossible is gone.
