# 245. A restored text stays above a later edit that was made with a slow clock

**Found** by a model testing the fixes on real processes.

**Showed** after a restore, a lost disk, and an edit with a clock ten minutes slow. When the backup returned, all read the restored text, and the edit was displaced.

**Cause.** Since the fix of [bug 173](173-restore-on-spare.md), numbers alone decided between a restored version and another. A slow clock gives a later edit a lower number.

**Fix.** If the owner made the item's last write in its present run, that is compared with the restored version like any other.

**Still open.** If the owner restarts between its edit and the backup's return, the numbers still decide. The edit is displaced, and readers are told.

**Tried.** On paper, letting any edit that this disk signed win. An old disk that is put back would then undo a later `restore --overwrite`, as in bug 171.

**Cost.** None known.

**Test.** `TestAnEditOfThisRunGoesAboveARestoredVersionWithAHigherNumber` in `internal/history` failed before the fix, and the case on real processes holds. `TestAnEditGoesAboveARestoredVersionWithAHigherNumberAfterARestart` is expected to fail.
