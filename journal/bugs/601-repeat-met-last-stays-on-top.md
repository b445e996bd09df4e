# 601. In a conflict, a repeat stayed above a write from after its date

**Found** by the search, on seed 60007489 of 10,000 at 92606ff.

**Showed** after an image was put back. It had an edit that was signed and not yet saved, so only a wall clock dated that. A dated repeat of an earlier write then came, and was saved over the version that the owner saw.
Both were kept as a conflict, but readers got the repeat, though the ages had it 5 s the earlier.

**Cause.** Between two writes of one disk, the ages could turn the numbers round only if the disk had met the higher one first. When a repeat was met says nothing of when it was first sent.

**Fix.** Its date counts as that sign too, unless the other's age is only a lower bound. It stays a conflict.

**Test.** `TestARepeatThatWasMetLastGivesWayToAWriteFromAfterItsDate` in `internal/order`. The seed passes with this change alone.
