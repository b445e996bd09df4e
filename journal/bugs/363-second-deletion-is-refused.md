# 363. A waiting note cannot be deleted behind an earlier edit and deletion

**Found** by a model testing the page on real processes.

**Showed** with no fault, alone: edit, delete, write anew, delete. The last deletion was refused, and the note was published. The fix of bug 337 caused it.

**Cause.** The deletion was judged on arrival, against an edit that the earlier deletion had yet to drop.

**Fix.** Behind another deletion of its item, it was judged only in its turn. That caused bug 376, so it is now judged at once against the writes since that deletion.

**Test.** `TestASecondDeletionIsJudgedInItsTurn` in `internal/outbox` failed before the fix.
