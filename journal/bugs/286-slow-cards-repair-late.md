# 286. On slow cards, hundreds of small items take over a minute to repair

**Found** by the search, on about 1 seed in 15,000, once the checker timed every repair.

**Showed** as up to 100 s on one device for the last of a wiped owner's several hundred notes. The air was nearly idle, and a sync took about a quarter of a second.

**Cause.** Each body takes a sync of its own, and the survivor left them all to the owner's one card.

**Fix.** **Open**, and no fix was tried.

**Test.** `TestSeedsBreakNoPromise` in `internal/lab/search` lets a late repair pass only on a seed whose items take one card over 30 s.
