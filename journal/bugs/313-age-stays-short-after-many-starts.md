# 313. After many starts in 1970, an age stays short beside a measured one

**Found** by the search, on 1 seed in about 50,000, once a neighbour's measured age ended the excuse of a changed clock.

**Showed** as 99.9 s for a version of 103 s, a tenth of a second beyond the allowance. Its owner had restarted over 20 times without a clock, and had then been beside the backup for 65 s.

**Cause.** Not traced.

**Fix.** **Open**, and no fix was tried.

**Test.** `TestSeedsOfOpenBugs` in `internal/lab/search` replays the seed, and is expected to fail. A change to the node may redraw it.
