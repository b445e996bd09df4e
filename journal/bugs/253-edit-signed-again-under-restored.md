# 253. An edit that was signed again stays under an older restored text

**Found** by a model testing the fix of 245 on real processes.

**Showed** in 2 runs of 2. An owner restores a deleted item, loses its disk, and edits the item with its clock 10 minutes slow. It meets a reader of the version
from before the deletion, and then the backup. All read the restored text, and the edit is displaced. If the backup comes first, the edit ends on top.

**Cause.** On meeting the reader, the owner signs its edit again, under a number below the restored version's. `Run.madeLast` counts no version that was
signed again, so the numbers decide.

**Fix.** Not tried.

**Test.** `TestAnEditThatWasSignedAgainGoesAboveARestoredVersion` is expected to fail.
