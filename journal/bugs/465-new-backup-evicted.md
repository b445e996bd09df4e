# 465. A copy that has just become a backup is evicted

**Found** by the search, on seed 44013333.

**Showed** on a device that had restarted 4 s before. It reported a copy as pinned, and 1.6 s later as evicted. Another device pinned the version 12 s after that.

**Cause.** Not traced. Later changes have redrawn the seed.

**Fix.** **Open**, and none was tried.

**Test.** `TestSeedsOfOpenBugs` in `internal/lab/search` is marked.
