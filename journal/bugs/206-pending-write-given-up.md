# 206. A signed write is given up after one failed read at a start

**Found** by a model reading the code.

**Showed** in a unit test: the write was not tried again until the next start.

**Cause.** Pending writes were read once.

**Fix.** The read is repeated each second, and later writes of the item wait for it.

**Test.** `TestAPendingWriteOutlastsAFailedReadAtTheStart` in `internal/custody`, which fails with the fix taken out.
