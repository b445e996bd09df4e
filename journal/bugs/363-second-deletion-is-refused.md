# 363. A waiting note cannot be deleted behind an earlier edit and deletion

**Found** by a model testing the page on real processes.

**Showed** with no fault, alone: edit, delete, write anew, delete. The last deletion was refused, and the note was published. The fix of bug 337 caused it.

**Cause.** The deletion was judged on arrival, against an edit that the earlier deletion had yet to drop.

**Fix.** Behind another deletion of its item, it is judged in its turn. The cost is that its refusal then comes later.

**Test.** `TestASecondDeletionIsJudgedInItsTurn` in `internal/outbox` failed before the fix.
