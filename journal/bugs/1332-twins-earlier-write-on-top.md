# 1332. A twin's earlier write ends on top with no conflict

**Open; no fix was tried.** **Found** by the wide search, as `conflict-untold` on seed 53008800.

**Showed** when a spare started under a running owner's name, and queued a write. The owner saved another that was sent 1.6 s later. The spare then saved its own above that, and readers were told of no conflict.

**Cause.** Not traced. The gap is within the 2 s by which ages may err.

**Test.** `TestATwinsEarlierWriteIsNotOnTopUnflagged` is marked.
