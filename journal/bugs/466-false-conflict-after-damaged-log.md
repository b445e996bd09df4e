# 466. A holder with a damaged log announces a false conflict

**Found** by the search, on seed 44018655.

**Showed** for 2 s, on every device, after a backup whose disk had failed earlier restarted on a damaged log. The owner's disk was whole.

**Cause.** The backup lists an old body as displaced at its start, and tells of it before it has got a successor's commit back.

**Fix.** **Open**, and none was tried.

**Test.** `TestSeedsOfOpenBugs` in `internal/lab/search` is marked.
