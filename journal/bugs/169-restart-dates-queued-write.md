# 169. A restart turns a queued undated deletion into a dated one, which keeps nothing

**Found** by a model testing real processes from outside.

**Showed** after one wipe: the repeat erased a later record from every disk.

**Cause.** The outbox's file did not say whether the write was dated.

**Fix.** Its stamp does.

**Test.** `TestAnUndatedWriteStaysUndatedInTheOutbox` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
