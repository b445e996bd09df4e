# 242. Records deleted while a backup's card is unmounted stay on it

**Found** by a model testing the fixes for bad cards on real processes.

**Showed** as old files that were still there 60 s after the card was back.

**Cause.** The missing folder gave the same error as a missing file, which a removal takes for success.

**Fix.** It has an error of its own, so the removal is made again.

**Cost.** None known.

**Test.** `TestAFileIsNotTakenForRemovedWhileItsFolderIsAway` in `internal/disk`, which failed before.
