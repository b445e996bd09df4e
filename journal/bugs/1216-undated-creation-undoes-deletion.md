# 1216. An undated repeat with `If-None-Match: *` brings a deleted item back, unflagged

**Found** by a model reading the manual's limits.

**Showed** in the test below, on an owner that had lost the disk which made the deletion.

**Cause.** Such a repeat has the same bytes as a real creation, and was taken for one unless a commit named it.

**Fix.** Over a deletion from before this disk's starts, which it has not signed, it is saved as a conflict with that deletion.

**Cost.** A real creation of that kind is flagged too, until the item's next write, and waits 2 s for witnesses.

**Test.** `TestAnUndatedCreationOverAnotherDisksDeletionIsAConflict` in `internal/custody`.
