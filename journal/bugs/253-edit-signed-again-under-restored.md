# 253. An edit that was signed again stays under an older restored text

**Found** by a model testing the fix of 245 on real processes.

**Showed** in 2 runs of 2. An owner restores a deleted item, loses its disk, and edits the item with its clock 10 minutes slow. It meets a reader of the version
from before the deletion, and then the backup. All read the restored text, and the edit is displaced. If the backup comes first, the edit ends on top.

**Cause.** On meeting the reader, the owner signs its edit again, under a number below the restored version's. The first fix of 245 counted no version that was
signed again, so the numbers decided.

**Fix.** The rule of [245](245-restored-text-above-later-edit.md), which goes by when the edit was written, however often it was signed.

**Test.** `TestAnEditAfterARestoreEndsOnTopThoughItsClockWasSlow` in `internal/custody` failed before the fix, and the case on real processes holds.
