# 171. A confirmed `restore --overwrite` is undone when the overwritten edit returns

**Found** by a model testing the operator's tools from outside.

**Showed** after one lost disk: within a minute of the backup's return, the owner signed the wrong edit on top again.

**Cause.** The restored version's age, which is the export's, was taken for the time of the write.

**Fix.** As for [bug 245](245-restored-text-above-later-edit.md): its commit names the version that it was written over, and it stays above that.

**Cost.** None known.

**Test.** `TestAnOverwriteStaysOnTopWhenTheVersionUnderItReturns` in `internal/fieldtest`. It failed before the fix.
