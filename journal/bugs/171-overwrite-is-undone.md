# 171. A confirmed `restore --overwrite` is undone when the overwritten edit returns

**Found** by a model testing the operator's tools from outside.

**Showed** after one lost disk: within a minute of the backup's return, the owner signed the wrong edit on top again.

**Cause.** The restored version's age, which is the export's, was taken for the time of the write.

**Fix.** As for [bug 173](173-restore-on-spare.md): its number places it, and that is above the version that it was written over.

**Cost.** None known.

**Test.** `TestAnOverwriteStaysOnTopWhenTheVersionUnderItReturns` in `internal/fieldtest`. It failed before the fix.
