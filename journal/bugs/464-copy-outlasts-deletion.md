# 464. A copy stays on the disk under a deletion

**Found** by the search, on seed 44013344 at c9b4c01.

**Showed** on a reader that heard of the deletion while its disk was failing. The file was still there 100 s later, and was not served.

**Cause.** When the disk refuses a body, the store brings back the one before it. The deletion had been acted on by then, and the periodic recheck looked only for pinned bodies under one.

**A wrong guess** was a failed removal. The store tries those again.

**Fix.** The recheck looks for any held body under a deletion. With only that change, c9b4c01 passes the seed.

**Test.** `TestACopyThatADiskErrorBringsBackUnderADeletionIsErased`.
