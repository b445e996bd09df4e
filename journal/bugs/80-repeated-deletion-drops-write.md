# 80. The repeat of a saved deletion destroys a later queued write

**Found** by a model testing real processes from outside.

**Showed** with no fault but being alone.

**Cause.** The outbox dropped writes before the key was looked up.

**Fix.** e7c6241 had mended this case. The outbox now asks custody before anything else, and a deletion drops only writes with earlier stamps. An undated one drops them only once it has turned out to be new.

**Test.** `TestTheRepeatOfASavedWriteIsAnsweredAndDropsNothing` in `internal/outbox`, which fails with the fix taken out.
