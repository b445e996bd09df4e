# 323. A write from before a lost disk goes on top of a later, restored one

**Found** by a model testing the fixes on real processes.

**Showed** on a wiped owner whose clock was 10 minutes slow. It wrote, exported, deleted and restored an item. When its backup returned, readers got the text from before the loss.

**Cause.** `passesRestored` took a higher number for a later write, though the new disk had numbered its own writes knowing nothing of that one.

**First fix, in part.** If the disk that restores a text also wrote it, a version that does not descend from that text, and is older than it, does not pass by its number.
The commit says so in one more bit, so this outlasts a further lost disk.

**That left it open** if the second disk is lost before the restore, or if it is lost after one whose age is only a lower bound. The older text is then on top, and the other is displaced.
The numbers and the ages are then the same as if the exported text were the earlier, and only the restore had a slow clock. There the numbers are right, so going by the ages would only swap the victim.

**Unknowable, and now flagged.** An export carries only what a wall clock said, and every disk that signed either text is gone. `restoreOnAThirdDisk` plays both orders, and the owner has the same facts in each. Both texts are kept, and readers are told of [a conflict](../order.md) until the owner writes again.

**Test.** In `internal/custody`, `TestAWriteFromBeforeALostDiskStaysBelowALaterRestoredOne` and `TestAWriteFromBeforeTwoLostDisksStaysBelowALaterRestoredOne` failed before the first fix.
`TestAnEarlierWriteStaysBelowWhatASlowClockWroteAndAnotherDiskRestores` and `TestAWriteFromBeforeTwoLostDisksStaysBelowARestoreWhoseAgeIsALowerBound` require the later text on top, or the conflict.
