# 60. After a long split, news cannot cross in 60 s

**Found** by a model that read the project's own limits.

**Showed** as reads that are refused as `catching-up` until the backlog has crossed.

**Cause.** Partly the channel: 500,000 notices need 46 s a hop.

**Fix.** Not tried. Since bug 141, those who wait serve no old copy.

**Test.** `TestALongBacklogCrossesInAMinute` is expected to fail.
