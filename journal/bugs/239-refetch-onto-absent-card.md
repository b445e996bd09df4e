# 239. A refetch onto an absent card ends the retries of a sound body

**Found** by a model testing the fixes for bad cards on real processes.

**Showed** as one of ten backups that stayed lost after its card was mounted again.

**Cause.** The unread file was given up before the new bytes were on the disk.

**Fix.** The new file takes its place in one change. If that fails, the body is unread again, and still tried.

**Tried.** Putting it back among the held bodies. The node then reported a version that it did not have, which seed 277 of the search found.

**Test.** `TestAnUnreadBodyIsStillTriedAfterItsRefetchHasFailed` in `internal/store`, which failed before.
