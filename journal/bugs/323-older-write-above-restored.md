# 323. A write from before a lost disk goes on top of a later, restored one

**Found** by a model testing the fixes on real processes.

**Showed** on a wiped owner whose clock was 10 minutes slow. It wrote, exported, deleted and restored an item. When its backup returned, readers got the text from before the loss.

**Cause.** `passesRestored` took a higher number for a later write, though the new disk had numbered its own writes knowing nothing of that one.

**Fix.** If this disk wrote the restored text, a version that does not descend from that text, and is older than it, does not pass by its number.

**Left, and open.** After a second lost disk nothing shows who wrote the text, and numbers decide again. The other version is then displaced.

**Test.** `TestAWriteFromBeforeALostDiskStaysBelowALaterRestoredOne` in `internal/custody` failed before the fix. `TestAnEditThatAnOldDiskHasForgottenGoesAboveItsRestore` guards the other side.
The case on real processes failed before, and holds. `TestAWriteFromBeforeTwoLostDisksStaysBelowALaterRestoredOne` is expected to fail.
