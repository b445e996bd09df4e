# 464. A copy stays on the disk under a deletion

**Found** by the search, on seed 44013344.

**Showed** on a reader that heard of the deletion while its disk was failing. The file was still there 100 s later, and was not served.

**Cause.** Probably a failed removal that is not tried again. Later changes have redrawn the seed.

**Fix.** **Open**, and none was tried.

**Test.** `TestSeedsOfOpenBugs` in `internal/lab/search` is marked.
