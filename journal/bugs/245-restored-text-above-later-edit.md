# 245. A restored text stays above a later edit that was made with a slow clock

**Found** by a model testing the fixes on real processes.

**Showed** after a restore, a lost disk, and an edit with a clock ten minutes slow. When the backup returned, all read the restored text, and the edit was displaced.

**Cause.** Since the fix of [bug 173](173-restore-on-spare.md), numbers alone decided between a restored version and another. A slow clock gives a later edit a lower number.

**Fix.** One rule places a restored version: it stands just above what it was written over. Its commit names that version, and says when the restore took place.
Another version goes on top if it is numbered above the one named, or else if it was written after the restore. A second signing keeps both facts.

**Tried.** Letting the last write of the owner's present run win. That held only until a restart or a second signing ([253](253-edit-signed-again-under-restored.md)).
On paper, letting any edit that this disk signed win. An old disk that is put back would then undo a later `restore --overwrite`, as in bug 171.

**Cost.** A restored version's commit has 13 more bytes.

**Test.** `TestAnEditAfterARestoreEndsOnTopThoughItsClockWasSlow` in `internal/custody` failed before the fix, and the case on real processes holds. `TestARestoredVersionStandsJustAboveWhatItWasWrittenOver` in `internal/history` has the rule's cases.
